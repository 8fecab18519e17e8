package store

import (
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// An outbox gathers one turn's messages by peer.
type outbox struct {
	batches map[ranges.NodeID][]wire.Message
	order   []ranges.NodeID
	sent    uint64
}

func (s *Store) send(to ranges.NodeID, m wire.Message) {
	o := &s.outbox
	if o.batches == nil {
		o.batches = map[ranges.NodeID][]wire.Message{}
	}
	batch := o.batches[to]
	if batch == nil {
		o.order = append(o.order, to)
	}
	o.batches[to] = append(batch, m)
}

func (s *Store) flushOutbox() {
	o := &s.outbox
	for _, to := range o.order {
		o.sent += uint64(len(o.batches[to]))
		s.env.Send(to, o.batches[to])
		o.batches[to] = nil
	}
	o.order = o.order[:0]
}

func (s *Store) sendBeat(to ranges.NodeID, beat *wire.Beat) {
	s.outbox.sent++
	s.env.Send(to, []wire.Message{{Kind: wire.KindBeat, Beat: beat}})
}
