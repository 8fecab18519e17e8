package sim

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/chain"
)

// A pipeline is a client that has many commands on one key in flight, as a connection to
// the Redis port does. It drives the shipped chain, and stands in for the router.
type pipeline struct {
	*client
	key      []byte
	chain    chain.Chain
	numbered map[wire.WriteID]*piped
	commands []*piped // All that were ever pushed, in order.
	arrivals uint64

	to      ranges.RangeID
	target  *node
	forward bool
	routing bool          // A call of route is due.
	arrives time.Duration // The last attempt does, unless it is late. A connection keeps its order.
}

// A piped is an operation in a pipeline.
type piped struct {
	*operation
	command chain.Command
	read    []byte
	ended   int // How many commands had been pushed when it did.

	// Scripts lose its first attempt, or the answer to that, or hold it up.
	losesRequest, losesAnswer bool
	delay                     time.Duration

	// They also lose the first answer that says it has applied, or decide whether it has room for a long old value.
	losesResult bool
	hasRoom     func() bool
}

// Receive is never called. It lets a chain.Command lead back to its piped.
func (*piped) Receive(wire.Response, error) {}

// MakeRoom implements chain.Keeper.
func (op *piped) MakeRoom(int) bool {
	if op.hasRoom != nil {
		return op.hasRoom()
	}
	return !op.c.noisy || op.c.chance(0.9)
}

func (c *cluster) newPipeline(key []byte) *pipeline {
	pl := &pipeline{client: c.newClient(), key: key, to: c.ledger.owner(key).id}
	c.pipelines = append(c.pipelines, pl)
	return pl
}

// push adds a command, which is sent at the next flush.
func (pl *pipeline) push(req wire.Request, timeout time.Duration, then func(wire.Response)) *piped {
	c := pl.c
	op := &piped{operation: &operation{client: pl.client, req: req, start: c.now, then: then}}
	cmd := &op.command
	cmd.Op, cmd.Key, cmd.Value, cmd.Expected, cmd.Delta = req.Op, req.Key, req.Value, req.Expected, req.Delta
	cmd.Options, cmd.Arrival, cmd.To = req.Options, pl.arrivals+1, op
	if req.Options.Has(wire.ReturnOld) {
		cmd.Options.Room = wire.MaxKeptValueBytes
	}
	c.operations, pl.commands = append(c.operations, op.operation), append(pl.commands, op)
	pl.chain.Push(cmd)
	c.after(timeout, func() {
		if !op.finished {
			pl.giveUp()
		}
	})
	return op
}

// flush ends an arrival of commands.
func (pl *pipeline) flush() {
	pl.arrivals++
	pl.advance(0)
}

// advance sends what it can. If the head needs a node, it chooses one after a wait.
func (pl *pipeline) advance(wait time.Duration) {
	must(pl.chain.CheckInvariants())
	switch {
	case pl.routing:
	case pl.chain.NeedsRoute():
		pl.routing = true
		pl.c.after(wait, pl.route)
	default:
		for cmd := pl.chain.Next(); cmd != nil; cmd = pl.chain.Next() {
			pl.send(cmd.To.(*piped))
		}
	}
}

// route aims the chain: mostly at the leader, and sometimes at any replica, or at a range that
// has lost the key. As with a router, it never goes back to an earlier range.
func (pl *pipeline) route() {
	c := pl.c
	if !pl.chain.Pinned() && (!c.noisy || c.chance(0.7)) {
		pl.to = c.ledger.owner(pl.key).id
	} else if pl.to != c.ledger.owner(pl.key).id && pl.chain.Pinned() {
		c.count("chain-retried-across-split")
	}
	r := c.ledger.byID[pl.to]
	node, forward := r.leader.Node, false
	if node == 0 || c.noisy && c.chance(0.3) {
		node, forward = pick(c.dice, r.latest().Replicas).Node, c.chance(0.5)
	}
	if pl.chain.Head() == nil || !pl.chain.NeedsStamp(pl.to) || !pl.mustAskClock(pl.to) {
		pl.aim(c.node(node), forward)
		return
	}
	pl.askClock(pl.to, pl.key, c.node(node), forward, func(resp wire.Response) {
		if resp.Code.Final() {
			pl.aim(c.node(node), forward)
		} else {
			c.after(c.around(20*ms), pl.route)
		}
	})
}

func (pl *pipeline) aim(target *node, forward bool) {
	pl.target, pl.forward, pl.routing = target, forward, false
	pl.chain.Aim(pl.to)
	for cmd := pl.chain.Next(); cmd != nil; cmd = pl.chain.Next() {
		pl.send(cmd.To.(*piped))
	}
}

func (pl *pipeline) send(op *piped) {
	c, req := pl.c, new(wire.Request)
	pl.chain.SetStamp(pl.stamper(pl.to).Stamp(clock.Time(c.now)))
	attempt := pl.chain.Send(req, clock.Time(c.now), func() wire.WriteID { return wire.WriteID{Session: wire.SessionID(c.Uint64())} })
	op.attempts++
	must(pl.chain.CheckInvariants())
	pl.checkNumber(req.ID, op)
	if op.req.Op.Writes() && !slices.Contains(op.ids, req.ID) {
		op.ids, op.req.ID, op.req.Range = append(op.ids, req.ID), req.ID, req.Range
	}
	first, heard, target := op.attempts == 1, false, pl.target
	c.after(attemptTimeout, func() {
		if !heard {
			pl.hear(attempt, wire.Response{Code: wire.Unknown})
		}
	})
	p := target.process
	if p == nil || target.hidden || first && op.losesRequest || c.noisy && c.chance(c.profile.loss) {
		return
	}
	req.Forward = pl.forward
	req.Deadline = p.Now().Add(clock.AtLeast(wire.RetryWindow - (c.now - op.start)))
	pl.arrives = max(pl.arrives+1, c.now+c.around(c.profile.latency))
	delay := pl.arrives - c.now
	if c.noisy && c.chance(c.profile.late) {
		delay = c.between(50*ms, c.profile.longest)
	} else if first {
		delay += op.delay
	}
	op.deliver(target, req, delay, 0, func(resp wire.Response) {
		if op.losesResult && resp.Code.Final() {
			op.losesResult = false
		} else if !first || !op.losesAnswer {
			heard = true
			pl.hear(attempt, resp)
		}
	})
}

// checkNumber checks that the chain gives no number of a session to two commands.
func (pl *pipeline) checkNumber(id wire.WriteID, op *piped) {
	if other := pl.numbered[id]; other != nil && other != op && id != (wire.WriteID{}) {
		pl.c.violated(Invariant, "a chain gives %+v to two commands", id)
	}
	if pl.numbered == nil {
		pl.numbered = map[wire.WriteID]*piped{}
	}
	pl.numbered[id] = op
}

func (pl *pipeline) hear(attempt chain.Attempt, resp wire.Response) {
	switch resp.Code {
	case wire.OutOfOrder:
		pl.c.count("link-out-of-order")
	case wire.ValueLost:
		pl.c.count("link-value-lost")
	case wire.TooLong:
		pl.c.count("link-too-long")
	}
	headFailed := pl.chain.Hear(attempt, &resp)
	if headFailed && resp.Code == wire.Forgotten && pl.chain.Pinned() {
		pl.giveUp()
		return
	}
	pl.report(pl.chain.Collect(), true)
	if pl.chain.LacksRoom() {
		pl.giveUp()
	} else if headFailed {
		pl.advance(pl.c.around(20 * ms))
	} else {
		pl.advance(0)
	}
}

func (pl *pipeline) giveUp() {
	pl.report(pl.chain.GiveUp(), false)
	if pl.chain.Undecided() {
		pl.c.count("chain-undecided")
	}
	pl.advance(0)
}

func (pl *pipeline) report(done chain.Ended, answered bool) {
	for cmd := range done.All() {
		op := cmd.To.(*piped)
		resp, outcome := cmd.Outcome()
		if answered && outcome == chain.Unknown {
			pl.c.violated(Durable, "%s has applied, and lost the value that it was to return", describeRequest(&op.req))
		} else if outcome == chain.Unknown {
			resp.Code = wire.Unknown
		} else if outcome == chain.NotApplied {
			resp.Code = wire.Unavailable
		}
		if !op.req.Op.Writes() {
			// It may have shared another's request, and so have had no attempt of its own.
			op.read, op.served = resp.Value, append(op.served, &service{from: op.start, until: pl.c.now, resp: &resp})
		}
		if op.req.Options.Has(wire.ReturnOld) {
			op.read = resp.Value
		}
		op.ended = len(pl.commands)
		op.finish(resp)
	}
}

// keepPiping has a pipeline send a few commands at a time, whether or not the last have ended.
func (w *workload) keepPiping(pl *pipeline, unfinished *int) {
	c := w.c
	think := c.around(4 * c.profile.think)
	if c.noisy && c.chance(0.5) {
		think = c.around(2 * c.profile.latency)
	}
	c.after(think, func() {
		if w.stopped {
			return
		}
		for n := 1 + c.IntN(3); n > 0 && *unfinished < 8; n-- {
			req := w.request(pl.key)
			if req.Op == wire.Scan {
				req = wire.Request{Op: wire.Get, Key: pl.key}
			}
			*unfinished++
			pl.push(req, c.between(200*ms, 10*time.Second), func(wire.Response) { *unfinished-- })
		}
		pl.flush()
		w.keepPiping(pl, unfinished)
	})
}

// A versions says where in the log of its key each write applied, and which one each value is of.
type versions struct {
	ofWrite map[*operation]int
	ofValue map[[2]string]int // By key and value. Negative if several writes left the value.
}

func versionsOf(effects []effect, writes map[wire.WriteID]*operation) versions {
	v := versions{ofWrite: map[*operation]int{}, ofValue: map[[2]string]int{}}
	for i, e := range effects {
		op := writes[e.id]
		v.ofWrite[op] = i + 1
		if e.resp.Code != wire.OK {
			continue
		}
		left := [2]string{string(op.req.Key), string(op.req.Value)}
		if op.req.Op == wire.Increment {
			left[1] = strconv.FormatInt(e.resp.Number, 10)
		}
		if v.ofValue[left] == 0 {
			v.ofValue[left] = i + 1
		} else {
			v.ofValue[left] = -1
		}
	}
	return v
}

// checkOrder holds a pipeline to what the Redis port promises beyond linearizability: its commands
// take effect in the order sent, those that ended as unknown included. And if a write never
// applies, neither does one that was pushed behind it before it ended.
func (pl *pipeline) checkOrder(v versions, effects []effect) {
	var lastWrite, lastSeen, skipped int
	for i, op := range pl.commands {
		if !op.req.Op.Writes() {
			if op.outcome != wire.OK || !op.finished || op.req.Options.Has(wire.ReturnTTL) {
				continue
			}
			at := v.ofValue[[2]string{string(pl.key), string(op.read)}]
			if at > 0 && at < lastSeen {
				pl.c.violated(Linearizable, "command %d of client %d, %s, misses an earlier one", i, pl.id, describeRequest(&op.req))
			}
			lastSeen = max(lastSeen, at)
			continue
		}
		if at := v.ofWrite[op.operation]; at > 0 && op.finished && op.outcome.Final() && !bytes.Equal(op.read, effects[at-1].returned().Value) {
			pl.c.violated(Linearizable, "command %d of client %d, %s, returns another value than it met", i, pl.id, describeRequest(&op.req))
		}
		switch at := v.ofWrite[op.operation]; {
		case at == 0:
			skipped = max(skipped, op.ended)
		case i < skipped:
			pl.c.violated(Linearizable, "command %d of client %d, %s, applies without one before it", i, pl.id, describeRequest(&op.req))
		case at <= max(lastWrite, lastSeen):
			pl.c.violated(Linearizable, "command %d of client %d, %s, passes an earlier one", i, pl.id, describeRequest(&op.req))
		case effects[at-1].resp.Code == wire.OK && op.req.Op != wire.Expire: // That leaves the value of an earlier write.
			lastWrite, lastSeen = at, at
		default:
			lastWrite = at
		}
	}
}
