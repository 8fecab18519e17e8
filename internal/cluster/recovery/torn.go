package recovery

import (
	"fmt"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// tornBy returns a note for each transaction in a replica's table that may be torn by the loss of the latest writes to dead keys.
// A rebuilt home aborts every intent of which it has no commit record, although the transaction's other keys may have committed.
func tornBy(dead ranges.Spans, table *intent.Table) (notes []string) {
	for in := range table.Intents() {
		var keys []string
		for _, l := range in.Locks {
			if l.Changes {
				keys = append(keys, string(l.Key))
			}
		}
		if keys != nil && dead.Contains(in.Attempt.Start) {
			notes = append(notes, fmt.Sprintf("a transaction that %v coordinated may be torn: its writes to %q may be dropped, and others kept", in.Attempt.Home, keys))
		}
	}
	for h := range table.Commits() {
		if len(dead.Within(ranges.Span{Start: h.First, End: h.Last + "\x00"})) > 0 {
			notes = append(notes, fmt.Sprintf("a transaction has committed, and may be torn: its writes from %q through %q may be lost", h.First, h.Last))
		}
	}
	return notes
}
