package chaos

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// CheckTimeout is how long a run tries to decide one key's history.
const CheckTimeout = time.Minute

// Recheck judges the history that a run left in dir, trying each key for up to
// timeout. A history speaks only to Durable and Linearizable.
func Recheck(dir string, timeout time.Duration) (Result, error) {
	ops, err := lincheck.Load(filepath.Join(dir, historyFile))
	if err != nil {
		return Result{}, err
	}
	result := Result{Evidence: dir}
	var final *lincheck.Op
	if i := slices.IndexFunc(ops, readsEverything); i >= 0 {
		final = &ops[i]
	} else {
		result.Violations = []Violation{{Promise: Durable, Detail: "not checked: the history does not end with a read of everything"}}
	}
	findings := result.judgeHistory(ops, final, timeout)
	return result, drawFindings(dir, findings)
}

func readsEverything(op lincheck.Op) bool {
	return op.Kind == wire.Scan && op.Key == "" && op.Outcome == lincheck.Answered
}

// judgeHistory adds to r all that the requests alone can show. Final is nil if the
// data was never read back.
func (r *Result) judgeHistory(ops []lincheck.Op, final *lincheck.Op, timeout time.Duration) []lincheck.Finding {
	for i := range ops {
		switch ops[i].Outcome {
		case lincheck.Answered:
			r.Answered++
		case lincheck.NotApplied:
			r.NotApplied++
		case lincheck.Unknown:
			r.Unknown++
		}
	}
	checked := lincheck.Check(ops, timeout)
	r.Undecided = checked.Undecided
	for _, f := range checked.Findings {
		from, to := f.Span()
		r.Violations = append(r.Violations, Violation{Linearizable, from, to, f.String()})
	}
	if final != nil {
		r.Violations = append(r.Violations, checkDurable(ops, final)...)
	}
	return checked.Findings
}
