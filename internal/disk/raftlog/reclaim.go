package raftlog

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/prefetch"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// One call of Reclaim visits at most reclaimBudget groups. Relocating an entry counts as a visit.
	reclaimBudget = 256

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
	// Gather, unless it is nil, must be done and passed to FinishGather. Reclaim does nothing until then.
	Gather *Gather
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
	if l.gather != nil && !l.gather.finished {
		return Reclaimed{}
	}
	if l.gather != nil && l.gather.newLoss {
		l.gather.newLoss = false
		return Reclaimed{More: true} // The replica must learn of the loss before a placeholder is written.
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
		l.lookAhead(oldest.writers)
		g := l.groups[oldest.writers[0]]
		held, flushHelps := l.truncateOldest(g, allow)
		if !held {
			oldest.writers, l.relocation = oldest.writers[1:], nil
			continue
		}
		if !g.relocating() && !l.worthRelocating(g, flushHelps) {
			l.dropGathered()
			return Reclaimed{Blocked: true, FlushNow: flushHelps && (l.Healing() || l.liveBytes() > l.limitBytes()/2)}
		}
		if g.missing() != nil {
			return Reclaimed{Gather: l.newGather(allow)}
		}
		if !g.relocating() {
			l.chargeRelocation(g.relocationBytes())
		}
		budget -= g.relocatePiece()
	}
	l.dropGathered()
	return Reclaimed{}
}

// Foresee has Reclaim tell f of the groups that it will soon pass to its Truncator, for prefetching. f must not keep the slice.
func (l *Log) Foresee(f func([]*Group)) { l.foresee = f }

// lookAhead prefetches the next groups that Reclaim will visit, once in so many visits. Nearly all write to every segment.
func (l *Log) lookAhead(writers []uint32) {
	if len(writers)%len(l.foreseen) != 0 {
		return
	}
	for i := range l.foreseen {
		l.foreseen[i] = l.groups[writers[i]]
		prefetch.Of(l.foreseen[i])
	}
	for _, g := range l.foreseen {
		prefetch.Slice(g.slots[:min(len(g.slots), 4)])
	}
	if l.foresee != nil {
		l.foresee(l.foreseen[:])
	}
}

// LimitBytes returns the size beyond which the log keeps nothing for the sake of other replicas.
func (l *Log) LimitBytes() int64 { return l.limitBytes() }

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
	bound := 1 // Most groups have few entries there, and each far slot is a miss of the processor's cache.
	for bound < len(g.slots) && g.slots[bound-1].at < end {
		bound *= 2
	}
	if n := sort.Search(min(bound, len(g.slots)), func(i int) bool { return g.slots[i].at >= end }); n > 0 {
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

// worthRelocating reports whether g is to be relocated rather than waited for.
func (l *Log) worthRelocating(g *Group, flushHelps bool) bool {
	oldest := l.segments[0]
	bytes := g.relocationBytes()
	// A lost entry is better truncated than relocated.
	cheap := bytes == 0 || (oldest.relocatedBytes+bytes <= l.maxSegmentBytes()/relocatedShare && !(flushHelps && g.Lost() != 0))
	// A group that alone is past the limit would be relocated again and again, with next to nothing to free.
	tooLong := l.liveBytes() > l.limitBytes() && l.freshBytes >= bytes/2
	lastResort := !flushHelps && (l.Healing() || l.makesRoom(bytes) || tooLong)
	return cheap || lastResort
}

// makesRoom reports whether a scarce log gains by a relocation of that size.
func (l *Log) makesRoom(bytes int64) bool {
	return l.scarce && l.copied+bytes <= l.copyRoom && l.segments[0].relocatedBytes+bytes <= l.freshBytes/scarceGain
}

// chargeRelocation counts one that begins against the oldest segment.
func (l *Log) chargeRelocation(bytes int64) {
	if l.makesRoom(bytes) {
		l.copied += bytes
	}
	l.segments[0].relocatedBytes += bytes
}

// relocating reports whether some pieces of g have been written, and the last has not.
func (g *Group) relocating() bool { return g.log.relocation != nil && g.log.relocation.id == g.id }

// relocatePiece writes g's next entries again at the head, and returns how many. The group
// goes on using the old copies until the last piece, so a crash in between changes nothing.
func (g *Group) relocatePiece() (relocated int) {
	l := g.log
	lo, hi := g.nextPiece()
	r := record{kind: relocatedRecord, state: g.state, prev: lo - 1, resumes: lo-1 > g.truncated}
	r.prevTerm, _ = g.Term(r.prev)
	if hi <= g.Last() {
		r.kind = pieceRecord
	}
	entries := make([]*raftpb.Entry, 0, hi-lo)
	for i := lo; i < hi; i++ {
		entries = append(entries, g.toRelocate(i))
	}
	g.gathered = nil
	truncated, before := g.truncated, l.pending.end()
	if after := g.write(r, entries); len(entries) > 0 {
		l.pending.relocatedBytes += int64(after - before)
	}
	g.Truncate(truncated) // The first pieces may be from before the latest truncation.
	return len(entries)
}

// nextPiece returns the entries [lo, hi) that the next record of g's relocation should have.
func (g *Group) nextPiece() (lo, hi ranges.Index) {
	lo = g.truncated + 1
	if g.relocating() {
		lo = max(lo, g.log.relocation.Last()+1)
	}
	if lo > g.Last() {
		return lo, lo
	}
	return lo, g.fit(lo, min(lo+maxPieceEntries, g.Last()+1), uint64(g.log.pieceBytes()))
}

// toRelocate returns entry i from memory, or a placeholder if it is known to be lost. It must not be missing.
func (g *Group) toRelocate(i ranges.Index) *raftpb.Entry {
	switch {
	case g.nextLost(i) == i:
		return &raftpb.Entry{Index: new(uint64(i)), Term: new(uint64(g.slot(i).term)), Type: new(lostKind)}
	case i > g.uncached():
		return g.cached[i-g.uncached()-1]
	case g.onDisk(i):
		return g.gatheredEntry(i)
	}
	return g.log.unsyncedEntry(i, g.slot(i).at)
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
