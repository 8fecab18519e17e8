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
	// One call of Reclaim visits at most reclaimBudget groups. Relocating an entry takes a
	// read, and counts as relocatedEntryCost visits.
	reclaimBudget      = 256
	relocatedEntryCost = 4

	// To free a segment, Reclaim relocates at most its size divided by relocatedShare, unless there
	// is no other way. A larger relocation is written in pieces of that size.
	relocatedShare = 8
	// A scarce log relocates more, if it holds scarceGain times as much that was not relocated.
	scarceGain = 4
	// maxPieceEntries bounds the reads for one piece of a relocation, since a group's entries are scattered.
	maxPieceEntries = 1024
)

// A Truncator says how far g may be truncated, and whether a flush of the engine would let
// it go further. If force is set, it keeps nothing for the sake of other replicas. The group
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
// It truncates each group that has entries there, no further than it needs to, and sets force
// once the Log is past its limit, except for the smallest groups. If entries remain, it relocates a small group to the head, and
// waits until a large one can be truncated. A large group is relocated only as a last resort, when the
// segment must go or the disk needs its room, and no flush would help, and then a piece at a time.
func (l *Log) Reclaim(allow Truncator) Reclaimed {
	if l.head().damaged {
		l.pending.open() // Only a frame can end a segment.
	}
	for budget := reclaimBudget; l.overdue(); budget-- {
		oldest := l.segments[0]
		// A frame may hold one piece, plus as many relocated bytes as callers have appended to it.
		// A relocation thus keeps up with the writes, and does not flood a slow disk.
		if budget <= 0 || l.pending.relocatedBytes >= l.pieceBytes()+l.pending.freshBytes() {
			return Reclaimed{More: true}
		}
		if len(oldest.writers) == 0 {
			l.releaseOldest()
			continue
		}
		g := l.groups[oldest.writers[0]]
		held, flushHelps := l.truncateOldest(g, allow)
		if !held {
			oldest.writers, l.relocation = oldest.writers[1:], nil
			continue
		}
		if !g.relocating() && !l.beginRelocation(g, flushHelps) {
			return Reclaimed{Blocked: true, FlushNow: flushHelps && (l.Healing() || l.liveBytes() > l.limitBytes()/2)}
		}
		relocated, err := g.relocatePiece()
		if errors.Is(err, ErrLostEntry) {
			return Reclaimed{More: true} // The replica must learn of the loss before a placeholder is written.
		} else if err != nil {
			l.failure = err
			l.pending.open()
		}
		budget -= relocated * relocatedEntryCost
	}
	return Reclaimed{}
}

func (l *Log) limitBytes() int64 { return max(l.opts.LimitBytes, 2*l.opts.RetentionBytes) }
func (l *Log) pieceBytes() int64 { return l.opts.SegmentBytes / relocatedShare }

// overdue reports whether the log could do without its oldest segment. Relocated
// records do not count towards the retention: a log whose groups alone exceed
// it would otherwise relocate them again and again.
func (l *Log) overdue() bool {
	retention := l.opts.RetentionBytes
	if l.scarce {
		retention = min(retention, l.opts.SegmentBytes/smallestShare)
	}
	return len(l.segments) > 1 && l.failure == nil &&
		(l.writing == nil || l.writing.segment != l.segments[0]) &&
		(l.Healing() || l.freshBytes-l.segments[0].freshBytes >= retention)
}

// truncateOldest drops what it may of g's entries in the oldest segment, and reports
// whether g still needs that segment, for entries or for its state.
func (l *Log) truncateOldest(g *Group, allow Truncator) (held, flushHelps bool) {
	end := l.segments[1].start
	if n := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].at >= end }); n > 0 {
		needed := g.truncated + ranges.Index(n)
		allowed, flushHelps := allow(g, false)
		g.Truncate(min(needed, allowed))
		if allowed < needed && l.liveBytes() > l.limitBytes() && !l.spared(g) {
			allowed, flushHelps = allow(g, true)
			g.Truncate(min(needed, allowed))
		}
		if allowed < needed {
			return true, flushHelps
		}
	}
	return g.latest < end, false
}

// spared reports whether g keeps its entries for other replicas although the log is past its limit. Dropping so
// few would free next to nothing, and cost a snapshot. Each group has an equal allowance, so that all
// that are spared take at most the limit divided by relocatedShare. A lost entry is better truncated,
// and a full disk has no room for the copies. Writes can outrun the relocation of many small entries, so
// nothing is spared once the log has passed its limit by that share twice: once for the copies, and once for writes.
func (l *Log) spared(g *Group) bool {
	allowance := min(l.maxSegmentBytes(), l.limitBytes()/int64(len(l.groups))) / relocatedShare
	outrun := l.liveBytes() > l.limitBytes()+2*l.limitBytes()/relocatedShare
	return g.relocationBytes() <= allowance && g.Lost() == 0 && !l.scarce && !outrun
}

// relocationBytes returns how much a relocation of g's entries would write.
func (g *Group) relocationBytes() int64 {
	return g.BytesAfter(g.truncated) + int64(len(g.slots))*entryHeaderBytes
}

// beginRelocation reports whether g is to be relocated rather than waited for. If so, it charges
// the oldest segment for that.
func (l *Log) beginRelocation(g *Group, flushHelps bool) bool {
	oldest := l.segments[0]
	bytes := g.relocationBytes()
	// A lost entry is better truncated than relocated.
	cheap := bytes == 0 || (oldest.relocatedBytes+bytes <= l.maxSegmentBytes()/relocatedShare && !(flushHelps && g.Lost() != 0))
	makesRoom := l.scarce && l.copied+bytes <= l.copyRoom && oldest.relocatedBytes+bytes <= l.freshBytes/scarceGain
	lastResort := !flushHelps && (l.Healing() || makesRoom || l.liveBytes() > l.limitBytes())
	if !cheap && !lastResort {
		return false
	}
	oldest.relocatedBytes += bytes
	if makesRoom {
		l.copied += bytes
	}
	return true
}

// relocating reports whether some pieces of g have been written, and the last has not.
func (g *Group) relocating() bool { return g.log.relocation != nil && g.log.relocation.id == g.id }

// relocatePiece writes g's next entries again at the head, and returns how many. The group
// goes on using the old copies until the last piece, so a crash in between changes nothing.
func (g *Group) relocatePiece() (relocated int, err error) {
	l := g.log
	r := record{kind: relocatedRecord, state: g.state, prev: g.truncated}
	if g.relocating() && l.relocation.Last() > g.truncated {
		r.prev, r.resumes = l.relocation.Last(), true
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
		l.pending.relocatedBytes += int64(after - before)
	}
	g.Truncate(truncated) // The first pieces may be from before the latest truncation.
	return len(entries), nil
}

// piece returns as many entries from lo on as one record should relocate, with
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
	l.addParity(oldest, new(oldest.parity))
	l.freshBytes -= oldest.freshBytes
	l.copied = max(l.copied-int64(l.segments[1].start-oldest.start), 0)
	l.segments = slices.Delete(l.segments, 0, 1)
	l.pending.open()
}
