package bench

import (
	"cmp"

	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file cuts a run's seconds into the windows that its report compares:
//
//   - ColdStart is the first half minute of load, from its very first request.
//   - Before is the last minute before the change. Earlier load is slower, and would
//     flatter the ratio of During to Before.
//   - UntilEven runs from the start of the change until the cluster is even.
//   - NineTenths runs from the same start until nine tenths of the replicas have moved.
//   - During has the worse of those two for each percentile, so that a quiet wait for the
//     last few moves cannot dilute it.
//
// tools/compare copies this file into an older commit, to measure that over the same
// windows. So it must use nothing that the older commit lacks.

const (
	coldStartSeconds = 30
	beforeSeconds    = 60
)

// cutWindows sets the windows from r.series, and the CPU for a request from r.CPUBefore.
func (r *Report) cutWindows() {
	first, _ := r.series.Bounds()
	from, to := r.beforeBounds()
	r.Before = r.series.Window(from, to)
	if first+coldStartSeconds <= from {
		r.ColdStart = r.series.Window(first, first+coldStartSeconds)
	}
	var cores float64
	for _, c := range r.CPUBefore.Cores {
		cores += c
	}
	r.CPUPerRequestUs = tally.Round(1e6 * cores / (r.Before.WritesPerS + r.Before.ReadsPerS))
	if r.Began == 0 {
		return
	}
	r.UntilEven = r.series.Window(r.Began, r.Ended)
	r.During = r.UntilEven
	if r.Nodes[0] != r.Nodes[1] {
		r.NineTenths = r.series.Window(r.Began, r.holdings.nineTenthsMoved(r.Began, r.Ended))
		r.During = worse(r.UntilEven, r.NineTenths)
	}
}

// beforeBounds returns the first second of Before, and the one after its last. In a run
// without a change, Before is all the load after the warm-up.
func (r *Report) beforeBounds() (from, to int64) {
	_, end := r.series.Bounds()
	return max(r.steadyFrom, r.Began-beforeSeconds), cmp.Or(r.Began, end)
}

// coldOverSteady returns the write p99 of ColdStart over that of Before, or zero if the
// run was too short to have both.
func (r *Report) coldOverSteady() float64 {
	return tally.Round(r.ColdStart.WriteP99Ms / r.Before.WriteP99Ms)
}

// nineTenthsMoved returns the end of the first second in which the nodes had gained nine
// tenths of the replicas that they gained between began and ended.
func (h Holdings) nineTenthsMoved(began, ended int64) int64 {
	var start int64 // The last count before the change, or else the first after it.
	for unix := began - beforeSeconds; unix < ended && (unix < began || start == 0); unix++ {
		if h[unix] != nil {
			start = unix
		}
	}
	gained := func(unix int64) (sum int) {
		for id, replicas := range h[unix] {
			sum += max(0, replicas-h[start][id])
		}
		return sum
	}
	var all int
	for unix := began; unix <= ended; unix++ {
		if h[unix] != nil {
			all = gained(unix)
		}
	}
	for unix := began; unix < ended && all > 0; unix++ {
		if 10*gained(unix) >= 9*all {
			return unix + 1
		}
	}
	return ended
}

// worse returns whole, with each percentile raised to that of part.
func worse(whole, part tally.Window) tally.Window {
	whole.WriteP50Ms = max(whole.WriteP50Ms, part.WriteP50Ms)
	whole.WriteP99Ms = max(whole.WriteP99Ms, part.WriteP99Ms)
	whole.WriteP999Ms = max(whole.WriteP999Ms, part.WriteP999Ms)
	whole.HotP99Ms = max(whole.HotP99Ms, part.HotP99Ms)
	whole.ReadP50Ms = max(whole.ReadP50Ms, part.ReadP50Ms)
	whole.ReadP99Ms = max(whole.ReadP99Ms, part.ReadP99Ms)
	whole.ReadP999Ms = max(whole.ReadP999Ms, part.ReadP999Ms)
	whole.LagP99Ms = max(whole.LagP99Ms, part.LagP99Ms)
	return whole
}
