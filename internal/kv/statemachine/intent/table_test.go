package intent

import (
	"fmt"
	"slices"
	"testing"
)

func withLongKeys(n int) *Intent {
	in := &Intent{Ticket: NewTicket(2, 3, 0)}
	for i := range n {
		in.Locks = append(in.Locks, Lock{Key: fmt.Appendf(nil, "%04032d", i)})
	}
	return in
}

func TestATableCopiesNoKey(t *testing.T) {
	in, table := withLongKeys(1000), new(Table)
	n := testing.AllocsPerRun(1, func() {
		table.put(in)
		for _, l := range in.Locks {
			if table.On(l.Key) != in {
				t.Fatal("a key is not locked")
			}
		}
		table.drop(in)
	})
	if int(n) >= len(in.Locks) || table.OrNil() != nil {
		t.Errorf("%v allocations, and %d bytes left", n, table.Bytes())
	}
}

// Unlock works out the names anew, and must find the records that any earlier build has stored.
func TestAnIntentIsAlwaysCutIntoTheSameRecords(t *testing.T) {
	var lengths []int
	for _, locks := range withLongKeys(300).pieces {
		lengths = append(lengths, len(locks))
	}
	if !slices.Equal(lengths, []int{128, 128, 44}) {
		t.Errorf("its records have %v locks", lengths)
	}
}
