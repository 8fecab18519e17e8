package bench

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/workload"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestGrowOnRealNodes(t *testing.T) {
	report, err := Run(t.Context(), Spec{
		Run: "grow", Seed: 1, Nodes: 3, NodesEnd: 4, Ranges: 20, Bytes: 2 * mb,
		Rates:  workload.Rates{Writes: 60, Hot: 20, Reads: 100},
		Timing: Timing{EvenTimeout: 2 * time.Minute},
		Dir:    localtest.MemoryDir(t), Binary: localtest.Binary(t), NodeFlags: []string{"--memory", "256MiB"},
	}, func(Frame) {})
	if err != nil {
		t.Fatal(err)
	}
	if report.Err() != nil || !report.Even || report.Nodes != [2]int{3, 4} || report.LeastMoves != 15 || report.Moves < 14 || report.During.WriteP99Ms == 0 {
		t.Errorf("got %+v", report)
	}
	if seconds, charts := report.charts(); len(charts) != 4 || len(charts[3].Lines) != 4 || len(charts[0].Lines[0].Values) != len(seconds) {
		t.Errorf("the page would plot %+v", charts)
	}
	if err := report.SavePage(filepath.Join(t.TempDir(), "grow.html")); err != nil {
		t.Error(err)
	}
	line, _ := json.Marshal(report)
	for name := range strings.FieldsSeq(`run commit seed nodes node_cores ranges bytes writes_per_s reads_per_s moves
		seconds_to_even failed violations during write_p99_ms read_p99_ms`) {
		if !strings.Contains(string(line), `"`+name+`":`) {
			t.Errorf("%s lacks %s", line, name)
		}
	}
}

// loadFile holds a write a second from Unix time 100 to 130, slow from 120 on.
func loadFile(t *testing.T, part workload.Part, failAt time.Duration) string {
	r := tally.NewRecorder(time.Unix(100, 0), 1)
	for due := time.Duration(0); due < 30*time.Second; due += time.Second {
		op := &workload.Op{Class: workload.Write, Due: due}
		r.Begin(op)
		r.End(op, due, due+(1+due/(20*time.Second))*100*time.Microsecond, due == failAt)
	}
	return recordFile(t, Record{Load: &load.Result{Part: part, Series: r.Series(0)}})
}

func recordFile(t *testing.T, record Record) string {
	path := filepath.Join(t.TempDir(), "record.json")
	if err := saveRecord(path, record); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMerge(t *testing.T) {
	const never = -1
	first, second := loadFile(t, workload.Part{Of: 2}, never), loadFile(t, workload.Part{Index: 1, Of: 2}, never)
	watch := recordFile(t, Record{Change: &Change{Began: 120, Ended: 128, Even: true}, Holdings: Holdings{121: {7: 40}}})
	r, err := Merge([]string{first, second, watch}, 0, 0, "")
	if err != nil || r.Err() != nil || r.Before.WriteP99Ms != 0.1 || r.During.WriteP50Ms != 0.2 || r.During.WritesPerS != 2 {
		t.Fatalf("got %+v, %v", r, err)
	}
	if seconds, charts := r.charts(); len(charts) != 4 || *charts[3].Lines[0].Values[121-seconds[0]] != 40 {
		t.Errorf("the page would plot %+v", charts)
	}
	failing := loadFile(t, workload.Part{Index: 1, Of: 2}, time.Second)
	for name, tc := range map[string]struct {
		paths []string
		ended int64
	}{
		"a missing part":             {[]string{first, watch}, 0},
		"a part twice":               {[]string{first, first, watch}, 0},
		"an unfinished file":         {[]string{first, second, recordFile(t, Record{})}, 0},
		"load that ends before even": {[]string{first, second, watch}, 140},
		"a failure while warming up": {[]string{first, failing, watch}, 0},
	} {
		if r, err := Merge(tc.paths, 0, tc.ended, ""); err == nil && r.Err() == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
