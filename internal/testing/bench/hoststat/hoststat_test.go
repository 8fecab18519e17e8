package hoststat

import (
	"os"
	"testing"
	"time"
)

func TestAProbeRecordsSyncsAndLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	p, err := Start(dir)
	if err != nil {
		t.Fatal(err)
	}
	series, err := p.Stop()
	if entries, _ := os.ReadDir(dir); err != nil || len(entries) > 0 || len(series) == 0 {
		t.Errorf("got %v and %v, and the files %v", series, err, entries)
	}
}

func TestALongSyncCountsInEverySecondThatItOverlaps(t *testing.T) {
	s := Series{}
	s.addSync(time.Unix(10, 9e8), 1500*time.Millisecond, diskCounters{dirty: 3e9}, diskCounters{written: 3e9})
	s.addSync(time.Unix(13, 0), time.Millisecond, diskCounters{}, diskCounters{})
	for unix, want := range map[int64]float64{9: 0, 10: 1500, 11: 1500, 12: 1500, 13: 1} {
		if got := s.At(unix).Sync.Ms; got != want {
			t.Errorf("the longest sync of second %d is %v ms, want %v", unix, got, want)
		}
	}
}

func TestExplain(t *testing.T) {
	usual := Second{DiskMB: 300, CoreWaitMs: 100}
	for _, tc := range []struct {
		second Second
		want   Cause
	}{
		{Second{Sync: Sync{Ms: 90, WrittenMB: 180, CleanedMB: 170}}, Writeback},
		{Second{Sync: Sync{Ms: 90, WrittenMB: 10, DiscardedMB: 300}}, Discard},
		{Second{Sync: Sync{Ms: 90, WrittenMB: 180}}, DiskBusy},
		{Second{Sync: Sync{Ms: 90, WrittenMB: 5}}, Outside},
		{Second{StolenMs: 70}, Outside},
		{Second{Sync: Sync{Ms: 90}, CoreWaitMs: 600}, Cores},
		{Second{Sync: Sync{Ms: 20, WrittenMB: 40, CleanedMB: 40}, CoreWaitMs: 120}, Drover},
	} {
		if got := (Series{7: &tc.second}).Explain(7, 100, usual); got != tc.want {
			t.Errorf("%+v: got %q, want %q", tc.second, got, tc.want)
		}
	}
}

func TestStallsInARowAddUp(t *testing.T) {
	s := Series{7: {Sync: Sync{Ms: 400}}, 8: {Sync: Sync{Ms: 1100}}, 9: {Sync: Sync{Ms: 1100}}}
	for delayMs, want := range map[float64]Cause{2200: Outside, 3500: Drover} {
		if got := s.Explain(7, delayMs, Second{}); got != want {
			t.Errorf("a delay of %v ms is put down to %q, want %q", delayMs, got, want)
		}
	}
}
