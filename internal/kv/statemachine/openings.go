package statemachine

import (
	"hash/crc32"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

const (
	// OpeningEntries is how many of a term's entries tell its leader from another. One would not do, since the first is empty.
	OpeningEntries = 8

	// KeptOpenings is how many terms are remembered.
	KeptOpenings = 16
)

// An Opening is how a term begins in a log. It outlasts the entries, so that two replicas can still
// find that the term has had two leaders. See journal/bugs/fork-beyond-comparison.md.
type Opening struct {
	Term  ranges.Term
	First ranges.Index
	count int
	sums  [OpeningEntries]uint32
}

// Openings are those of a log's latest terms, in order. The earliest may be missing or cut short, but each is true.
type Openings []Opening

// Wants reports whether Add needs the entry at index and term. The one before it is of term before.
func (all Openings) Wants(index ranges.Index, term, before ranges.Term) bool {
	if term != before || len(all) == 0 {
		return term != before
	}
	o := &all[len(all)-1]
	return o.Term == term && o.count < OpeningEntries && o.First+ranges.Index(o.count) == index
}

// Add takes an entry that is wanted. Like append, it may change all.
func (all Openings) Add(index ranges.Index, term, before ranges.Term, data []byte) Openings {
	if term != before {
		all = slices.DeleteFunc(all, func(o Opening) bool { return o.Term >= term }) // A rebuilt range starts its log afresh.
		all = append(slices.Delete(all, 0, max(0, len(all)+1-KeptOpenings)), Opening{Term: term, First: index})
	}
	o := &all[len(all)-1]
	o.sums[o.count] = crc32.ChecksumIEEE(data)
	o.count++
	return all
}

// Conflict returns a term that begins differently in two logs, if there is one. Only entries through the given one count.
func (all Openings) Conflict(others Openings, through ranges.Index) (_ ranges.Term, found bool) {
	for _, a := range all {
		for _, b := range others {
			if a.Term != b.Term || max(a.First, b.First) > through {
				continue
			}
			n := min(ranges.Index(min(a.count, b.count)), through-a.First+1)
			if a.First != b.First || !slices.Equal(a.sums[:n], b.sums[:n]) {
				return a.Term, true
			}
		}
	}
	return 0, false
}

// Deny reports whether these, of a state that has applied so far, show that its entry at index is not of that term.
func (all Openings) Deny(applied, index ranges.Index, term ranges.Term) bool {
	var at ranges.Term // Of the last entry that it has through index, or zero if that is forgotten.
	for _, o := range all {
		if o.First <= index {
			at = o.Term
		} else if o.Term <= term {
			return true
		}
	}
	return at > term || at != 0 && at < term && index <= applied
}

// Append appends their encoding to b.
func (all Openings) Append(b []byte) []byte {
	for _, o := range all {
		b = codec.AppendCount(codec.AppendUint(codec.AppendUint(b, o.Term), o.First), o.count)
		for _, sum := range o.sums[:o.count] {
			b = codec.AppendUint(b, sum)
		}
	}
	return b
}

// ReadOpenings reads all that is left of r.
func ReadOpenings(r *codec.Reader) (all Openings) {
	for r.More() {
		o := Opening{Term: codec.Uint[ranges.Term](r), First: codec.Uint[ranges.Index](r), count: r.Count()}
		if r.Err() != nil || o.count > OpeningEntries || len(all) == KeptOpenings {
			r.Fail()
			return nil
		}
		for i := range o.count {
			o.sums[i] = codec.Uint[uint32](r)
		}
		all = append(all, o)
	}
	return all
}

// openings are a state's. Equal replicas may differ in them.
type openings struct {
	all     Openings
	unsaved bool
}

// Outline returns a state that has no data and no home, but stands where one does that has applied an entry by a term.
func Outline(desc *ranges.Descriptor, applied Position, term ranges.Term, all Openings) *State {
	s := New(0, desc)
	s.Home, s.Applied, s.AppliedTerm, s.Term, s.openings.all = engine.Home{}, applied.Index, applied.Term, term, all
	return s
}

// Openings returns a copy of those of the applied entries.
func (s *State) Openings() Openings { return slices.Clone(s.openings.all) }

// NoteOpening must see each entry before Applied and AppliedTerm are moved to it.
func (s *State) NoteOpening(index ranges.Index, term ranges.Term, data []byte) {
	if o := &s.openings; o.all.Wants(index, term, s.AppliedTerm) {
		o.all, o.unsaved = o.all.Add(index, term, s.AppliedTerm, data), true
	}
}

// SaveOpenings keeps them for later starts, if they have changed.
func (s *State) SaveOpenings(b *engine.Batch) {
	if o := &s.openings; o.unsaved {
		o.unsaved = false
		b.Add(engine.PutRecord, s.Home, openingsName, o.all.Append(nil))
	}
}
