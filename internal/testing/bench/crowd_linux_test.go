package bench

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// The load has one core, and as many requests for it as in the full run. A few clients carry those first.
func TestACrowdCarriesWhatAFewClientsDo(t *testing.T) {
	if knownbug.ExpectHeavy(t, "a-crowd-outruns-its-cores", `\b1000 clients failed \d+ requests`) {
		return
	}
	for _, clients := range []int{FewClients, 1000} {
		report, err := Run(t.Context(), Spec{
			Run: "crowd", Seed: 1, Nodes: 4, NodesEnd: 7, Ranges: 1000, Bytes: 80 * mb, Clients: clients, TLS: true, LoadCores: 1,
			Rates:  workload.Rates{Writes: 2000, Hot: 800, Reads: 7500},
			Before: 10 * time.Second, Timing: Timing{EvenTimeout: 3 * time.Minute},
			Dir: localtest.MemoryDir(t), Binary: localtest.Binary(t), NodeFlags: []string{"--memory", "2GiB"},
		}, func(Frame) {})
		switch {
		case err != nil:
			t.Fatal(err)
		case report.Violations > 0:
			t.Fatal(report.Problems)
		case report.Failed > 0:
			t.Fatalf("%d clients failed %d requests: %v", clients, report.Failed, report.Figures)
		case len(report.Problems) > 0:
			t.Fatal(report.Problems)
		}
		t.Log(report.Figures)
	}
}
