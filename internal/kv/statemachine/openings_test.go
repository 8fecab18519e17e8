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

// Version 0.1.0 would refuse a snapshot that had them.
func TestASnapshotCarriesOpeningsOnceTheyAreSaved(t *testing.T) {
	s := newOpened()
	for _, want := range []Openings{nil, s.Openings()} {
		loaded, err := Load(s.Home, s.Records())
		if err != nil {
			t.Fatal(err)
		}
		if got := loaded.Openings(); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		s.SaveOpenings(&engine.Batch{})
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
		"timeless": func(s *State, b *engine.Batch) { s.SaveTimeless(BirthIndex, b) },
	} {
		s := newOpened()
		note(s, &engine.Batch{})
		if hash(s) != hash(newOpened()) {
			t.Errorf("the record of %s changes the hash", name)
		}
	}
}
