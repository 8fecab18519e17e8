package worker

import (
	"context"
	"slices"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// mostNamed is how many keys a Some names.
const mostNamed = 100

// Some are a number of keys, and the first of them.
type Some struct {
	Count int64     `json:",omitempty"`
	Keys  []api.Key `json:",omitempty"`
}

// One returns the Some of one key.
func One(key []byte) Some { return Some{1, []api.Key{api.Key(key)}} }

// Add adds other keys.
func (s *Some) Add(more Some) {
	s.Count, s.Keys = s.Count+more.Count, append(s.Keys, more.Keys...)
	slices.Sort(s.Keys)
	s.Keys = s.Keys[:min(len(s.Keys), mostNamed)]
}

// A Survey is what the records of some parts show of collections.
type Survey struct {
	Collections bool `json:",omitempty"` // There are some.
	Strays      Some // See wire.IsStray.
	Torn        Some // Collections whose pages do not fit their heads.

	// Open are the trees of which other parts may have the head, or more pages.
	Open []Tally `json:",omitempty"`

	places map[treeID]int // In Open.
}

type treeID struct {
	Name api.Key
	ID   tree.ID
}

// A Tally is what has been seen of one tree.
type Tally struct {
	treeID
	HasHead bool
	Balance tree.Balance
}

// Add takes a record.
func (s *Survey) Add(r archive.Record) {
	if wire.IsStray(r.Key, r.Value) {
		s.Strays.Add(One(r.Key))
		return
	}
	isPage := wire.IsPage(r.Key)
	if !isPage && !wire.IsHead(r.Value) {
		return
	}
	s.Collections = s.Collections || !isPage
	if name, id, balance := tree.Weigh(r.Key, r.Value); balance != 0 {
		s.tally(Tally{treeID{api.Key(name), id}, !isPage, balance})
	}
}

func (s *Survey) tally(more Tally) {
	place, known := s.places[more.treeID]
	if !known {
		if s.places == nil {
			s.places = map[treeID]int{}
		}
		s.places[more.treeID], s.Open = len(s.Open), append(s.Open, more)
		return
	}
	t := &s.Open[place]
	t.HasHead, t.Balance = t.HasHead || more.HasHead, t.Balance+more.Balance
}

// Close judges the trees that lie wholly in one of the spans, of which s must have seen every record. Pages without a head are garbage.
func (s *Survey) Close(spans []archive.Span) {
	s.places, s.Open = nil, slices.DeleteFunc(s.Open, func(t Tally) bool {
		first, last := []byte(t.Name), wire.PageKey([]byte(t.Name), uint64(t.ID), 1<<64-1)
		whole := slices.ContainsFunc(spans, func(span archive.Span) bool {
			within := ranges.Span{Start: string(span.Start), End: string(span.End)}
			return within.Contains(first) && within.Contains(last)
		})
		if whole && t.HasHead && t.Balance != 0 {
			s.Torn.Add(One(first))
		}
		return whole
	})
}

// Join adds the closed survey of another part.
func (s *Survey) Join(more *Survey) {
	s.Collections = s.Collections || more.Collections
	s.Strays.Add(more.Strays)
	s.Torn.Add(more.Torn)
	for _, t := range more.Open {
		s.tally(t)
	}
}

// Searched answers FindStrays.
type Searched struct {
	Strays Some
	Rest   *Rest // Nil if the whole span was read.
}

// findStrays reads as much of a span as it can in the time of one part, as writePart does.
func (w *Worker) findStrays(ctx context.Context, span archive.Span) (found Searched, _ error) {
	e := &exporter{Config: w.cfg, pacer: pacer{ctx: ctx, wait: w.cfg.Node.PaceOut}}
	for began := clock.Now(); clock.Now().Sub(began) <= partTime; {
		page, err := e.scan(ctx, span)
		if err != nil || page.Code != wire.OK {
			found.Rest = e.refused(span.Start, page)
			return found, err
		}
		for _, pair := range page.Pairs {
			if wire.IsStray(pair.Key, pair.Value) {
				found.Strays.Add(One(pair.Key))
			}
		}
		if err := e.pacer.pay(max(page.Size()+len(page.Pairs)*pairCost, flow.ChunkBytes)); err != nil || len(page.Resume) == 0 {
			return found, err
		}
		span.Start = api.Key(page.Resume)
	}
	found.Rest = &Rest{Start: span.Start, Leader: e.Self}
	return found, nil
}
