package versions

import (
	"slices"
	"testing"
)

func TestCheck(t *testing.T) {
	r := NewRow("k/", 1, 2, 64)
	put := func(row *Row, key int, acknowledged bool) []byte {
		value, _ := row.Begin(key)
		row.End(key, acknowledged)
		return value
	}
	overwritten, undecided, latest, foreign := put(r, 0, true), put(r, 0, false), put(r, 0, true), put(r, 1, true)
	open, _ := r.Begin(0)
	if _, ok := r.Begin(0); ok {
		t.Error("two writes to one key are open")
	}
	damaged := slices.Clone(latest)
	damaged[63]++
	var future []byte
	for ahead, i := NewRow("k/", 1, 2, 64), 0; i < 5; i++ {
		future = put(ahead, 0, true)
	}
	for _, read := range []struct {
		name       string
		value      []byte
		violations int
	}{
		{"the latest", latest, 0},
		{"a failed write that applied late", undecided, 0},
		{"an overwritten one", overwritten, 1},
		{"nothing", nil, 1},
		{"another key's", foreign, 1},
		{"a damaged one", damaged, 1},
		{"one not yet issued", future, 1},
		{"the open write", open, 0},
		{"the one before it again", latest, 1},
	} {
		before, _ := r.Violations()
		r.Check(0, r.Floor(0), read.value)
		if after, _ := r.Violations(); after-before != read.violations {
			t.Errorf("reading %s: %d violations", read.name, after-before)
		}
	}
}
