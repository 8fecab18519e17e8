package store

import (
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A port is what most of the store's parts have of it: the time, and a way to other nodes.
type port interface {
	clock() clock.Time
	send(to ranges.NodeID, m wire.Message)
}

// send keeps m in order with its range's other messages.
func (s *Store) send(to ranges.NodeID, m wire.Message) { s.shardOf(m.Range).node.Send(to, m) }

// flushOutbox hands over the messages that the shard has gathered.
func (sh *shard) flushOutbox() {
	defer sh.node.Sent()
	if len(sh.outbox) == 0 {
		return
	}
	for i := range sh.outbox {
		sh.store.env.Send(sh.outbox[i].peer, &sh.outbox[i].msg)
	}
	sh.store.messagesSent.Add(uint64(len(sh.outbox)))
	sh.outbox = emptied(sh.outbox)
}

func (s *Store) sendHeartbeat(to ranges.NodeID, heartbeat *wire.Heartbeat) {
	s.messagesSent.Add(1)
	s.env.Send(to, &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: heartbeat})
}

func (s *Store) sendConfirm(to ranges.NodeID, m wire.Confirm) {
	s.messagesSent.Add(1)
	s.env.Send(to, &wire.Message{Kind: wire.KindConfirm, Confirm: &m})
}
