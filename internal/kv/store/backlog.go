package store

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A node that returns lacks entries of every range, and Raft limits only what each range has in
// flight. Sent all at once, they would hold up the loop, and with it the ranges that serve
// clients. So only a few reads of the log run at once for each peer, and none starts while
// the connection to that peer has much unsent.

const (
	backlogReadsAtOnce = 2
	maxBacklogUnsent   = 256 << 10 // About one message of entries.
	backlogRetry       = time.Millisecond
)

// A backlog is the reads of the log that one peer is waiting for.
type backlog struct {
	peer    ranges.NodeID
	waiting []backlogRead
	running int
}

// A backlogRead is one of them. Any goroutine may call done.
type backlogRead struct{ work, done func() }

func (s *Store) readBacklog(peer ranges.NodeID, read backlogRead) {
	s.assertExclusive()
	i := slices.IndexFunc(s.backlogs, func(b *backlog) bool { return b.peer == peer })
	if i < 0 {
		i, s.backlogs = len(s.backlogs), append(s.backlogs, &backlog{peer: peer})
	}
	s.backlogs[i].waiting = append(s.backlogs[i].waiting, read)
}

// tickBacklogs starts the queued reads for which there is room. The reads for a peer that has
// gone silent are not held back, since another follower may be waiting for the same entries.
func (s *Store) tickBacklogs(now clock.Time) (next clock.Time) {
	next = clock.Never
	for _, b := range s.backlogs {
		if s.env.Unsent(b.peer) > maxBacklogUnsent && s.node.Peers.Peer(b.peer).Live() {
			next = now.Add(backlogRetry)
			continue
		}
		for ; b.running < backlogReadsAtOnce && len(b.waiting) > 0; b.running++ {
			read := b.waiting[0]
			b.waiting[0], b.waiting = backlogRead{}, b.waiting[1:]
			s.disk.read(s.env, func() error { read.work(); return nil }, func() {
				s.Post(func() { b.running-- })
				read.done()
			})
		}
	}
	s.backlogs = slices.DeleteFunc(s.backlogs, func(b *backlog) bool { return b.running+len(b.waiting) == 0 })
	return next
}
