package bench

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/drover-kv/drover/internal/testing/bench/hoststat"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file keeps the record of each second, and names the cause of the slow ones.

// SlowSeconds sums up the seconds whose write p99 was over twice that of Before.
// series.csv has all seconds.
type SlowSeconds struct {
	LongestBareSyncMs float64                `json:"longest_bare_sync_ms"` // In any second of load, slow or not.
	MostDirtyMB       float64                `json:"most_dirty_mb"`        // Likewise.
	ByCause           map[hoststat.Cause]int `json:"by_cause"`
	Worst             []SlowSecond           `json:"worst"`

	causes map[int64]hoststat.Cause
}

// A SlowSecond is one such second, with the figures that its cause was inferred from.
type SlowSecond struct {
	Unix       int64          `json:"unix"`
	Cause      hoststat.Cause `json:"cause"`
	WriteP99Ms float64        `json:"write_p99_ms"`
	LagP99Ms   float64        `json:"lag_p99_ms"`
	BareSyncMs float64        `json:"bare_sync_ms"`
	DirtyMB    float64        `json:"dirty_mb"`
	CoreWaitMs float64        `json:"core_wait_ms"`
}

// addHost comes after addLoads.
func (r *Report) addHost(host hoststat.Series, logSyncMs map[int64]float64) {
	const shown = 5
	r.host, r.logSyncMs = host, logSyncMs
	slow := &SlowSeconds{ByCause: map[hoststat.Cause]int{}, causes: map[int64]hoststat.Cause{}}
	usual, steadyMs := host.Usual(r.beforeBounds()), r.Before.WriteP99Ms
	for _, unix := range slices.Sorted(maps.Keys(r.series)) {
		load, machine := r.series.Window(unix, unix+1), host.At(unix)
		slow.LongestBareSyncMs = max(slow.LongestBareSyncMs, tally.Round(machine.Sync.Ms))
		slow.MostDirtyMB = max(slow.MostDirtyMB, tally.Round(machine.DirtyMB))
		if load.WriteP99Ms <= 2*steadyMs {
			continue
		}
		cause := host.Explain(unix, load.WriteP99Ms-steadyMs, usual)
		slow.causes[unix] = cause
		slow.ByCause[cause]++
		slow.Worst = append(slow.Worst, SlowSecond{
			Unix: unix, Cause: cause, WriteP99Ms: load.WriteP99Ms, LagP99Ms: load.LagP99Ms,
			BareSyncMs: tally.Round(machine.Sync.Ms), DirtyMB: tally.Round(machine.DirtyMB), CoreWaitMs: tally.Round(machine.CoreWaitMs),
		})
	}
	slices.SortStableFunc(slow.Worst, func(a, b SlowSecond) int { return cmp.Compare(b.WriteP99Ms, a.WriteP99Ms) })
	slow.Worst = slow.Worst[:min(shown, len(slow.Worst))]
	r.SlowSeconds = slow
}

func (s *SlowSeconds) print(w io.Writer) {
	if s == nil {
		return
	}
	fmt.Fprintf(w, "The longest bare sync took %v ms, and at most %v MB were dirty.\n", s.LongestBareSyncMs, s.MostDirtyMB)
	if len(s.Worst) == 0 {
		return
	}
	counts := Figures{}
	for cause, count := range s.ByCause {
		counts[string(cause)] = float64(count)
	}
	fmt.Fprintf(w, "Seconds with over twice the steady write p99, by likely cause: %v. The worst:\n\n", counts)
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "Unix time\tcause\twrite p99\tlag p99\tbare sync\twait for a core\tdirty MB\t")
	for _, x := range s.Worst {
		fmt.Fprintf(t, "%d\t%s\t%v\t%v\t%v\t%v\t%v\t\n", x.Unix, x.Cause, x.WriteP99Ms, x.LagP99Ms, x.BareSyncMs, x.CoreWaitMs, x.DirtyMB)
	}
	t.Flush()
	fmt.Fprintln(w)
}

// saveSeries writes each second's figures to series.csv in dir.
func (r *Report) saveSeries(dir string) error {
	var csv bytes.Buffer
	csv.WriteString("unix,writes,reads,failed,write_p50_ms,write_p99_ms,write_max_ms,hot_p99_ms,read_p50_ms,read_p99_ms,stall_ms,stall_range,lag_p99_ms,refused")
	if r.SlowSeconds != nil {
		csv.WriteString(",log_sync_ms,bare_sync_ms,dirty_mb,disk_mb,page_faults,major_faults,core_wait_ms,stolen_ms,cause")
	}
	for _, unix := range slices.Sorted(maps.Keys(r.series)) {
		x, host := r.series.Window(unix, unix+1), r.host.At(unix)
		fmt.Fprintf(&csv, "\n%d,%.0f,%.0f,%d,%v,%v,%v,%v,%v,%v,%v,%d,%v,%.0f", unix, x.WritesPerS, x.ReadsPerS, x.Failed,
			x.WriteP50Ms, x.WriteP99Ms, x.WriteMaxMs, x.HotP99Ms, x.ReadP50Ms, x.ReadP99Ms, x.StallMs, x.StallRange, x.LagP99Ms, x.RefusedPerS)
		if r.SlowSeconds != nil {
			fmt.Fprintf(&csv, ",%.1f,%.1f,%.0f,%.0f,%.0f,%.0f,%.0f,%.1f,%s", r.logSyncMs[unix], host.Sync.Ms, host.DirtyMB, host.DiskMB,
				host.PageFaults, host.MajorFaults, host.CoreWaitMs, host.StolenMs, r.SlowSeconds.causes[unix])
		}
	}
	csv.WriteString("\n")
	return os.WriteFile(filepath.Join(dir, "series.csv"), csv.Bytes(), 0o644)
}
