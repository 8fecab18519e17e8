package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// attemptPatience is how long a client waits before it tries another node.
const attemptPatience = 500 * ms

// A client runs one operation at a time, and keeps the routes that it learns
// until they fail it.
type client struct {
	c      *cluster
	id     int
	last   wire.WriteID
	routes map[string]ranges.Route // By key.

	// A careless client also asks replicas that it has no reason to trust.
	careless bool
	// If set, the client asks only this node, and has it forward only if forwards is set.
	only     ranges.NodeID
	forwards bool
	// How long a node's engine takes over this client's reads.
	readTime time.Duration
	// How long the network holds up its first attempts.
	firstDelay time.Duration
}

func (c *cluster) newClient() *client {
	c.clients++
	return &client{c: c, id: c.clients, last: wire.WriteID{Session: wire.SessionID(c.Uint64())}, routes: map[string]ranges.Route{}}
}

// An operation is a request and all the attempts at it.
type operation struct {
	*client
	req      wire.Request
	start    time.Duration
	patience time.Duration
	then     func(wire.Response)
	served   []*service // The attempts that reached a store.

	attempts  int
	awaited   int             // The attempt that is not yet given up on, or zero.
	target    ranges.NodeID   // Of the latest attempt.
	undecided int             // Attempts that were not refused, and so may apply.
	failed    []ranges.NodeID // Tried in this round.
	finished  bool
}

// A service is one attempt as the store saw it.
type service struct {
	from, until time.Duration
	resp        *wire.Response // Nil until there is one, whether or not the client hears it.
}

// do starts req, and calls then with a response that sums up all attempts.
func (cl *client) do(req wire.Request, patience time.Duration, then func(wire.Response)) {
	c := cl.c
	if req.Op.Writes() {
		cl.last.Seq++
		req.ID = cl.last
	}
	op := &operation{client: cl, req: req, start: c.now, patience: patience, then: then}
	c.operations = append(c.operations, op)
	op.attempt()
}

func (op *operation) attempt() {
	c := op.c
	op.attempts++
	req, attempt := op.req, op.attempts
	var target *node
	req.Range, target, req.Forward = op.route()
	op.awaited, op.target = attempt, target.id
	c.after(attemptPatience, func() {
		if op.awaited == attempt && !op.finished {
			op.retry(wire.Unavailable, 0)
		}
	})
	p := target.process
	if p == nil || target.hidden {
		return
	}
	// A connection ends with its process, so no later boot sees this deadline.
	req.Deadline = p.Now().Add(clock.AtLeast(wire.RetryWindow - (c.now - op.start)))
	op.undecided++
	readTime := op.readTime
	if c.noisy && c.chance(0.1) {
		readTime = c.between(ms, 3*time.Second)
	}
	delay := c.clientDelay()
	if attempt == 1 {
		delay += op.firstDelay
	}
	p.post(delay, func() {
		s := &service{from: c.now}
		op.served = append(op.served, s)
		p.serve(&req, readTime, func(resp wire.Response) {
			s.until, s.resp = c.now, &resp
			if c.tracing() {
				c.tracef("%v answers client %d: %s -> %s", p.id, op.id, describeRequest(&req), describeResponse(req.Op, &resp))
			}
			if !target.hidden && !(c.noisy && c.chance(c.profile.lostAnswers)) {
				c.after(c.clientDelay(), func() { op.answered(attempt, resp) })
			}
		})
	})
}

func (c *cluster) clientDelay() time.Duration {
	if c.noisy && c.chance(c.profile.late) {
		return c.between(50*ms, c.profile.longest)
	}
	return c.around(c.profile.latency)
}

// route chooses where the next attempt goes: to the leader if one is known, and
// otherwise to each replica in turn.
func (op *operation) route() (id ranges.RangeID, target *node, forward bool) {
	c := op.c
	route, known := op.routes[string(op.req.Key)]
	switch owner := c.ledger.owner(op.req.Key); {
	case op.only != 0:
		return owner.id, c.node(op.only), op.forwards
	case op.careless && c.noisy && c.chance(0.2):
		return owner.id, c.node(pick(c.dice, pick(c.dice, owner.descs).Replicas).Node), c.chance(0.5)
	case known && !slices.Contains(op.failed, route.Leader):
		return route.Desc.ID, c.node(route.Leader), false
	default:
		route.Desc = owner.latest()
	}
	untried := slices.DeleteFunc(slices.Clone(route.Desc.Replicas), func(r ranges.Replica) bool {
		return slices.Contains(op.failed, r.Node)
	})
	forward = len(op.failed) > 0
	if len(untried) == 0 {
		untried, op.failed = route.Desc.Replicas, nil
	}
	return route.Desc.ID, c.node(pick(c.dice, untried).Node), forward
}

func (op *operation) answered(attempt int, resp wire.Response) {
	if op.finished {
		return
	}
	if resp.Code.Final() {
		if op.undecided > 1 && op.req.Op.Writes() {
			op.c.count("write-answered-after-unknown")
		}
		op.finish(resp)
		return
	}
	if resp.Code != wire.Unknown {
		op.undecided--
	}
	if attempt != op.awaited {
		return
	}
	op.retry(resp.Code, op.c.around(min(time.Duration(attempt*attempt)*2*ms, 100*ms)))
	if r := resp.Route; r != nil && r.Leader != 0 && r.Desc.Span.Contains(op.req.Key) {
		op.routes[string(op.req.Key)] = *r
	}
}

// retry gives up on the current attempt, which ended with code.
func (op *operation) retry(code wire.Code, wait time.Duration) {
	op.awaited, op.failed = 0, append(op.failed, op.target)
	delete(op.routes, string(op.req.Key))
	if op.c.now+wait-op.start >= op.patience {
		if op.undecided > 0 && op.req.Op.Writes() {
			code = wire.Unknown
		}
		op.finish(wire.Response{Code: code})
		return
	}
	op.c.after(wait, func() {
		if !op.finished {
			op.attempt()
		}
	})
}

func (op *operation) finish(resp wire.Response) {
	c := op.c
	op.finished = true
	c.hash(uint64(op.id), uint64(resp.Code))
	switch {
	case resp.Code.Final():
		c.count("op-answered")
	case resp.Code == wire.Unknown:
		c.count("op-unknown")
	default:
		c.count("op-refused")
	}
	op.then(resp)
}

// serve does what a node does with a client's request.
func (p *process) serve(req *wire.Request, readTime time.Duration, reply func(wire.Response)) {
	judge := p.c.expectAnswer(p, req)
	submit := func() {
		p.store.Submit(req, func(resp wire.Response) {
			p.afterTurn = append(p.afterTurn, func() {
				judge(&resp)
				reply(resp)
			})
		})
	}
	if req.Op.Writes() {
		submit()
		return
	}
	p.tryRead(req, readTime, func(resp wire.Response, ok bool) {
		if !ok {
			submit()
			return
		}
		p.c.count("lease-read")
		judge(&resp)
		reply(resp)
	})
}

// Keys that start with systemPrefix stand for the system range's key space.
// They sort after the bound of every scan.
const systemPrefix = '~'

func userKey(i int) []byte { return fmt.Appendf(nil, "k%02d", i) }
