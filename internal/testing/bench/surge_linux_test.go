package bench

import (
	"context"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// This is surge at its full size, until it has found its first peak.
func TestNodesOnOneCoreServeJustAfterABulkLoad(t *testing.T) {
	if knownbug.ExpectHeavy(t, "surge-meets-its-preloads-compactions", "the first step was already too much") {
		return
	}
	kinds := Kinds()
	spec := kinds[slices.IndexFunc(kinds, func(k Kind) bool { return k.Spec.Run == "surge" })].Spec
	spec.Seed, spec.Dir, spec.Binary = 1, t.TempDir(), localtest.Binary(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	report, err := Run(ctx, spec, func(f Frame) {
		if f.Stage == "half" {
			cancel()
		}
	})
	if ctx.Err() == nil {
		t.Fatalf("no peak was found: %v, %+v", err, report)
	}
}
