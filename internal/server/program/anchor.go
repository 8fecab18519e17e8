package program

import (
	"cmp"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

const (
	// rounding is by how much a time to live that has been read may fall short.
	rounding = 2 * time.Millisecond

	// A node remembers at least so many of the others' anchors, and at most twice that.
	keptAnchors = 14_000
)

// anchors keep renames from adding to a key's time. They are safe for concurrent use.
//
// Ranges' clocks are unrelated. So a rename reads the time that is left, and the new key counts that from a later moment.
// When a node first renames a key, it notes by when the time is surely up on the clock of Node.Agreed. Its later renames go by that, and so take back
// all that the key has gained since. It knows the key by its wire.Anchor, which is the first such note: a node's id, and that time.
//
// That node needs no memory, but may never see the key again. So if others keep finding that they have forgotten
// the key, one of them puts in its own note. Each such node is given twice as long to see the key again as the last.
type anchors struct {
	id uint64 // Random. A clock.Machine would not do, since clones share that.

	mu            sync.Mutex
	recent, older map[note]clock.Time
	forgets       bool // It has dropped some.
}

// A note says by when a key's time is up on the clock of one node.
type note struct {
	id  uint64
	due clock.Time
}

// An anchor is what a wire.Anchor holds. Its note is replaced once misses reaches 1<<level.
type anchor struct {
	note
	level, misses uint64 // The latter counts renames by nodes that may have forgotten the key, since the note's node saw it.
}

// An anchor's first word has the id in its low 48 bits, then the level in 4, and the misses in 12.
const idMask, topLevel = 1<<48 - 1, 12

func (a anchor) encode() wire.Anchor {
	return wire.Anchor(codec.AppendFixed(codec.AppendFixed(nil, a.id|a.level<<48|a.misses<<52), uint64(a.due)))
}

func decodeAnchor(a wire.Anchor) anchor {
	r := codec.NewReader([]byte(a))
	first := r.Fixed()
	return anchor{note{first & idMask, clock.Time(r.Fixed())}, first >> 48 & 15, first >> 52}
}

// carry returns the time to live and the anchor of a key that is renamed, if it had these by now.
// That time is negative if it is up. margin is Node.Margin.
func (as *anchors) carry(ttl time.Duration, a wire.Anchor, now clock.Time, margin time.Duration) (time.Duration, wire.Anchor) {
	gain := ttl - clock.Passed(ttl) + min(clock.MostGained(ttl), margin) // Of a clock that runs fast.
	due := now.Add(ttl + gain + rounding)
	next := anchor{note: note{as.id & idMask, due}}
	switch seen := decodeAnchor(a); {
	case a == "", a.Date() != 0:
	case seen.id == next.id:
		next, due = anchor{note: seen.note, level: seen.level}, seen.due
	default:
		var forgotten bool
		due, forgotten = as.recall(seen.note, due)
		if forgotten {
			seen.misses++
		}
		next.level = min(seen.level+1, topLevel)
		if seen.misses < 1<<seen.level {
			next = seen
		}
	}
	if due <= now {
		return -1, ""
	}
	return min(ttl, due.Sub(now)), next.encode()
}

// recall returns the earliest time that it has been given for n, and whether it may have forgotten an earlier one.
func (as *anchors) recall(n note, due clock.Time) (_ clock.Time, forgotten bool) {
	as.mu.Lock()
	defer as.mu.Unlock()
	known := cmp.Or(as.recent[n], as.older[n])
	due, forgotten = min(due, cmp.Or(known, due)), known == 0 && as.forgets
	if as.recent == nil || len(as.recent) >= keptAnchors {
		as.forgets, as.older, as.recent = as.older != nil, as.recent, map[note]clock.Time{}
	}
	as.recent[n] = due
	return due, forgotten
}

// Rename moves the value and the deadline of a key, which must exist, to another.
func (k *Keys) Rename(from, to []byte) error {
	if _, err := k.Take(wire.Step{Op: wire.Get, Key: from, Options: wire.Options{Flags: wire.ReturnTTL}}); err != nil {
		return err
	}
	old := *k.used[string(from)]
	if !old.newTTL && old.TTL != 0 { // A new one has yet to begin.
		seen := k.view[string(from)].anchor
		if seen != "" { // A new time to live may happen to give the same deadline.
			k.conditions = append(k.conditions, wire.Condition{Test: wire.HasAnchor, Key: from, Value: []byte(seen)})
		}
		old.renamed = k.runner.rename(old.TTL, statemachine.MarginOf(k.view[string(from)].deadline), seen)
	}
	for _, step := range []wire.Step{{Op: wire.DeleteIfPresent, Key: from}, {Op: wire.Put, Key: to, Value: old.Value, Options: wire.Options{TTL: old.TTL}}} {
		if _, err := k.Take(step); err != nil {
			return err
		}
	}
	k.used[string(to)].renamed, k.used[string(to)].Date = old.renamed, old.Date
	return nil
}

// rename returns the renaming of a key that has ttl left as clients are told it, and a margin besides. Its range's
// clock may have used that up, so the key keeps it, unless the anchor shows that its time is up sooner.
func (r *Runner) rename(ttl, margin time.Duration, a wire.Anchor) renaming {
	now := clock.Now()
	left, a := r.anchors.carry(ttl+margin, a, r.node.Agreed(now), r.node.Margin(now))
	if left < 0 {
		return renaming{TTL: left}
	}
	return renaming{statemachine.WithMargin(min(ttl, left, wire.MaxTTL-2*margin), max(left-ttl, 0)), a}
}

// A renaming is what a key is to be committed with, in place of the time to live that its run sees. No key expires during a run.
type renaming struct {
	TTL    time.Duration // Zero unless there is such a change.
	Anchor wire.Anchor
}
