package plan

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestAnEntryIsOverruledOnlyByProof(t *testing.T) {
	entry := Position{Index: 10, Term: 3}
	for name, c := range map[string]struct {
		committed []Position
		want      bool
	}{
		"nothing is known":               {nil, false},
		"earlier entries":                {[]Position{{5, 2}, {9, 3}}, false},
		"a later term may follow it":     {[]Position{{11, 4}}, false},
		"a later term is in its place":   {[]Position{{10, 4}}, true},
		"a later term began before it":   {[]Position{{7, 4}}, true},
		"an earlier term reaches it":     {[]Position{{10, 2}}, true},
		"it committed in another branch": {[]Position{{20, 2}, {10, 3}}, false},
	} {
		if got := Overruled(entry, []Log{{Committed: c.committed}}); got != c.want {
			t.Errorf("%s: overruled is %v", name, got)
		}
	}
}

func TestReadableLeavesOutJustTheLostEntries(t *testing.T) {
	log := Log{Base: Position{4, 1}, Ends: []Position{{8, 2}, {9, 3}, {12, 5}}, Unreadable: []ranges.Index{5, 7, 9, 12}}
	want := []Segment{{Term: 2, First: 6, Last: 6}, {Term: 2, First: 8, Last: 8}, {Term: 5, First: 10, Last: 11}}
	if got := log.Readable(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
