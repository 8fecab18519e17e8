// Package demo shows the main job on a laptop: a cluster doubles under traffic,
// with every answer checked. It is the grow benchmark, small and with a view.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/drover-kv/drover/internal/testing/bench"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// Spec returns the demo's run, which two cores can carry.
func Spec() bench.Spec {
	return bench.Spec{
		Run: "grow", Seed: 1, Nodes: 3, NodesEnd: 6, Ranges: 300, Bytes: 100_000_000,
		Rates:  workload.Rates{Writes: 500, Hot: 100, Reads: 2000},
		Before: 20 * time.Second, Timing: bench.Timing{EvenTimeout: 4 * time.Minute, Hold: 10 * time.Second},
		NodeFlags: []string{"--memory", "256MiB"},
		// Left to itself, so small a move would be over before anyone could watch it.
		Settings: map[string]string{"move-rate": "1500KB"},
	}
}

// Run runs spec in a temporary directory and shows it on out, redrawing in place
// if that is a terminal of the given width. It leaves nothing behind, also when
// ctx ends, except for the logs of a run that went wrong.
func Run(ctx context.Context, spec bench.Spec, out io.Writer, width int) (err error) {
	spec.Dir, err = os.MkdirTemp("", "drover-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w; the nodes' logs are in %s", err, spec.Dir)
		} else {
			err = errors.Join(err, os.RemoveAll(spec.Dir))
		}
	}()
	fmt.Fprintf(out, "A cluster of %d nodes grows to %d while it serves %.0f writes and %.0f reads a second.\n",
		spec.Nodes, spec.NodesEnd, spec.Rates.Writes, spec.Rates.Reads)
	fmt.Fprint(out, "Every answer is checked. It takes about two minutes; Ctrl-C stops it and cleans up.\n\n")

	report, err := bench.Run(ctx, spec, (&view{out: out, width: width}).show)
	if err != nil {
		return err
	}
	summarize(out, report)
	return report.Err()
}

func summarize(out io.Writer, r *bench.Report) {
	if r.Err() != nil {
		r.Print(out)
		return
	}
	fmt.Fprintf(out, "\nThe cluster grew from %d to %d nodes, and was even after %.0f s and %d replica moves.\n\n",
		r.Nodes[0], r.Nodes[1], r.SecondsToEven, r.Moves)
	fmt.Fprintf(out, "                 before   during the moves\n")
	fmt.Fprintf(out, "  write p99   %6.1f ms   %6.1f ms\n", r.Before.WriteP99Ms, r.During.WriteP99Ms)
	fmt.Fprintf(out, "  read p99    %6.1f ms   %6.1f ms\n\n", r.Before.ReadP99Ms, r.During.ReadP99Ms)
	fmt.Fprintf(out, "  %d requests failed, and %d answers were wrong.\n", r.Failed, r.Violations)
	fmt.Fprintf(out, "  Every key was read back, and the replicas of all %d ranges are equal.\n", r.Ranges)
	fmt.Fprintf(out, "  The history of %d contended keys is linearizable.\n\n", r.SharedKeys)
	fmt.Fprintln(out, "The nodes and their data are gone. For a cluster to keep, run `drover up`.")
}
