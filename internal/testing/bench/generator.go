package bench

import (
	"fmt"
	"io"

	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file has what a run says of its own load generator.

const (
	// Requests leave on a tick of half a millisecond, so a lag of a few ticks is no news.
	usualLagMs = 2

	// With a lag of over worstLagMs the load comes in bursts, which is another load, however slow the nodes are.
	worstLagMs = 100
)

// A Generator is how the load's own processes fared, with their clients.
type Generator struct {
	load.Garbage
	Requests int64 `json:"requests"`
	Dropped  int64 `json:"dropped"` // They are among the failed.
}

// generatorLimit says how the load generator was the limit of the run, or is empty if it was not.
func (r *Report) generatorLimit() string {
	if r.Generator.Dropped > 0 {
		return fmt.Sprintf("it fell behind, and dropped %d requests", r.Generator.Dropped)
	}
	if len(r.Phases) > 0 { // Each is judged by itself.
		return ""
	}
	for _, w := range []tally.Window{r.During, r.Before} {
		if lagDecides(w) {
			return fmt.Sprintf("it was %v ms late at p99, where write p99 was %v ms", w.LagP99Ms, w.WriteP99Ms)
		}
	}
	return ""
}

// lagDecides reports whether w says more of the generator than of the nodes.
func lagDecides(w tally.Window) bool {
	return w.LagP99Ms > min(max(w.WriteP99Ms/2, usualLagMs), worstLagMs)
}

func (r *Report) lagP99Ms() float64 { return max(r.Before.LagP99Ms, r.During.LagP99Ms) }

func (r *Report) printGenerator(w io.Writer) {
	if lag := r.lagP99Ms(); lag > usualLagMs {
		fmt.Fprintf(w, "The load generator itself was up to %v ms late at p99, and that is in every figure. Is the machine busy?\n", lag)
	}
	if g := r.Generator; g.Allocations > 0 && g.Requests > 0 {
		fmt.Fprintf(w, "The load and its client allocated %v times and %d bytes for a request, and collected %d times.\n",
			tally.Round(float64(g.Allocations)/float64(g.Requests)), g.Bytes/g.Requests, g.Collections)
	}
}
