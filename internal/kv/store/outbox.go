package store

import (
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A port is what most of the store's parts have of it: the turn's time, and a way to other nodes.
type port interface {
	clock() clock.Time
	send(to ranges.NodeID, m wire.Message)
}

// send keeps m in order with its range's other messages.
func (s *Store) send(to ranges.NodeID, m wire.Message) { s.shardOf(m.Range).node.Send(to, m) }

// flushOutbox hands over the messages that the shards have gathered in this turn.
func (s *Store) flushOutbox() {
	for _, sh := range s.shards {
		for i := range sh.outbox {
			s.env.Send(sh.outbox[i].peer, &sh.outbox[i].msg)
		}
		s.messagesSent += uint64(len(sh.outbox))
		sh.outbox = emptied(sh.outbox)
		sh.node.Sent()
	}
}

func (s *Store) sendHeartbeat(to ranges.NodeID, heartbeat *wire.Heartbeat) {
	if s.node.Settings.ClusterVersion < version.LinkCounts {
		heartbeat.Taken = 0
	}
	if s.node.Settings.ClusterVersion < version.VouchedReads {
		heartbeat.Heard, heartbeat.Machine = 0, 0
	}
	s.messagesSent++
	s.env.Send(to, &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: heartbeat})
}
