package move

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// A copy is a snapshot, and then the entries that follow it. The node's log drops those once it is full, whichever ranges
// have filled it. That ends a paced copy, and one that has to finish is then made without pacing. Nothing is left to try
// after that one, so its entries are kept beyond the log's limit.
//
// They are few: if the receiver's link can carry the range's writes at all, a snapshot that has the link
// takes less time than the range needs to write as much again. For a slower receiver they only grow, so all
// ranges together get no more of the disk than a repair may use. That leaves the node room for writes.

// has returns the entry from which f will go on.
func (c *copying) has(f *view.Follower) ranges.Index { return max(c.snapshotAt, f.Match) }

// Unneeded returns the last entry that the leader may drop when its node's log is full.
func (m *Mover) Unneeded() ranges.Index {
	through := m.State.Applied
	if m.Settings.DiskTight || mutant.On("full-log-ends-every-copy") {
		return through
	}
	for _, c := range m.copies {
		f := m.Follower(c.to)
		if !c.unpaced || f == nil || !f.Peer.Answers() {
			continue
		}
		if has := c.has(f); has >= m.Log.Truncated() && m.Log.BytesAfter(has) <= maxPinnedBytes+m.State.Size.Credible() {
			through = min(through, has)
		}
	}
	return through
}

// EndCopies keeps no more for the receivers of unpaced snapshots that have caught up since.
func (m *Mover) EndCopies() {
	if !m.TimesCopies() {
		return
	}
	m.timeFollowers(m.Now())
	for i, c := range m.copies {
		if c.catchesUp() && c.laps.prompt >= promptLaps {
			m.copies[i].attempt = attempt{}
		}
	}
}

// TimesCopies reports whether EndCopies has any to look at.
func (m *Mover) TimesCopies() bool { return slices.ContainsFunc(m.copies, copying.catchesUp) }

func (c copying) catchesUp() bool { return c.unpaced && c.arrived }

// leftBehind reports whether the log has dropped entries that f's copy needs.
func (m *Mover) leftBehind(f *view.Follower) bool {
	has := m.copyTo(f).has(f)
	return has != 0 && has < m.Log.Truncated()
}
