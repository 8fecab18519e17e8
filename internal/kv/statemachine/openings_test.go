package statemachine

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
)

func newOpened() *State {
	s := New(1, ranges.InitialDescriptor(ranges.FirstRange, 1))
	s.NoteOpening(2, 2, nil)
	s.Applied, s.AppliedTerm, s.Term = 2, 2, 2
	return s
}

func TestASnapshotCarriesOpenings(t *testing.T) {
	s := newOpened()
	loaded, err := Load(s.Home, s.Records())
	if err != nil {
		t.Fatal(err)
	}
	if got, want := loaded.Openings(), s.Openings(); len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestEqualReplicasHashAlikeWhateverTheyHaveNoted(t *testing.T) {
	hash := func(s *State) uint64 {
		sum, err := s.Hasher(memengine.New().View(s.Home.Space, s.Desc.Span))()
		if err != nil {
			t.Fatal(err)
		}
		return sum
	}
	for name, note := range map[string]func(*State, *engine.Batch){
		"openings": (*State).SaveOpenings,
	} {
		s := newOpened()
		note(s, &engine.Batch{})
		if hash(s) != hash(newOpened()) {
			t.Errorf("the record of %s changes the hash", name)
		}
	}
}

func TestOpeningsDenyOnlyAnEntryThatTheirLogCannotHave(t *testing.T) {
	const applied = 29
	all := Openings{{Term: 3, First: 10}, {Term: 6, First: 20}}
	for _, c := range []struct {
		index ranges.Index
		term  ranges.Term
		want  bool
	}{
		{9, 2, false}, {9, 3, true}, {9, 4, true},
		{10, 2, true}, {10, 3, false}, {19, 3, false}, {19, 4, true}, {19, 6, true},
		{20, 3, true}, {20, 6, false}, {applied, 7, true},
		{applied + 1, 5, true}, {applied + 1, 6, false}, {applied + 1, 7, false},
	} {
		if got := all.Deny(applied, c.index, c.term); got != c.want {
			t.Errorf("entry %d of term %d: got %v", c.index, c.term, got)
		}
	}
	if Openings(nil).Deny(applied, 10, 3) {
		t.Error("a state that remembers nothing denies an entry")
	}
}
