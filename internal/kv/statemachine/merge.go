package statemachine

import (
	"bytes"
	"iter"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// A merge ends two neighbours, and makes one new range of their keys. docs/internals/protocol.md teaches it, and package merge leads it.
// Like a decided write, these commands test nothing: their leader has applied all earlier entries, and proposes no write behind them.

// Edges is what a range knows of its two ends, for merges. The zero Edges has no record.
type Edges struct {
	// EndEra is when the range's end became a boundary between ranges, or zero if that was before any merge. A range that began at that
	// key in an earlier era has therefore ended. One of this era or a later one has not been merged with this.
	EndEra ranges.Era

	Keep      Keep          // Of its start.
	Freeze    Freeze        // The last one applied.
	Successor *ranges.Route // Set once the range has ended.
}

// A Keep says that a range is not yet to merge with its left neighbour. Nothing rests on it but that. As a command, it replaces the range's.
// At most one of its fields is set.
type Keep struct {
	For   time.Duration // What its leaders have yet to count down, in whole milliseconds.
	Until clock.Date    // As 0.3.0 has stored it.
}

// append encodes For as a negative date.
func (c Keep) append(b []byte) []byte { return codec.AppendInt(b, int64(c.Until)-c.For.Milliseconds()) }

func readKeep(r *codec.Reader) Keep {
	n := r.Int()
	return Keep{For: time.Duration(max(-n, 0)) * time.Millisecond, Until: clock.Date(max(n, 0))}
}

// Encode returns c as an entry's payload.
func (c Keep) Encode() []byte { return c.append([]byte{kindKeep}) }

// A Freeze has a range serve nothing, since its left neighbour may take its keys. It may do so only in the generation
// that is named here. The zero Freeze thaws the range.
type Freeze struct {
	LeftStart string
	Left      ranges.Generation
}

// Renew raises the generation. That declines every offer which names the present one, and ends ranges.Generation.JustMerged.
type Renew struct{}

// A Merge ends a range, and makes the one that has its keys and those of its frozen right neighbour.
type Merge struct {
	Merged ranges.Route
	EndEra ranges.Era
	Gate   wire.Gate
	Pairs  Pairs
}

// End ends a frozen range, whose keys another has taken.
type End struct{ Successor ranges.Route }

// Pairs are keys in order with their values, encoded. None expires.
type Pairs []byte

// With returns p and one more pair.
func (p Pairs) With(key, value []byte) Pairs {
	return codec.AppendBytes(codec.AppendBytes(p, key), value)
}

// All yields the pairs. Their slices point into p.
func (p Pairs) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for r := codec.NewReader(p); r.More(); {
			if key, value := r.Bytes(), r.Bytes(); r.Err() != nil || !yield(key, value) {
				return
			}
		}
	}
}

// Within reports whether p is well formed, and could be what a range holds of span.
func (p Pairs) Within(span ranges.Span) bool {
	var last []byte
	r := codec.NewReader(p)
	for first := true; r.More(); first = false {
		key, value := r.Bytes(), r.Bytes()
		if !span.Contains(key) || !first && bytes.Compare(last, key) >= 0 || len(key) > wire.MaxKeyBytes || len(value) > wire.MaxValueBytes {
			return false
		}
		last = key
	}
	return r.Close() == nil
}

func (c Freeze) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendBytes(b, c.LeftStart), c.Left)
}

func readFreeze(r *codec.Reader) Freeze {
	return Freeze{string(r.Bytes()), codec.Uint[ranges.Generation](r)}
}

// Encode returns c as an entry's payload.
func (c Freeze) Encode() []byte { return c.append([]byte{kindFreeze}) }

// Encode returns c as an entry's payload.
func (Renew) Encode() []byte { return []byte{kindRenew} }

// Encode returns c as an entry's payload.
func (c End) Encode() []byte { return c.Successor.Append([]byte{kindEnd}) }

// Encode returns c as an entry's payload.
func (c Merge) Encode() []byte {
	return append(codec.AppendInt(codec.AppendUint(c.Merged.Append([]byte{kindMerge}), c.EndEra), c.Gate), c.Pairs...)
}

func readMerge(r *codec.Reader) Merge {
	return Merge{ranges.ReadRoute(r), codec.Uint[ranges.Era](r), wire.Gate(r.Int()), r.Rest()}
}

func (e *Edges) append(b []byte) []byte {
	b = e.Freeze.append(e.Keep.append(codec.AppendUint(b, e.EndEra)))
	if e.Successor != nil {
		b = e.Successor.Append(b)
	}
	return b
}

func readEdges(r *codec.Reader) *Edges {
	e := &Edges{EndEra: codec.Uint[ranges.Era](r), Keep: readKeep(r), Freeze: readFreeze(r)}
	if r.More() {
		e.Successor = new(ranges.ReadRoute(r))
	}
	return e
}

func (e *Edges) freeze() bool { return e.Freeze.Left != 0 || e.Successor != nil }

// Edges returns the range's.
func (s *State) Edges() Edges {
	if s.edges == nil {
		return Edges{}
	}
	return *s.edges
}

// SetEdges is for a state whose Records have yet to be stored.
func (s *State) SetEdges(e Edges) {
	s.edges, s.frozen = nil, e.freeze()
	if e != (Edges{}) {
		s.edges = &e
	}
}

func (s *State) saveEdges(e Edges, b *engine.Batch) {
	had := s.edges != nil
	s.SetEdges(e)
	if s.edges != nil {
		b.Add(engine.PutRecord, s.Home, edgesName, e.append(nil))
	} else if had {
		b.Add(engine.DeleteRecord, s.Home, edgesName, nil)
	}
}

// Frozen reports whether the range must serve nothing, for now or for ever.
func (s *State) Frozen() bool {
	return s.frozen
}

// splitEdges returns the EndEra of each boundary that a split makes, and gives it to s. The last part gets the one that s had.
func (s *State) splitEdges(b *engine.Batch) (inner, last ranges.Era) {
	e := s.Edges()
	if era := s.Desc.Generation.Era(); era.CountsMerges() && !mutant.On("split-forgets-the-merge") {
		inner = era
	}
	last, e.EndEra = e.EndEra, inner
	s.saveEdges(e, b)
	return inner, last
}

// Reshape applies a Keep, a Freeze, a Renew or an End, or what a Merge does to the range that it ends.
func (s *State) Reshape(c Command, b *engine.Batch) {
	e := s.Edges()
	switch c := c.(type) {
	case Keep:
		e.Keep = c
	case Freeze:
		e.Freeze = c
	case Renew:
		s.SetDescriptor(s.Desc.Renewed(), b)
	case Merge:
		e.Successor = &c.Merged
	case End:
		e.Successor = &c.Successor
	}
	s.saveEdges(e, b)
}

// Merged returns the state of the range that c makes. That lives in a space of its own, which must be unused: on some
// nodes the old ranges share one, and a replica that lags would go on writing there.
func (s *State) Merged(c Merge, space engine.Space, b *engine.Batch) *State {
	merged := New(space, c.Merged.Desc)
	merged.Access.Gate = c.Gate
	merged.SetEdges(Edges{EndEra: c.EndEra, Keep: s.Edges().Keep})
	size := Measured{End: merged.Desc.Span.End}
	for key, value := range c.Pairs.All() {
		b.Add(engine.PutData, merged.Home, key, value)
		size.Bytes, size.Keys = size.Bytes+int64(len(key)+len(value)), size.Keys+1
	}
	merged.Measured(size)
	for _, r := range merged.Records() {
		b.Add(engine.PutRecord, merged.Home, r.Name, r.Value)
	}
	return merged
}
