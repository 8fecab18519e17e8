package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file works out what the requests cost the nodes' disks.

// ioSampleSeconds spaces the samples, to keep the record of a large cluster small.
const ioSampleSeconds = 5

// An IOSeries holds each node's counts, by Unix time.
type IOSeries map[int64]map[ranges.NodeID]api.IO

func (m *monitor) ioSeries() IOSeries {
	m.mu.Lock()
	defer m.mu.Unlock()
	series := IOSeries{}
	for unix, nodes := range m.cpu {
		if unix%ioSampleSeconds != 0 {
			continue
		}
		series[unix] = map[ranges.NodeID]api.IO{}
		for _, n := range nodes {
			if n.State == api.Live && n.IO != (api.IO{}) {
				series[unix][n.ID] = n.IO
			}
		}
	}
	return series
}

// A DiskCost is what some nodes asked of their disks in one window of a run. It includes
// all causes: compaction, snapshots and the Raft log as well as the requests themselves.
type DiskCost struct {
	Window string `json:"window"` // "before", "during" or "after".
	Nodes  string `json:"nodes"`  // "old", "new", or "all" if they share a disk.

	ReadsPerS       float64 `json:"reads_per_s"` // Of one disk, on average.
	ReadsPerGet     float64 `json:"reads_per_get"`
	ReadKBPerGet    float64 `json:"read_kb_per_get"`
	WrittenPerByte  float64 `json:"written_per_byte"` // For each byte that was written to a replica.
	ReadMs          float64 `json:"read_ms"`          // The mean, at the device.
	FileReadsPerGet float64 `json:"file_reads_per_get"`
	FileReadMs      float64 `json:"file_read_ms"` // The mean, as the node saw it: with the page cache, and any added delay.
}

// cutDiskCosts sets r.Disks. A node is old if the first sample has it.
func (r *Report) cutDiskCosts() {
	times := slices.Sorted(maps.Keys(r.io))
	if len(times) == 0 {
		return
	}
	group := func(id ranges.NodeID) string {
		switch _, old := r.io[times[0]][id]; {
		case r.oneMachine:
			return "all"
		case old:
			return "old"
		}
		return "new"
	}
	add := func(window string, from, to int64) {
		within := slices.DeleteFunc(slices.Clone(times), func(unix int64) bool { return unix < from || unix > to })
		for _, nodes := range []string{"all", "old", "new"} {
			sum, diskSeconds := r.io.sum(within, r.oneMachine, func(id ranges.NodeID) bool { return group(id) == nodes })
			if sum.ClientReads > 0 && sum.AppliedBytes > 0 {
				r.Disks = append(r.Disks, diskCostOf(window, nodes, sum, diskSeconds))
			}
		}
	}
	from, to := r.beforeBounds()
	add("before", from, to)
	if r.Began != 0 {
		_, end := r.series.Bounds()
		add("during", r.Began, r.Ended)
		add("after", r.Ended, min(end, r.Ended+int64(r.HeldSeconds)))
	}
}

// sum adds up what the chosen nodes counted from each of times to the next. It leaves
// out a step in which a node restarted. A shared disk is counted once.
func (s IOSeries) sum(times []int64, sharedDisk bool, chosen func(ranges.NodeID) bool) (sum api.IO, diskSeconds int64) {
	for i := 1; i < len(times); i++ {
		diskCounted := false
		for _, id := range slices.Sorted(maps.Keys(s[times[i]])) {
			step := s[times[i]][id]
			before, known := s[times[i-1]][id]
			if !known || !chosen(id) || step.AppliedBytes < before.AppliedBytes {
				continue
			}
			addIO(&step, before, -1)
			if sharedDisk && diskCounted {
				step.DiskReads, step.DiskReadMs, step.DiskReadBytes, step.DiskWrittenBytes = 0, 0, 0, 0
			} else {
				diskSeconds += times[i] - times[i-1]
			}
			addIO(&sum, step, 1)
			diskCounted = true
		}
	}
	return sum, diskSeconds
}

func addIO(sum *api.IO, other api.IO, sign int64) {
	for i, count := range other.Counts() {
		*sum.Counts()[i] += sign * *count
	}
}

func diskCostOf(window, nodes string, sum api.IO, diskSeconds int64) DiskCost {
	ratio := func(a, b int64) float64 { return tally.Round(float64(a) / float64(max(b, 1))) }
	return DiskCost{
		Window: window, Nodes: nodes,
		ReadsPerS:       ratio(sum.DiskReads, diskSeconds),
		ReadsPerGet:     ratio(sum.DiskReads, sum.ClientReads),
		ReadKBPerGet:    ratio(sum.DiskReadBytes, 1000*sum.ClientReads),
		WrittenPerByte:  ratio(sum.DiskWrittenBytes, sum.AppliedBytes),
		ReadMs:          ratio(sum.DiskReadMs, sum.DiskReads),
		FileReadsPerGet: ratio(sum.FileReads, sum.ClientReads),
		FileReadMs:      ratio(sum.FileReadUs, 1000*sum.FileReads),
	}
}

func (r *Report) printDiskCosts(w io.Writer) {
	if len(r.Disks) == 0 {
		return
	}
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "disks\tnodes\treads/s\treads/get\tKB/get\twritten/byte\tms/read\tfile reads/get\tms/file read\t")
	for _, d := range r.Disks {
		fmt.Fprintf(t, "%s\t%s\t%.0f\t%v\t%v\t%v\t%v\t%v\t%v\t\n", d.Window, d.Nodes,
			d.ReadsPerS, d.ReadsPerGet, d.ReadKBPerGet, d.WrittenPerByte, d.ReadMs, d.FileReadsPerGet, d.FileReadMs)
	}
	t.Flush()
	fmt.Fprintln(w)
}
