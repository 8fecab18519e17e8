package replica

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/liveness"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/wire"
)

// A lease is all that a read needs, frozen so that any goroutine can use it.
//
// It has no end of its own. It holds at a given moment if a majority of the current
// voter sets is then bound to this leader, so it never rests on the promises of
// replicas that a move has since replaced.
type lease struct {
	desc    *ranges.Descriptor
	span    ranges.Span // Less than desc's while a split is in the log.
	space   storage.Space
	self    ranges.ReplicaID
	backers []backer
}

// A backer is a follower, and the epoch in which it last promised.
type backer struct {
	id    ranges.ReplicaID
	node  *liveness.Peer
	epoch wire.Epoch
}

func (l *lease) majority(bound func(backer) bool) bool {
	return l.desc.Quorum(func(r ranges.Replica) bool {
		for _, b := range l.backers {
			if b.id == r.ID {
				return bound(b)
			}
		}
		return r.ID == l.self
	})
}

// publishLease must follow every change to what a lease is made from.
func (r *Replica) publishLease() {
	l := r.lead
	if !l.serving || l.handover.phase == sent {
		r.lease.Store(nil)
		return
	}
	next := &lease{desc: r.state.Desc, span: r.state.Desc.Span, space: r.state.Home.Space, self: r.id}
	if l.split != nil && l.split.index != 0 {
		// Followers may apply the split before we do, and take writes to the rest.
		next.span.End = l.split.keys[0]
	}
	next.backers = make([]backer, len(l.followers))
	for i, f := range l.followers {
		next.backers[i] = backer{id: f.id, node: f.node, epoch: f.epoch}
	}
	r.lease.Store(next)
}

// TryRead serves a Get or a Scan if the lease allows. Any goroutine may call it.
func (r *Replica) TryRead(req *wire.Request, buf []byte) (wire.Response, bool, error) {
	l := r.lease.Load()
	if l == nil || r.node.QuorumReads || !l.span.Contains(req.Key) {
		return wire.Response{}, false, nil
	}
	// Any moment after the request arrived will do: at that moment no other
	// replica led, and the data read afterwards is no older.
	now := r.node.Clock()
	if !l.majority(func(b backer) bool { return b.node.Backs(b.epoch, now) }) {
		return wire.Response{}, false, nil
	}
	return r.read(l, req, buf)
}

// read fetches from storage, and then checks that the data was still ours.
func (r *Replica) read(l *lease, req *wire.Request, buf []byte) (resp wire.Response, ok bool, err error) {
	if req.Op == wire.Scan {
		resp, err = scanPage(r.node.Engine, l, req)
	} else {
		var found bool
		if resp.Value, found, err = r.node.Engine.Get(l.space, req.Key, buf); !found {
			resp = wire.Response{Code: wire.No}
		}
	}
	if err != nil || r.lease.Load() != l {
		return wire.Response{}, false, err
	}
	r.countRead(req.Key)
	return resp, true, nil
}

func scanPage(engine storage.Engine, l *lease, req *wire.Request) (resp wire.Response, err error) {
	span := ranges.Span{Start: string(req.Key), End: string(req.End)}
	if l.span.End != "" && (span.End == "" || l.span.End < span.End) {
		span.End, resp.Resume = l.span.End, []byte(l.span.End)
	}
	if span.End != "" && span.End <= span.Start {
		return resp, nil
	}
	size := 0
	err = engine.Scan(l.space, span, func(key, value []byte) bool {
		if size >= wire.ScanPageBytes || (req.Limit > 0 && len(resp.Pairs) == int(req.Limit)) {
			resp.Resume = bytes.Clone(key)
			return false
		}
		pair := slices.Concat(key, value)
		resp.Pairs = append(resp.Pairs, wire.Pair{Key: pair[:len(key):len(key)], Value: pair[len(key):]})
		size += len(pair) + 8
		return true
	})
	return resp, err
}

// serveReads takes the reads that TryRead could not. Each goes ahead under the
// lease, or once a majority has answered a beat that left after it arrived.
func (r *Replica) serveReads() {
	l, q := r.lease.Load(), &r.reads
	if l == nil || len(q.calls) == 0 {
		return
	}
	now := r.node.Clock()
	leased := !r.node.QuorumReads && l.majority(func(b backer) bool { return b.node.Backs(b.epoch, now) })
	var cleared []call
	n := 0
	for ; n < len(q.calls); n++ {
		c := q.calls[n]
		if c.recalled == nil && !r.state.Desc.Span.Contains(c.req.Key) {
			r.refuse(c, wire.Moved)
			continue
		}
		if c.recalled == nil && !l.span.Contains(c.req.Key) {
			break
		}
		if !leased && !l.majority(func(b backer) bool { return b.node.Confirms(b.epoch, c.round) }) {
			r.confirm(l, c)
			break
		}
		if c.recalled != nil {
			r.answer(c, *c.recalled)
		} else {
			cleared = append(cleared, c)
		}
	}
	q.calls = dropFront(q.calls, n)
	if len(cleared) > 0 {
		r.readAll(l, cleared)
	}
}

// confirm asks the backers for the beat that c is waiting for.
func (r *Replica) confirm(l *lease, c call) {
	for _, b := range l.backers {
		r.node.Peers.Ask(b.node, c.round)
	}
	if r.lead.awaitedBeat != r.node.Peers.Heard() {
		r.lead.awaitedBeat = r.node.Peers.Heard()
		r.node.AwaitBeat(r)
	}
}

// readAll serves calls that l has cleared, a few megabytes at a time: thousands may
// have waited together, each for a large value.
func (r *Replica) readAll(l *lease, calls []call) {
	const mostBytes = 4 << 20
	responses, held := make([]wire.Response, 0, len(calls)), 0
	r.node.Read(func() error {
		for i := 0; i < len(calls) && held < mostBytes; i++ {
			resp, ok, err := r.read(l, calls[i].req, nil)
			if !ok {
				return err
			}
			responses, held = append(responses, resp), held+len(resp.Value)
			for _, pair := range resp.Pairs {
				held += len(pair.Key) + len(pair.Value)
			}
		}
		return nil
	}, func() {
		for i, resp := range responses {
			r.answer(calls[i], resp)
		}
		switch rest := calls[len(responses):]; {
		case len(rest) == 0:
		case held >= mostBytes:
			r.readAll(l, rest)
		default: // The lease changed under the rest, which is no reason to refuse them.
			r.reads.calls = slices.Concat(rest, r.reads.calls)
			if r.schedule(); r.life != alive {
				r.refuseCalls(wire.WrongRange)
			}
		}
	})
}
