package store

import (
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// A port is what most of the store's parts have of it: the time, and a way to other nodes.
type port interface {
	clock() clock.Time
	send(to ranges.NodeID, m wire.Message)
}

// A desk is where replicas work, and leave their messages. In its turn a shard uses that of the loop, which
// serves many shards and so stays in the processor's cache. At other times it uses its own.
type desk struct {
	replica.Scratch
	outbox []envelope
}

// flush hands over the messages that have gathered.
func (d *desk) flush(s *Store) {
	defer d.Reuse()
	if len(d.outbox) == 0 {
		return
	}
	for i := range d.outbox {
		s.env.Send(d.outbox[i].peer, &d.outbox[i].msg)
	}
	s.messagesSent.Add(uint64(len(d.outbox)))
	d.outbox = emptied(d.outbox)
}

// send keeps m in order with its range's other messages.
func (s *Store) send(to ranges.NodeID, m wire.Message) { s.shardOf(m.Range).node.Send(to, m) }

func (s *Store) sendHeartbeat(to ranges.NodeID, heartbeat *wire.Heartbeat) {
	s.messagesSent.Add(1)
	s.env.Send(to, &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: heartbeat})
}

func (s *Store) sendConfirm(to ranges.NodeID, m wire.Confirm) {
	s.messagesSent.Add(1)
	s.env.Send(to, &wire.Message{Kind: wire.KindConfirm, Confirm: &m})
}
