package program

import (
	"cmp"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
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
type anchors struct {
	id uint64 // Random. A clock.Machine would not do, since clones share that.

	mu            sync.Mutex
	recent, older map[wire.Anchor]clock.Time
}

// carry returns the time to live and the anchor of a key that is renamed, if it had these by now.
// That time is negative if it is up.
func (as *anchors) carry(ttl time.Duration, a wire.Anchor, now clock.Time) (time.Duration, wire.Anchor) {
	gain := ttl - clock.Passed(ttl) // Of a clock that runs fast.
	due := now.Add(ttl + gain + rounding)
	switch r := codec.NewReader([]byte(a)); {
	case a == "":
		a = wire.Anchor(codec.AppendFixed(codec.AppendFixed(nil, as.id), uint64(due)))
	case r.Fixed() == as.id:
		due = clock.Time(r.Fixed())
	default:
		due = as.note(a, due)
	}
	if due <= now {
		return -1, ""
	}
	return min(ttl, due.Sub(now)), a
}

// note returns the earliest time that it has been given for a.
func (as *anchors) note(a wire.Anchor, due clock.Time) clock.Time {
	as.mu.Lock()
	defer as.mu.Unlock()
	due = min(due, cmp.Or(as.recent[a], as.older[a], due))
	if as.recent == nil || len(as.recent) >= keptAnchors {
		as.older, as.recent = as.recent, map[wire.Anchor]clock.Time{}
	}
	as.recent[a] = due
	return due
}

// Rename moves the value and the deadline of a key, which must exist, to another.
func (k *Keys) Rename(from, to []byte) error {
	if _, err := k.Take(wire.Step{Op: wire.Get, Key: from, Options: wire.Options{Flags: wire.ReturnTTL}}); err != nil {
		return err
	}
	old := *k.used[string(from)]
	if !old.newTTL && old.TTL != 0 && k.runner.node.ClusterVersion() >= version.Anchors { // A new one has yet to begin.
		seen := k.view[string(from)].anchor
		if seen != "" { // A new time to live may happen to give the same deadline.
			k.conditions = append(k.conditions, wire.Condition{Test: wire.HasAnchor, Key: from, Value: []byte(seen)})
		}
		old.renamed.TTL, old.renamed.Anchor = k.runner.anchors.carry(old.TTL, seen, k.runner.node.Agreed(clock.Now()))
	}
	for _, step := range []wire.Step{{Op: wire.DeleteIfPresent, Key: from}, {Op: wire.Put, Key: to, Value: old.Value, Options: wire.Options{TTL: old.TTL}}} {
		if _, err := k.Take(step); err != nil {
			return err
		}
	}
	k.used[string(to)].renamed = old.renamed
	return nil
}

// A renaming is what a key is to be committed with, in place of the time to live that its run sees. No key expires during a run.
type renaming struct {
	TTL    time.Duration // Zero unless there is such a change.
	Anchor wire.Anchor
}
