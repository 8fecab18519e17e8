package bench

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/testing/bench/hoststat"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// dilutedGrowth is a run with 100 writes a second from Unix time 1000. They take 200 µs in
// the first 10 s and 50 µs later. A node joins at 1125 and has nine tenths of its replicas
// within 10 s, in which one write in twenty takes 250 µs. The rest take another 90 s.
func dilutedGrowth() *Report {
	recorder := tally.NewRecorder(time.Unix(1000, 0), 1)
	for n := range 225 * 100 {
		op, took := &workload.Op{Class: workload.Write, Due: time.Duration(n) * 10 * time.Millisecond}, 50*time.Microsecond
		if second := n / 100; second < 10 {
			took = 200 * time.Microsecond
		} else if second >= 125 && second < 135 && n%20 == 0 {
			took = 250 * time.Microsecond
		}
		recorder.Begin(op)
		recorder.End(op, op.Due, op.Due+took, false)
	}
	r := &Report{
		Run: "grow", Change: Change{Began: 1125, Ended: 1225, Nodes: [2]int{1, 2}},
		CPUBefore: CPU{Cores: []float64{0.002, 0.001}}, holdings: Holdings{},
	}
	for unix := int64(1000); unix < 1225; unix++ {
		moved := int(min(max(unix-1124, 0), 10)*9 + max(unix-1134, 0)/9)
		r.holdings[unix] = map[ranges.NodeID]int{1: 200 - moved, 2: moved}
	}
	r.addLoads(1005, &load.Result{Series: recorder.Series(0)})
	return r
}

func TestWindows(t *testing.T) {
	r := dilutedGrowth()
	for name, tc := range map[string]struct {
		got     tally.Window
		seconds int64
		p99Ms   float64
	}{
		"the cold start":    {r.ColdStart, 30, 0.2},
		"before":            {r.Before, 60, 0.05},
		"until nine tenths": {r.NineTenths, 10, 0.25},
		"until even":        {r.UntilEven, 100, 0.05},
		"during":            {r.During, 100, 0.25},
	} {
		if tc.got.Seconds != tc.seconds || tc.got.WriteP99Ms != tc.p99Ms {
			t.Errorf("%s has a p99 of %v ms over %d s, want %v over %d", name, tc.got.WriteP99Ms, tc.got.Seconds, tc.p99Ms, tc.seconds)
		}
	}
	if r.CPUPerRequestUs != 30 {
		t.Errorf("a request took %v µs of CPU, want 30", r.CPUPerRequestUs)
	}
	r.Judge()
	if misses := strings.Join(r.Misses, "\n"); !strings.Contains(misses, "first 30 s of load ÷ before is 4,") || !strings.Contains(misses, "during ÷ before is 5,") {
		t.Errorf("the misses are:\n%s", misses)
	}
}

func TestSlowSecondsHaveACause(t *testing.T) {
	r, dir := dilutedGrowth(), t.TempDir()
	r.addHost(hoststat.Series{1130: {Sync: hoststat.Sync{Ms: 40, WrittenMB: 80, CleanedMB: 80}}}, map[int64]float64{1130: 41})
	if got := r.SlowSeconds; got.ByCause[hoststat.Writeback] != 1 || got.ByCause[hoststat.Drover] != 19 || got.LongestBareSyncMs != 40 {
		t.Errorf("got %+v", got)
	}
	if err := r.saveSeries(dir); err != nil {
		t.Fatal(err)
	}
	if csv, _ := os.ReadFile(filepath.Join(dir, "series.csv")); !strings.Contains(string(csv), ",41.0,40.0,0,0,0,0,0,0.0,write-back\n1131,") {
		t.Errorf("series.csv is:\n%s", csv)
	}
}
