package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// State is what a node must remember of a range besides its entries.
type State struct {
	Replica ranges.ReplicaID
	Removed bool // A tombstone: it bars Replica and all lower IDs, for ever.
	Backed  bool // Another voter has with its data all that this one has committed. Version 0.2.0 would take it for Removed.
	Term    ranges.Term
	Vote    ranges.ReplicaID
	Commit  ranges.Index // As last appended, so it may be below Truncated.

	// Receipt is up to maxReceiptBytes that mean nothing to the log. Version 0.2.0 cannot read a record that has any.
	Receipt string
}

// A Group is one range's share of the Log. Every change can be read at once, and is
// durable when Log.Synced reaches the Position that it returned.
//
// Invariants, which Log.CheckInvariants checks:
//  1. slots[i] is entry truncated+1+i, and their positions ascend.
//  2. cached is a suffix of the same entries.
//  3. lost ascends, and lies within (truncated, Last].
type Group struct {
	log     *Log
	id      ranges.RangeID
	state   State
	ordinal uint32   // Its index in Log.groups.
	queued  bool     // It is in the cache's queue.
	latest  Position // Where its latest record begins; zero if it has none.

	truncated      ranges.Index
	truncatedTerm  ranges.Term
	truncatedTotal int64
	slots          []slot
	cached         []*raftpb.Entry
	fewCached      [3]*raftpb.Entry // Its array while it fits, which spares a miss of the processor's cache.
	lost           []ranges.Index
	gathered       *gathered // Nil unless it is about to be relocated.
	recall         *Recall   // Nil except during its Try.
}

// A slot locates an entry. It has no pointers, so the garbage collector skips it.
type slot struct {
	at    Position
	term  ranges.Term
	total int64 // A running sum of payload bytes, through this entry.
}

// ID returns the range whose log this is.
func (g *Group) ID() ranges.RangeID { return g.id }

// State returns the state that was last appended.
func (g *Group) State() State { return g.state }

// Truncated returns the index before the first entry. Its term is still known.
func (g *Group) Truncated() ranges.Index { return g.truncated }

// Last returns the index of the last entry, or Truncated if there is none.
func (g *Group) Last() ranges.Index { return g.truncated + ranges.Index(len(g.slots)) }

// Term returns the term of entry i, if Truncated <= i <= Last.
func (g *Group) Term(i ranges.Index) (ranges.Term, bool) {
	if i < g.truncated || i > g.Last() {
		return 0, false
	}
	return g.slot(i).term, true
}

// BytesAfter returns the payload bytes of the entries that it has after i.
func (g *Group) BytesAfter(i ranges.Index) int64 {
	last := g.Last()
	return g.slot(last).total - g.slot(min(max(i, g.truncated), last)).total
}

// Append records s and entries as one atomic change. The entries, if any, must
// be consecutive and leave no gap, and replace all from their first index on.
// The Group keeps the entries, which must not change, but not the slice.
func (g *Group) Append(s State, entries []*raftpb.Entry) Position {
	prev := g.Last()
	if len(entries) > 0 {
		prev = ranges.Index(entries[0].GetIndex()) - 1
	}
	prevTerm, ok := g.Term(prev)
	if !ok {
		panic(fmt.Sprintf("raftlog: %v has (%d, %d] and cannot append after %d", g.id, g.truncated, g.Last(), prev))
	}
	g.uncacheAfter(prev)
	at := g.write(record{kind: appendRecord, state: s, prev: prev, prevTerm: prevTerm}, entries)
	g.cache(entries)
	return at
}

// Reset records s and drops every entry, as one atomic change. The log then
// continues after the given index and term.
func (g *Group) Reset(s State, index ranges.Index, term ranges.Term) Position {
	g.Evict(g.Last())
	return g.write(record{kind: resetRecord, state: s, prev: index, prevTerm: term}, nil)
}

// write adds a record to the pending frame and to the index.
func (g *Group) write(r record, entries []*raftpb.Entry) Position {
	l := g.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.relocating() && (r.kind == resetRecord || (r.kind == appendRecord && r.prev < l.relocation.Last())) {
		l.relocation = nil // The entries that it has copied are being replaced, so it must start again.
	}
	f := &l.pending
	f.open()
	start := f.end()
	r.group, r.entries = g.id, uint32(len(entries))
	f.bytes = r.append(f.bytes)
	into := g.begin(&r, start)
	for _, e := range entries {
		if ranges.Index(e.GetIndex()) != into.Last()+1 {
			panic(fmt.Sprintf("raftlog: %v got entry %d after %d", g.id, e.GetIndex(), into.Last()))
		}
		l.head().noteKind(f.end(), e.GetType())
		into.extend(f.addEntry(e), ranges.Term(e.GetTerm()), len(e.GetData()), e.GetType() == lostKind)
	}
	if !r.kind.isRelocation() {
		l.account(int(f.end() - start))
	}
	return f.end()
}

// begin indexes a record of the head segment, except for its entries. It returns the
// Group that the caller must add the entries to: g itself, or Log.relocation if the record
// is a piece of a relocation that is not yet complete.
func (g *Group) begin(r *record, at Position) *Group {
	l := g.log
	if head := l.head(); g.latest <= head.start {
		head.writers = append(head.writers, g.ordinal)
	}
	switch {
	case r.kind == appendRecord:
		g.slots, g.lost = g.slots[:r.prev-g.truncated], g.lost[:g.lostThrough(r.prev)]
	case r.kind == pieceRecord:
		if !r.resumes {
			l.relocation = &Group{id: g.id, truncated: r.prev, truncatedTerm: r.prevTerm}
		}
		return l.relocation
	case r.resumes:
		m := l.relocation
		g.truncated, g.truncatedTerm, g.truncatedTotal = m.truncated, m.truncatedTerm, m.truncatedTotal
		g.slots, g.lost, l.relocation = m.slots, m.lost, nil
	default:
		g.truncated, g.truncatedTerm, g.slots, g.lost = r.prev, r.prevTerm, nil, nil
	}
	g.state, g.latest = r.state, at
	return g
}

// extend indexes the next entry.
func (g *Group) extend(at Position, term ranges.Term, payloadBytes int, lost bool) {
	g.slots = append(g.slots, slot{at: at, term: term, total: g.slot(g.Last()).total + int64(payloadBytes)})
	if lost {
		g.lost = append(g.lost, g.Last())
	}
}

// Truncate forgets the entries through i, which must not be beyond Last. It writes
// nothing, so the entries may be back after the next Open.
func (g *Group) Truncate(i ranges.Index) {
	if i <= g.truncated {
		return
	}
	g.Evict(i)
	s := g.slot(i)
	g.slots = g.slots[i-g.truncated:]
	if len(g.slots) == 0 {
		g.slots = nil
	}
	g.truncated, g.truncatedTerm, g.truncatedTotal = i, s.term, s.total
	g.lost = g.lost[g.lostThrough(i):]
}

// slot returns the slot of entry i. It requires Truncated <= i <= Last.
func (g *Group) slot(i ranges.Index) slot {
	if i == g.truncated {
		return slot{term: g.truncatedTerm, total: g.truncatedTotal}
	}
	return g.slots[i-g.truncated-1]
}

// extent returns where the encoding of entry i begins and ends.
func (g *Group) extent(i ranges.Index) (start, end Position) {
	s := g.slot(i)
	return s.at, s.at + entryHeaderBytes + Position(s.total-g.slot(i-1).total)
}
