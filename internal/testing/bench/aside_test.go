package bench

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/bench/peak"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// These tests take turns. A Redis command has 2.5 s, and the peak's load would take the cores that it needs.

func TestGrowThroughRedisWithTheMix(t *testing.T) {
	report, err := Run(t.Context(), Spec{
		Run: "grow", Seed: 1, Nodes: 3, NodesEnd: 4, Ranges: 6, Bytes: 2 * mb, Frontend: FrontendRedis, Mix: true,
		Rates:  workload.Rates{Writes: 200, Hot: 20, Reads: 200},
		Timing: Timing{EvenTimeout: 2 * time.Minute},
		Dir:    localtest.MemoryDir(t), Binary: localtest.Binary(t), NodeFlags: []string{"--memory", "256MiB"},
	}, func(Frame) {})
	if err != nil {
		t.Fatal(err)
	}
	if report.Err() != nil || !report.Even || report.SharedOps == 0 || len(report.Mix) != 4 || report.Mix[0].During.WriteP99Ms == 0 {
		t.Errorf("got %+v", report)
	}
}

func TestHotkeyOnRealNodes(t *testing.T) {
	report, err := Run(t.Context(), Spec{
		Run: "hotkey", Seed: 1, Nodes: 3, NodesEnd: 3, Ranges: 6, Bytes: 2 * mb, Frontend: FrontendRedis,
		Rates: workload.Rates{Writes: 60, Hot: 20, Reads: 100}, Counter: workload.Rates{Writes: 100, Reads: 400},
		Before: 2 * time.Second, Timing: Timing{EvenTimeout: 2 * time.Minute},
		Dir: localtest.MemoryDir(t), Binary: localtest.Binary(t), NodeFlags: []string{"--memory", "256MiB"},
	}, func(Frame) {})
	if err != nil {
		t.Fatal(err)
	}
	if report.Err() != nil || report.During.WriteP99Ms == 0 || len(report.Mix) != 2 || report.Mix[0].During.WritesPerS == 0 {
		t.Errorf("got %+v", report)
	}
}

func TestPeakOnRealNodes(t *testing.T) {
	report, err := Peak(t.Context(), PeakSpec{
		Spec: Spec{Ranges: 6, Dir: localtest.MemoryDir(t), Binary: localtest.Binary(t), NodeFlags: []string{"--memory", "256MiB"}},
		Plan: peak.Plan{Seed: 1, Keys: 200, Connections: 3, Callers: []int{8}, Measure: time.Second},
	}, func(Frame) {})
	if err != nil {
		t.Fatal(err)
	}
	if report.Err() != nil || report.Ranges < 6 || report.WritesPerS == 0 || report.Drover.Reads.Best().ServerMicros == 0 {
		t.Errorf("got %+v", report)
	}
}
