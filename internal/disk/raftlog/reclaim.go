package raftlog

import (
	"errors"
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// The work of one Reclaim, in groups visited. Moving an entry takes a read,
	// and counts as several.
	reclaimBudget  = 256
	movedEntryCost = 4

	// Up to one part in this many of a segment is copied to get rid of it, unless
	// there is no other way. A larger move is made in pieces of that size.
	movedShare = 8
	// maxPieceEntries bounds the reads for one piece of a move, as entries lie scattered.
	maxPieceEntries = 1024
)

// A Truncator says how far g may be truncated, and whether a flush of the engine would let
// it go further. With force, it keeps nothing for the sake of other replicas. The group
// may be one without a replica. A Truncator must not change the Log.
type Truncator func(g *Group, force bool) (through ranges.Index, flushHelps bool)

// Reclaimed says how a call to Reclaim ended.
type Reclaimed struct {
	More    bool // There is more to do, at the latest once the pending records are sealed.
	Blocked bool // Entries that could not be truncated hold the oldest segment.
	// FlushNow says that those entries wait for a flush, and that the log cannot wait
	// long: it is halfway to its limit, or damaged.
	FlushNow bool
}

// Reclaim does a bounded amount of work towards freeing the oldest segment, if that lies
// beyond the retention or the log is Healing. The records that it adds go out with the next Seal.
//
// It truncates each group with entries there no further than it needs to, with force
// once the Log is past its limit. If that is not enough, it moves a small log to the
// head, and waits for a large one. A large log is moved only as a last resort, when the
// segment must go and no flush would help, and then a piece at a time.
func (l *Log) Reclaim(allow Truncator) Reclaimed {
	if l.head().damaged {
		l.pending.open() // Only a frame can end a segment.
	}
	for budget := reclaimBudget; l.overdue(); budget-- {
		oldest := l.segments[0]
		// A batch may move as much again as callers have appended to it, so that a move
		// keeps pace with them and does not flood a slow disk.
		if budget <= 0 || l.pending.movedBytes >= l.pieceBytes()+l.pending.freshBytes() {
			return Reclaimed{More: true}
		}
		if len(oldest.holders) == 0 {
			l.releaseOldest()
			continue
		}
		g := l.groups[oldest.holders[0]]
		held, flushHelps := l.truncateOldest(g, allow)
		if !held {
			oldest.holders, l.move = oldest.holders[1:], nil
			continue
		}
		if !g.moving() && !l.beginMove(g, flushHelps) {
			return Reclaimed{Blocked: true, FlushNow: flushHelps && (l.Healing() || l.liveBytes() > l.limitBytes()/2)}
		}
		moved, err := g.movePiece()
		if errors.Is(err, ErrLostEntry) {
			return Reclaimed{More: true} // The group's owner sees the loss before it is written down.
		} else if err != nil {
			l.failure = err
			l.pending.open()
		}
		budget -= moved * movedEntryCost
	}
	return Reclaimed{}
}

func (l *Log) limitBytes() int64 { return max(l.opts.LimitBytes, 2*l.opts.RetentionBytes) }
func (l *Log) pieceBytes() int64 { return l.opts.SegmentBytes / movedShare }

// overdue reports whether the log could do without its oldest segment. Moved
// records do not count towards the retention: a log whose groups alone exceed
// it would otherwise chase its own tail for ever.
func (l *Log) overdue() bool {
	return len(l.segments) > 1 && l.failure == nil &&
		(l.writing == nil || l.writing.segment != l.segments[0]) &&
		(l.Healing() || l.freshBytes-l.segments[0].freshBytes >= l.opts.RetentionBytes)
}

// truncateOldest drops what it may of g's entries in the oldest segment, and reports
// whether g still needs that segment, for entries or for its state.
func (l *Log) truncateOldest(g *Group, allow Truncator) (held, flushHelps bool) {
	end := l.segments[1].start
	if n := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].at >= end }); n > 0 {
		needed := g.truncated + ranges.Index(n)
		allowed, flushHelps := allow(g, l.liveBytes() > l.limitBytes())
		g.Truncate(min(needed, allowed))
		if allowed < needed {
			return true, flushHelps
		}
	}
	return g.latest < end, false
}

// beginMove reports whether g is to be moved rather than waited for. If so, it charges
// the oldest segment for that.
func (l *Log) beginMove(g *Group, flushHelps bool) bool {
	oldest := l.segments[0]
	bytes := g.BytesAfter(g.truncated) + int64(len(g.slots))*entryHeaderBytes
	// A lost entry is better truncated than carried along.
	cheap := bytes == 0 || (oldest.movedBytes+bytes <= l.maxSegmentBytes()/movedShare && !(flushHelps && g.Lost() != 0))
	lastResort := !flushHelps && (l.Healing() || l.liveBytes() > l.limitBytes())
	if !cheap && !lastResort {
		return false
	}
	oldest.movedBytes += bytes
	return true
}

// moving reports whether some pieces of g have been written, and the last has not.
func (g *Group) moving() bool { return g.log.move != nil && g.log.move.id == g.id }

// movePiece writes g's next entries again at the head, and returns how many. The group
// goes on using the old copies until the last piece, so a crash in between changes nothing.
func (g *Group) movePiece() (moved int, err error) {
	l := g.log
	r := record{kind: movedRecord, state: g.state, prev: g.truncated}
	if g.moving() && l.move.Last() > g.truncated {
		r.prev, r.resumes = l.move.Last(), true
	}
	r.prevTerm, _ = g.Term(r.prev)
	entries, err := g.piece(r.prev + 1)
	if err != nil {
		return 0, err
	}
	if r.prev+ranges.Index(len(entries)) < g.Last() {
		r.kind = pieceRecord
	}
	truncated, before := g.truncated, l.pending.end()
	if after := g.write(r, entries); len(entries) > 0 {
		l.pending.movedBytes += int64(after - before)
	}
	g.Truncate(truncated) // The first pieces may be from before the latest truncation.
	return len(entries), nil
}

// piece returns as many entries from lo on as one record should move, with
// placeholders for those that are known to be lost.
func (g *Group) piece(lo ranges.Index) (entries []*raftpb.Entry, err error) {
	if lo > g.Last() {
		return nil, nil
	}
	hi := g.fit(lo, min(lo+maxPieceEntries, g.Last()+1), uint64(g.log.pieceBytes()))
	for next := lo; next < hi; next = lo + ranges.Index(len(entries)) {
		lost := g.nextLost(next)
		if lost == next {
			entries = append(entries, &raftpb.Entry{Index: new(uint64(lost)), Term: new(uint64(g.slot(lost).term)), Type: new(lostKind)})
			continue
		}
		sound, err := g.Entries(next, min(lost, hi), math.MaxUint64)
		if err != nil {
			return nil, err
		}
		entries = append(entries, sound...)
	}
	return entries, nil
}

// releaseOldest drops the oldest segment from the index. The mark that follows
// the next frame drops it from the disk.
func (l *Log) releaseOldest() {
	oldest := l.segments[0]
	oldest.discard = oldest.damaged
	l.released = append(l.released, oldest.file)
	l.freshBytes -= oldest.freshBytes
	l.segments = slices.Delete(l.segments, 0, 1)
	l.pending.open()
}
