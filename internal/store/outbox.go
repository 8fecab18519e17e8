package store

import (
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// An outbox gathers the shards' messages by peer, at the end of a turn.
type outbox struct {
	batches map[ranges.NodeID][]wire.Message
	order   []ranges.NodeID
	sent    uint64
}

// send keeps m in order with its range's other messages.
func (s *Store) send(to ranges.NodeID, m wire.Message) { s.shardOf(m.Range).node.Send(to, m) }

func (s *Store) flushOutbox() {
	o := &s.outbox
	for _, sh := range s.shards {
		for i := range sh.sent {
			o.add(&sh.sent[i])
		}
		sh.sent = emptied(sh.sent)
	}
	for _, to := range o.order {
		o.sent += uint64(len(o.batches[to]))
		s.env.Send(to, o.batches[to])
		o.batches[to] = nil
	}
	o.order = o.order[:0]
}

func (o *outbox) add(l *letter) {
	batch := o.batches[l.peer]
	if batch == nil {
		o.order = append(o.order, l.peer)
	}
	o.batches[l.peer] = append(batch, l.msg)
}

func (s *Store) sendBeat(to ranges.NodeID, beat *wire.Beat) {
	s.outbox.sent++
	s.env.Send(to, []wire.Message{{Kind: wire.KindBeat, Beat: beat}})
}
