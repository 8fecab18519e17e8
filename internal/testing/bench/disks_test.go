package bench

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// steadyIO is a node that has served 100 reads and applied 1,000 bytes a second.
func steadyIO(seconds, diskReadsPerS int64) api.IO {
	reads := seconds * diskReadsPerS
	return api.IO{
		ClientReads: 100 * seconds, AppliedBytes: 1000 * seconds, FileReads: 200 * seconds, FileReadUs: 80_000 * seconds,
		DiskReads: reads, DiskReadMs: reads / 10, DiskReadBytes: 8000 * reads, DiskWrittenBytes: 3000 * seconds,
	}
}

func TestDiskCostsAreToldApartByWindowAndAge(t *testing.T) {
	series := IOSeries{}
	for unix := int64(100); unix <= 130; unix += ioSampleSeconds {
		// The second node restarts at 110, and the third joins at 120.
		series[unix] = map[ranges.NodeID]api.IO{1: steadyIO(unix, 50), 2: steadyIO(unix%110, 50)}
		if unix >= 120 {
			series[unix][3] = steadyIO(unix-119, 150)
		}
	}
	paths := []string{loadFile(t, workload.Whole, -1), recordFile(t, Record{Change: &Change{Began: 120, Ended: 128}, IO: series})}
	r, err := Merge(paths, 0, 0, "")
	if err != nil {
		t.Fatal(err)
	}
	want := []DiskCost{
		{"before", "old", 50, 0.5, 4, 3, 0.1, 2, 0.4},
		{"during", "old", 50, 0.5, 4, 3, 0.1, 2, 0.4},
		{"during", "new", 150, 1.5, 12, 3, 0.1, 2, 0.4},
	}
	if !slices.Equal(r.Disks, want) {
		t.Errorf("got %v, want %v", r.Disks, want)
	}
	shared, diskSeconds := series.sum([]int64{100, 105}, true, func(ranges.NodeID) bool { return true })
	if shared.DiskReads != 250 || shared.ClientReads != 1000 || diskSeconds != 5 {
		t.Errorf("two nodes on one disk counted %+v in %d s", shared, diskSeconds)
	}
}
