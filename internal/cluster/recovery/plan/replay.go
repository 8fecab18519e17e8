package plan

import (
	"cmp"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Position names one entry of a range's log.
type Position struct {
	Index ranges.Index
	Term  ranges.Term
}

// A Log is the outline of one replica's Raft log.
type Log struct {
	Place
	Range   ranges.RangeID
	Replica ranges.ReplicaID

	// Base is the entry before the first. Ends has the last entry of each term that follows it.
	Base Position
	Ends []Position

	// SourceTerm is set if this is a copy of part of a log. It is the term of that log's last entry.
	SourceTerm ranges.Term

	Unreadable []ranges.Index // In order.

	// Committed are some entries that are known to have committed. The log need not have them, or any at all.
	Committed []Position
}

// Overruled reports whether one of a range's logs shows that an entry never committed. Terms only rise along those that did.
// After an old disk has voted, two histories may have committed, and neither overrules the other.
func Overruled(e Position, logs []Log) bool {
	return anyCommitted(logs, func(c Position) bool {
		return c.Index <= e.Index && c.Term > e.Term || c.Index >= e.Index && c.Term < e.Term
	}) && !HasCommitted(e, logs)
}

// HasCommitted reports whether one of a range's logs shows that an entry did.
func HasCommitted(e Position, logs []Log) bool {
	return anyCommitted(logs, func(c Position) bool { return c.Term == e.Term && c.Index >= e.Index })
}

func anyCommitted(logs []Log, f func(Position) bool) bool {
	for i := range logs {
		if slices.ContainsFunc(logs[i].Committed, f) {
			return true
		}
	}
	return false
}

func (l *Log) last() Position {
	if len(l.Ends) == 0 {
		return l.Base
	}
	return l.Ends[len(l.Ends)-1]
}

// termAt returns the term of an entry, or zero if l does not reach it.
func (l *Log) termAt(index ranges.Index) ranges.Term {
	if index == l.Base.Index {
		return l.Base.Term
	}
	if i := slices.IndexFunc(l.Ends, func(end Position) bool { return end.Index >= index }); i >= 0 && index > l.Base.Index {
		return l.Ends[i].Term
	}
	return 0
}

// compare puts first the log that is more up to date, as Raft's elections judge that.
func (l *Log) compare(other *Log) int {
	term := func(l *Log) ranges.Term { return max(l.last().Term, l.SourceTerm) }
	return cmp.Or(cmp.Compare(term(other), term(l)), cmp.Compare(other.last().Index, l.last().Index), l.Place.compare(other.Place))
}

// A Segment is consecutive entries of one term, to be read from one log.
type Segment struct {
	Place
	Term        ranges.Term
	First, Last ranges.Index
}

// Replay returns the entries to apply to a copy of the range that desc describes, which has applied
// through at, given that range's surviving logs.
//
// Each next entry comes from the most up-to-date log that holds the one before, which
// need not be the copy's own. Entries that are not known to have committed are included: the leader
// that acknowledged them may be lost, and no survivor may have heard. Those that are Overruled are not.
func Replay(desc *ranges.Descriptor, at Position, logs []Log) (segments []Segment) {
	logs = slices.SortedFunc(slices.Values(logs), func(a, b Log) int { return a.compare(&b) })
	if desc.ID == ranges.SystemRange {
		// Each recovery starts this range's log afresh, so the same index and term may name another entry.
		logs = slices.DeleteFunc(logs, func(l Log) bool { return l.Replica.SystemRecovery() != desc.Generation.Recovery() })
	}
	for {
		next := Position{Index: at.Index + 1}
		// Only a log with that very entry may stand in for one in which it is unreadable.
		source := slices.IndexFunc(logs, func(l Log) bool {
			if l.termAt(at.Index) != at.Term || l.termAt(next.Index) == 0 || Overruled(Position{next.Index, l.termAt(next.Index)}, logs) {
				return false
			}
			next.Term = cmp.Or(next.Term, l.termAt(next.Index))
			_, unreadable := slices.BinarySearch(l.Unreadable, next.Index)
			return l.termAt(next.Index) == next.Term && !unreadable
		})
		if source < 0 {
			return segments
		}
		if n, place := len(segments), logs[source].Place; n > 0 && segments[n-1].Place == place && segments[n-1].Term == next.Term {
			segments[n-1].Last++
		} else {
			segments = append(segments, Segment{Place: place, Term: next.Term, First: next.Index, Last: next.Index})
		}
		at = next
	}
}

// End returns the last entries of a user range's log, up to count of them.
func (l *Log) End(count ranges.Index) []Segment {
	from := l.last().Index - min(count, l.last().Index-l.Base.Index)
	return Replay(&ranges.Descriptor{ID: l.Range}, Position{from, l.termAt(from)}, []Log{*l})
}

// Readable returns all the entries of l that can be read.
func (l *Log) Readable() (segments []Segment) {
	first, lost := l.Base.Index+1, l.Unreadable
	for _, end := range l.Ends {
		for ; len(lost) > 0 && lost[0] <= end.Index; lost = lost[1:] {
			segments = append(segments, Segment{l.Place, end.Term, first, lost[0] - 1})
			first = lost[0] + 1
		}
		segments = append(segments, Segment{l.Place, end.Term, first, end.Index})
		first = end.Index + 1
	}
	return slices.DeleteFunc(segments, func(s Segment) bool { return s.First > s.Last })
}
