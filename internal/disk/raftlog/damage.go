package raftlog

import (
	"errors"
	"slices"
	"syscall"

	"github.com/drover-kv/drover/internal/base/ranges"
)

var errBadChecksum = errors.New("bad checksum")

// isDamage reports whether a read that kept failing with err has met bad bytes or a
// bad block. Any other failure says nothing about the file.
func isDamage(err error) bool { return errors.Is(err, errBadChecksum) || errors.Is(err, syscall.EIO) }

// damage is what a Log has found wrong with its files.
type damage struct {
	files     int64    // How often a file was found damaged.
	soundFrom Position // Segments that start before this are damaged, or come before one that is.
	groups    []*Group // Includes every group with a lost entry, once.
}

// DamagedFiles returns how many damaged files the Log has found since it was opened.
func (l *Log) DamagedFiles() int64 { return l.damage.files }

// Healing reports whether Reclaim has yet to drop a damaged segment.
func (l *Log) Healing() bool { return l.segments[0].start < l.damage.soundFrom }

// DamageOnDisk reports whether Open would still meet damage that has been found: the mark that
// leaves it out has yet to be synced.
func (l *Log) DamageOnDisk() bool {
	discarded := func(f file) bool { return f.discard }
	return l.Healing() || slices.ContainsFunc(l.released, discarded) || (l.writing != nil && slices.ContainsFunc(l.writing.released, discarded))
}

// WithLostEntries returns the groups whose Lost is not zero. The slice is valid until
// the next read of any group.
func (l *Log) WithLostEntries() []*Group {
	l.damage.groups = slices.DeleteFunc(l.damage.groups, func(g *Group) bool { return g.Lost() == 0 })
	return l.damage.groups
}

// markDamaged has Reclaim drop s, regardless of the retention. Even if only a payload is known to
// be bad, a record's fields may be too, and that would make the next Open fail.
func (l *Log) markDamaged(s *segment) {
	if !s.damaged {
		s.damaged = true
		l.damage.files++
		l.damage.soundFrom = max(l.damage.soundFrom, s.start+1)
	}
}

// Lost returns the highest index after Truncated whose payload is known to be
// unreadable, or 0. The entry keeps its place and its term, since the replica may have
// acknowledged it, until it is truncated or replaced.
func (g *Group) Lost() ranges.Index {
	if len(g.lost) == 0 {
		return 0
	}
	return g.lost[len(g.lost)-1]
}

// AllLost returns, in order, every index of which Lost is the highest.
func (g *Group) AllLost() []ranges.Index { return slices.Clone(g.lost) }

// lose notes that entry i cannot be read.
func (g *Group) lose(i ranges.Index) {
	n, known := slices.BinarySearch(g.lost, i)
	if known {
		return
	}
	g.lost = slices.Insert(g.lost, n, i)
	l := g.log
	l.mu.Lock()
	defer l.mu.Unlock()
	l.markDamaged(l.locate(g.slot(i).at))
	if !slices.Contains(l.damage.groups, g) {
		l.damage.groups = append(l.damage.groups, g)
	}
}

// lostThrough returns how many entries at or before i are lost.
func (g *Group) lostThrough(i ranges.Index) int {
	n, _ := slices.BinarySearch(g.lost, i+1)
	return n
}

// nextLost returns the first lost entry at or after i, or Last+1.
func (g *Group) nextLost(i ranges.Index) ranges.Index {
	if n := g.lostThrough(i - 1); n < len(g.lost) {
		return g.lost[n]
	}
	return g.Last() + 1
}
