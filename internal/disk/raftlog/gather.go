package raftlog

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Gather reads the entries that Reclaim is about to relocate. Many groups hold
// a segment with a few entries each, so one Gather serves as many as make a piece.
type Gather struct {
	groups   []*Group
	fetches  []*Fetch
	finished bool
	newLoss  bool // It has found an entry lost, and Reclaim has yet to stop for that.
}

// gathered is what a Group has in memory for its relocation. It includes the entries that leave the
// cache meanwhile: a busy range would otherwise always have another that must be read first.
type gathered struct {
	entries map[Position]*raftpb.Entry // No position is ever used again, so none goes stale.
	room    int64                      // For those from the cache.
}

// keep takes in the first n cached entries, which are about to be evicted.
func (k *gathered) keep(g *Group, n int) {
	for i, e := range g.cached[:n] {
		if k.room > 0 {
			k.entries[g.slot(ranges.Index(e.GetIndex())).at] = e
			k.room -= cacheCost(g.cached[i : i+1])
		}
	}
}

// gatheredEntry returns entry i, or nil if that has not been gathered.
func (g *Group) gatheredEntry(i ranges.Index) *raftpb.Entry {
	if g.gathered == nil {
		return nil
	}
	return g.gathered.entries[g.slot(i).at]
}

// missing returns the first stretch of g's next piece that has to be read, or nil.
func (g *Group) missing() *Fetch {
	for lo, hi := g.nextPiece(); lo < hi && g.onDisk(lo); lo++ {
		if lost := g.nextLost(lo); lost != lo && g.gatheredEntry(lo) == nil {
			return g.plan(lo, min(hi, lost))
		}
	}
	return nil
}

// newGather plans the reads for the first group that holds the oldest segment, and for the small ones that follow it.
func (l *Log) newGather(allow Truncator) *Gather {
	writers := l.segments[0].writers
	first := l.groups[writers[0]]
	kept := first.gathered // A lost entry may have ended its last read.
	l.dropGathered()
	first.gathered, l.gather = kept, new(Gather)
	bytes, entries := l.pieceBytes(), maxPieceEntries
	for _, ordinal := range writers[:min(len(writers), reclaimBudget)] {
		g := l.groups[ordinal]
		if g != first {
			held, _ := l.truncateOldest(g, allow)
			if !held || g.relocationBytes() > bytes || len(g.slots) > entries {
				continue
			}
		}
		bytes, entries = bytes-g.relocationBytes(), entries-len(g.slots)
		if f := g.missing(); f != nil {
			l.gather.groups, l.gather.fetches = append(l.gather.groups, g), append(l.gather.fetches, f)
			if g.gathered == nil {
				g.gathered = &gathered{make(map[Position]*raftpb.Entry, len(f.extents)), l.pieceBytes()}
			}
		}
	}
	return l.gather
}

// Do reads the entries. It blocks, and may run on any goroutine.
func (a *Gather) Do() {
	for _, f := range a.fetches {
		f.Do()
	}
}

// FinishGather takes back a Gather that was done, after which Reclaim can go on.
func (l *Log) FinishGather(a *Gather) {
	a.finished = true
	for i, g := range a.groups {
		f := a.fetches[i]
		for n, e := range f.entries {
			g.gathered.entries[f.extents[n].start] = e
		}
		if _, err := g.FinishFetch(f); errors.Is(err, ErrLostEntry) {
			a.newLoss = true
		} else if err != nil {
			l.failure = err
			l.pending.open()
		}
	}
}

// dropGathered frees the memory of the last Gather.
func (l *Log) dropGathered() {
	if l.gather != nil {
		for _, g := range l.gather.groups {
			g.gathered = nil
		}
	}
	l.gather = nil
}
