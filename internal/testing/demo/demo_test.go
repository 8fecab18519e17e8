package demo

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) { f(b); return len(b), nil }

func TestAnInterruptLeavesNothingBehind(t *testing.T) {
	spec := Spec()
	spec.Binary, spec.Ranges, spec.Bytes = localtest.Binary(t), 10, 1_000_000
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	err := Run(ctx, spec, writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("steady load")) {
			interrupt()
		}
	}), 0)
	if left, _ := os.ReadDir(dir); !errors.Is(err, context.Canceled) || len(left) > 0 {
		t.Errorf("ended with %v, and left %v", err, left)
	}
}

func TestAFrameReplacesTheLast(t *testing.T) {
	var screen strings.Builder
	v := &view{out: &screen, width: 30}
	frame := bench.Frame{Stage: "growing", Load: &tally.Window{}, Status: api.Status{Ranges: 4, Nodes: []api.Node{{ID: 1, Replicas: 2}}}}
	v.show(frame)
	lines := strings.Count(screen.String(), "\n")
	screen.Reset()
	v.show(frame)
	if lines != 8 || !strings.HasPrefix(screen.String(), "\r\x1b[8A") {
		t.Errorf("after %d lines came %q", lines, screen.String())
	}
}
