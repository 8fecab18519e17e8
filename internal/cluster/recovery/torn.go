package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// tornPrefix begins each note that names keys of a transaction, also in the reports that 0.3.0 has saved.
const tornPrefix = "a transaction "

// anyMayBeTorn is noted because a transaction that has ended leaves no trace. See journal/bugs/recover-cannot-name-every-torn-transaction.md.
const anyMayBeTorn = "any transaction with a key in the listed spans may be torn, although no note names it"

// tornNotes returns the notes that name keys. No later run can work them out again.
func tornNotes(report api.Recovery) []string {
	return slices.DeleteFunc(slices.Clone(report.Notes), func(note string) bool { return !strings.HasPrefix(note, tornPrefix) })
}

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
		if keys != nil && dead.Contains(in.Attempt.Start) && !mutant.On("recovery-names-no-torn-write") {
			notes = append(notes, fmt.Sprintf(tornPrefix+"that %v coordinated may be torn: its writes to %q may be dropped, and others kept", in.Attempt.Home, keys))
		}
	}
	for h := range table.Commits() {
		if len(dead.Within(ranges.Span{Start: h.First, End: h.Last + "\x00"})) > 0 {
			notes = append(notes, fmt.Sprintf(tornPrefix+"has committed, and may be torn: its writes from %q through %q may be lost", h.First, h.Last))
		}
	}
	return notes
}
