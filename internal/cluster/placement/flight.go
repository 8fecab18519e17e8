package placement

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// An operation that has not shown by then is given up. Should it show after
	// all, it is adopted like anyone else's move.
	moveExpiry     = 10 * time.Second
	transferExpiry = 3 * time.Second

	cancelInterval = 2 * time.Second

	// After a failure a range waits firstRetry, doubling up to 32 times that.
	firstRetry = 250 * time.Millisecond

	// Balancing leaves a range alone this long after an operator moved it or
	// its move was abandoned, so as not to undo at once what someone asked for.
	operatorRest = 30 * time.Second
)

// A flight is an operation that was given, or a move that a descriptor shows.
type flight struct {
	hop
	kind       OperationKind // Move or TransferLeader.
	priority   ranges.Priority
	target     ranges.ReplicaID // The ID that the move's new replica has, or will get.
	since      clock.Time
	nextCancel clock.Time
}

// accountFlight is the part of account that fills the windows. A move weighs on
// the leader, which sends the snapshot, and on the node that deletes its copy.
func (p *Planner) accountFlight(s *shard, sign int64) {
	f, count := s.flight, int(sign)
	if f.kind == TransferLeader {
		f.from.transfers += count
		f.to.transfers += count
		p.transfers += count
		return
	}
	p.running += count
	f.to.incoming += count
	f.to.receiving += sign * intake(s.cost())
	if f.from != nil {
		f.from.outgoing += count
		f.from.sending += sign * s.cost()
	}
	if s.leader != nil && s.leader != f.from {
		s.leader.sending += sign * s.cost()
	}
}

// room reports whether the windows allow h to begin.
func (s *shard) room(h hop, priority ranges.Priority) bool {
	return fits(h.to.receiving, intake(s.cost()), widen(receiveWindowBytes, priority)) && s.canSend(h.from, priority)
}

func (s *shard) canSend(from *node, priority ranges.Priority) bool {
	window := widen(sendWindowBytes, priority)
	if from != nil && priority != ranges.Repair && !fits(from.sending, s.cost(), window) {
		return false
	}
	return fits(s.leader.sending, s.cost(), window)
}

// widen keeps part of each window for repair, which must not wait behind moves
// that crawl.
func widen(window int64, priority ranges.Priority) int64 {
	if priority == ranges.Repair {
		return window + window/3
	}
	return window
}

// scheduleMove schedules the first hop and promises the others.
func (p *Planner) scheduleMove(s *shard, priority ranges.Priority, reason string, first hop, onward ...hop) {
	o := Operation{
		Kind: Move, Range: s.Desc.ID, Via: s.Leader, Generation: s.Desc.Generation,
		To: first.to.ID, Priority: priority, Reason: reason,
	}
	if first.from != nil {
		o.From = first.from.ID
	}
	if first.from == s.leader && first.to.leads() {
		o.Leader = o.To
	}
	p.ops = append(p.ops, o)
	p.change(s, func() {
		s.flight = &flight{hop: first, kind: Move, priority: priority, target: s.Desc.NextReplica, since: p.now}
		s.onward = onward
	})
}

func (p *Planner) scheduleTransfer(s *shard, to *node, reason string) {
	p.ops = append(p.ops, Operation{
		Kind: TransferLeader, Range: s.Desc.ID, Via: s.Leader, Generation: s.Desc.Generation,
		From: s.Leader, To: to.ID, Reason: reason,
	})
	p.change(s, func() { s.flight = &flight{hop: hop{s.leader, to}, kind: TransferLeader, since: p.now} })
}

// followMove brings s's flight up to date with a new descriptor.
func (p *Planner) followMove(now clock.Time, s *shard, was *ranges.Descriptor) {
	d, f := s.Desc, s.flight
	if f == nil || f.kind != Move {
		if was != nil && d.NextReplica != was.NextReplica {
			s.onward = nil // Someone else moved it.
		}
	} else if f.target != d.Move.Target {
		p.endMove(now, s)
	}
	if !d.Move.Active() {
		return
	}
	source, _ := d.Replica(d.Move.Source)
	target, _ := d.Replica(d.Move.Target)
	h := hop{p.byID[source.Node], p.byID[target.Node]}
	f = s.flight
	if f == nil || f.kind != Move || f.hop != h {
		s.flight, s.onward = &flight{hop: h, kind: Move, target: target.ID, since: now}, nil
	}
	s.flight.priority = d.Move.Priority
}

// endMove retires a move that s's descriptor has left behind.
func (p *Planner) endMove(now clock.Time, s *shard) {
	f := s.flight
	target, arrived := s.Desc.Replica(f.target)
	switch {
	case arrived:
		p.done++
		s.flight, s.failures, s.failedOn, s.abandoned = nil, 0, nil, nil
		if target.Node != f.to.ID || s.nodes.has(f.from) || s.Desc.NextReplica != f.target+1 {
			s.onward = nil // Not only our move happened.
		}
		if f.priority == ranges.Manual {
			s.restUntil = now.Add(operatorRest)
		}
	case s.Desc.Removed(f.target):
		if f.priority >= ranges.Drain {
			s.noteAbandoned(f.to)
		}
		s.fail(now)
		s.restUntil = now.Add(operatorRest)
	default:
		s.flight, s.onward = nil, nil // A split came first, so the operation is void.
	}
}

// noteAbandoned remembers a target that did not work, so that all others are tried before
// it is again. A second failure on one target shows that they have been.
func (s *shard) noteAbandoned(target *node) {
	if slices.Contains(s.abandoned, target) {
		s.abandoned = nil
	}
	s.abandoned = append(s.abandoned, target)
}

func (s *shard) fail(now clock.Time) {
	s.retryAt = now.Add(firstRetry << min(s.failures, 5))
	s.failures = min(s.failures+1, 100)
	s.failedOn, s.flight, s.onward = s.flight.to, nil, nil
}

// Refused says that an operation was turned down or could not be delivered. Operations
// that are lost in silence expire by themselves, only later.
func (p *Planner) Refused(now clock.Time, o Operation, reason string) {
	s := p.shards[o.Range]
	if s == nil || s.flight == nil || s.Desc.Move.Active() {
		return
	}
	if s.flight.kind == o.Kind && s.flight.to.ID == o.To && s.Desc.Generation == o.Generation {
		p.change(s, func() {
			s.fail(now)
			s.Stuck = reason
		})
	}
}

// watchFlights expires operations, and cancels moves that have become harmful. The
// windows bound how many there are.
func (p *Planner) watchFlights() {
	for e := p.queues[flying].Front(); e != nil; {
		s := e.Value.(*shard)
		e = e.Next()
		f, expiry := s.flight, moveExpiry
		if f.kind == TransferLeader {
			expiry = transferExpiry
		}
		if !s.Desc.Move.Active() {
			if p.now.Sub(f.since) >= expiry {
				p.change(s, func() { s.fail(p.now) })
			}
		} else if reason := p.whyCancel(s); reason != "" && p.now >= f.nextCancel {
			f.nextCancel = p.now.Add(cancelInterval)
			p.ops = append(p.ops, Operation{
				Kind: Cancel, Range: s.Desc.ID, Via: s.Leader, Generation: s.Desc.Generation, Reason: reason,
			})
		}
	}
}

func (p *Planner) whyCancel(s *shard) string {
	f := s.flight
	switch {
	case s.leader == nil || s.Desc.NextStep() != ranges.EnterJoint:
		return ""
	case f.to.Health == Dead:
		return "the target is dead"
	case f.to.Draining:
		return "the target is draining"
	case f.priority != ranges.Repair && s.find(func(n *node) bool { return p.lost(s, n) && n != f.from }) != nil:
		return "a repair comes first"
	}
	return ""
}

// find returns the first of s's nodes that matches, or nil.
func (s *shard) find(match func(*node) bool) *node {
	for _, n := range s.nodes.all() {
		if match(n) {
			return n
		}
	}
	return nil
}
