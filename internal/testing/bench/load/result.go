package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/lincheck"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// A Result is all that one load machine measured and checked.
type Result struct {
	Layout workload.Layout `json:"layout"`
	Part   workload.Part   `json:"part"`
	Rates  workload.Rates  `json:"rates"`

	Violations   int      `json:"violations"`          // A key that Porcupine could not decide counts as one.
	Undecided    int      `json:"undecided,omitempty"` // How many of them are such keys.
	Problems     []string `json:"problems"`            // Some violations, and checks that could not be made.
	FirstFailure string   `json:"first_failure,omitempty"`
	Refusals     int64    `json:"refusals,omitempty"` // As overload. Those requests were tried again.
	SharedKeys   int      `json:"porcupine_keys"`
	SharedOps    int      `json:"porcupine_ops"`

	Garbage Garbage      `json:"garbage,omitzero"`
	Series  tally.Series `json:"series"`
}

// Finish stops the loop, reads everything back, and checks the shared keys'
// history. Pictures of what Porcupine finds go into dir.
func (l *Loop) Finish(ctx context.Context, dir string, progress Progress) *Result {
	d := l.d
	r := &Result{Layout: d.workload.Layout(), Part: d.part, Rates: l.rates, Series: l.Stop()}
	r.Refusals, r.Garbage = d.refusals.Load(), l.heap.garbage
	if err := d.failure.Load(); err != nil {
		r.FirstFailure = (*err).Error()
	}
	if err := errors.Join(d.checkEach(ctx, d.workload.Units(), progress, d.workload.ReadBack), d.checkShared(ctx, wire.Get)); err != nil {
		r.Problems = append(r.Problems, "the read-back did not finish: "+err.Error())
	}
	online, shared := d.workload.Violations(), lincheck.Check(d.workload.History(), 30*time.Second)
	r.Violations, r.SharedKeys, r.SharedOps = online.Count+len(shared.Findings), shared.Keys, shared.Ops
	r.Undecided = shared.Undecided
	r.Problems = append(r.Problems, online.Examples...)
	const shown = 3
	for i, f := range shared.Findings[:min(shown, len(shared.Findings))] {
		path := filepath.Join(dir, fmt.Sprintf("violation-%d-%d.html", d.part.Index, i))
		r.Problems = append(r.Problems, f.String()+"\n\t"+savePicture(&f, path))
	}
	return r
}

// savePicture says where the picture is, or why there is none.
func savePicture(f *lincheck.Finding, path string) string {
	file, err := os.Create(path)
	if err == nil {
		err = errors.Join(f.WritePicture(file), file.Close())
	}
	if err != nil {
		return "no picture: " + err.Error()
	}
	return "see " + path
}
