package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// A backlog is the entries that followers lack and that only the disk still has. They lie scattered
// through the log, at one read each, and a node that returns lacks some of every range. Raft reads
// entries synchronously, which would block the event loop. So toSend tells Raft that they are compacted,
// reads them on another goroutine, and then has Raft ask again.
type backlog struct {
	reading []ranges.Index  // Where each read that is under way begins.
	entries []*raftpb.Entry // Set only while Raft is asking again.
}

// toSend returns what it can of fetch, which is for a follower, without waiting.
func (s *raftStorage) toSend(fetch *raftlog.Fetch) ([]*raftpb.Entry, error) {
	r := (*Replica)(s)
	if r.lead == nil {
		return nil, raft.ErrCompacted // Raft has won since the last Ready.
	}
	l, b := r.lead, &r.lead.backlog
	if len(b.entries) > 0 && ranges.Index(b.entries[0].GetIndex()) == fetch.First {
		return slices.Clip(b.entries), nil
	}
	if len(b.reading) > len(l.Followers) || slices.Contains(b.reading, fetch.First) {
		return nil, raft.ErrCompacted // The follower's next Raft heartbeat brings us back.
	}
	b.reading, l.ReadsBacklog = append(b.reading, fetch.First), true
	r.env.ReadBacklog(l.asker(fetch.First), fetch.Do, func() {
		b.reading = slices.DeleteFunc(b.reading, func(i ranges.Index) bool { return i == fetch.First })
		l.ReadsBacklog = len(b.reading) > 0
		entries, err := r.Log.FinishFetch(fetch)
		if err != nil && !errors.Is(err, raftlog.ErrLostEntry) {
			panic(fmt.Errorf("%w: %w", ErrUnreadable, err))
		}
		r.handleReady() // Raft may have stepped down since the last Advance.
		if r.lead != l || err != nil {
			return // DropLost deals with a lost entry.
		}
		b.entries = entries
		r.raft.ResendFrom(fetch.First, r.Term)
		r.handleReady()
		r.Wake()
		b.entries = nil
	})
	return nil, raft.ErrCompacted
}

// readPayloads replaces the outlines with which the entries to apply begin. This range waits for the disk, and the node does not.
func (s *raftStorage) readPayloads() {
	r, a := (*Replica)(s), &s.applying
	first := r.State.Applied + 1
	end := first + ranges.Index(len(a.entries))
	fetch := r.Log.Fetch(first, end, 2*view.MaxEntryBytes)
	if fetch == nil { // They have just been relocated, and so are in memory.
		s.takePayloads(r.Log.Entries(first, end, 2*view.MaxEntryBytes))
		return
	}
	a.fetching = true
	r.env.Read(func() error { fetch.Do(); return nil }, func() {
		a.fetching = false
		s.takePayloads(r.Log.FinishFetch(fetch))
	})
}

func (s *raftStorage) takePayloads(entries []*raftpb.Entry, err error) {
	if err != nil && s.life < spent {
		panic(fmt.Errorf("%w: %w", ErrUnreadable, err))
	}
	s.applying.readThrough = s.State.Applied + ranges.Index(copy(s.applying.entries, entries))
	(*Replica)(s).Wake()
}

// recall calls f, which takes an entry that cannot be read for a reason to do less. If only the disk has one
// that f wants, it is read for that peer's sake, and f is called again. To f that must be like a message that comes twice.
func (s *raftStorage) recall(peer ranges.NodeID, c *raftlog.Recall, f func()) {
	fetch := c.Try(s.Log, f)
	if fetch == nil {
		return
	}
	s.env.ReadBacklog(peer, fetch.Do, func() {
		r := (*Replica)(s)
		r.handleReady()                                       // Raft may have stepped down since the last Advance.
		if c.Finish(s.Log, fetch) == nil && s.life == alive { // The log has noted any damage.
			s.recall(peer, c, f)
		}
		r.Wake()
	})
}

// asker returns the node for which Raft most likely wants the entries from first on. Raft
// does not say, and a wrong guess only has the read wait in another node's queue.
func (l *leadership) asker(first ranges.Index) (node ranges.NodeID) {
	var nearest ranges.Index
	for _, f := range l.Followers {
		if f.Peer.Live() && nearest <= f.Match && f.Match < first {
			node, nearest = f.Peer.Node, f.Match
		}
	}
	return node
}

// DropLost gets rid of the entries through the last one that the log has lost, and
// reports whether that waits for a flush of storage. A follower that lacks them then
// gets a snapshot.
//
// If the replica has yet to read that entry in order to apply it, DropLost panics with
// ErrUnreadable. It cannot wait for the entry to commit: as a leader, it could keep its
// followers from committing anything. After a restart it waits for a snapshot instead.
func (r *Replica) DropLost() (wantsFlush bool) {
	lost, a := r.Log.Lost(), &r.applying
	if r.life == alive && lost > r.State.Applied && !a.hasRead(int(lost-r.State.Applied)-1) {
		panic(fmt.Errorf("%w: %v has not applied entry %d: %w", ErrUnreadable, r, lost, raftlog.ErrLostEntry))
	}
	if lost > a.durability.through(r.env.Engine.Durable()) {
		return lost <= r.State.Applied
	}
	r.Log.Truncate(lost)
	r.Wake()
	return false
}
