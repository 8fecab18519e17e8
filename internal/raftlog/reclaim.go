package raftlog

import (
	"math"
	"slices"
	"sort"

	"github.com/drover-kv/drover/internal/ranges"
)

const (
	// The work of one Reclaim, in groups visited. Moving an entry takes a read,
	// and counts as several.
	reclaimBudget  = 256
	movedEntryCost = 4

	// Up to one part in this many of a segment is copied to get rid of it.
	movedShare = 8
)

// Reclaimed says how a call to Reclaim ended.
type Reclaimed struct {
	More    bool // There is more to do at once.
	Blocked bool // Entries that could not be truncated hold the oldest segment.
}

// Reclaim does a little work towards freeing the oldest segment, if that lies
// beyond the retention. The records that it adds go out with the next Seal.
//
// It asks truncateThrough how far a group with entries there may be truncated,
// and truncates no further than it needs to. The group may be one without a
// replica. If that is not enough, it moves a small log to the head, and waits
// for a large one, unless the Log is past its limit: then force is set, and
// whatever the answer leaves is moved. truncateThrough must not change the Log.
func (l *Log) Reclaim(truncateThrough func(g *Group, force bool) ranges.Index) Reclaimed {
	for budget := reclaimBudget; l.overdue(); budget-- {
		if budget <= 0 {
			return Reclaimed{More: true}
		}
		oldest := l.segments[0]
		if len(oldest.holders) == 0 {
			l.releaseOldest()
			continue
		}
		moved, ok := l.dislodge(l.groups[oldest.holders[0]], truncateThrough)
		if !ok {
			return Reclaimed{Blocked: true}
		}
		oldest.holders = oldest.holders[1:]
		budget -= moved * movedEntryCost
	}
	return Reclaimed{}
}

// overdue reports whether the log could do without its oldest segment. Moved
// records do not count towards the retention: a log whose groups alone exceed
// it would otherwise chase its own tail for ever.
func (l *Log) overdue() bool {
	return len(l.segments) > 1 && l.failure == nil &&
		(l.writing == nil || l.writing.segment != l.segments[0]) &&
		l.freshBytes-l.segments[0].freshBytes >= l.opts.RetentionBytes
}

// dislodge tries to end g's need for the oldest segment, and returns how many
// entries it moved.
func (l *Log) dislodge(g *Group, truncateThrough func(*Group, bool) ranges.Index) (moved int, ok bool) {
	oldest, end := l.segments[0], l.segments[1].start
	if held := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].at >= end }); held > 0 {
		force := l.liveBytes() > max(l.opts.LimitBytes, 2*l.opts.RetentionBytes)
		needed, allowed := g.truncated+ranges.Index(held), truncateThrough(g, force)
		g.Truncate(min(needed, allowed))
		if allowed < needed {
			bytes := g.BytesAfter(g.truncated) + int64(len(g.slots))*entryHeaderBytes
			if !force && oldest.movedBytes+bytes > l.maxSegmentBytes()/movedShare {
				return 0, false
			}
			oldest.movedBytes += bytes
			return len(g.slots), l.move(g)
		}
	}
	return 0, g.latest >= end || l.move(g)
}

// move writes all of g again at the head.
func (l *Log) move(g *Group) bool {
	r := record{kind: movedRecord, state: g.state, prev: g.truncated, prevTerm: g.truncatedTerm}
	if len(g.slots) == 0 {
		g.write(r, nil)
		return true
	}
	entries, err := g.Entries(g.truncated+1, g.Last()+1, math.MaxUint64)
	if err != nil {
		l.failure = err
		l.pending.open()
		return false
	}
	g.write(r, entries)
	return true
}

// releaseOldest drops the oldest segment from the index. The mark that follows
// the next frame drops it from the disk.
func (l *Log) releaseOldest() {
	l.released = append(l.released, l.segments[0].file)
	l.freshBytes -= l.segments[0].freshBytes
	l.segments = slices.Delete(l.segments, 0, 1)
	l.pending.open()
}
