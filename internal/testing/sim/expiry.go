package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// longTTL outlasts a run. Every other time to live of the workload is a few seconds at most.
const longTTL = 24 * time.Hour

// expiringKey lies between the workload's other keys, so that they share ranges and scans.
func expiringKey(i int) []byte { return append(userKey(i), 't') }

func isExpiringKey(key []byte) bool { return len(key) > 1 && key[len(key)-1] == 't' }

// withExpiry varies a request for an expiring key.
func (w *workload) withExpiry(req wire.Request) wire.Request {
	c, o := w.c, &req.Options
	ttl := oneOf(c.dice, c.between(ms, 300*ms), c.between(300*ms, 8*time.Second), c.between(300*ms, 8*time.Second))
	if c.chance(0.15) {
		ttl = oneOf(c.dice, -1, 0, longTTL)
	}
	switch {
	case req.Op == wire.Get && c.chance(0.2):
		o.Flags = wire.ReturnTTL
	case req.Op == wire.Delete && c.chance(0.8):
		req.Op, o.TTL = wire.Expire, ttl
		o.Flags = oneOf(c.dice, 0, 0, wire.ReturnOld, wire.IfNoTTL, wire.IfTTL, wire.IfLater, wire.IfSooner)
	case req.Op == wire.DeleteIfPresent && c.chance(0.4):
		req.Op, req.Value = wire.Append, w.value()
	case req.Op == wire.DeleteIfPresent && c.chance(0.5):
		req.Op, req.Expected = wire.CompareAndDelete, w.seen[string(req.Key)]
	case req.Op == wire.DeleteIfPresent:
		o.Flags = wire.ReturnOld
	case req.Value != nil: // One of the puts.
		o.Flags = oneOf(c.dice, 0, 0, 0, wire.ReturnOld, wire.KeepTTL)
		if !o.Has(wire.KeepTTL) {
			o.TTL = ttl
		}
		if c.chance(0.3) { // A counter with a time to live.
			req.Value = fmt.Append(nil, w.values<<32)
		}
	}
	return req
}

// An office is the moment at which a leader was first seen to serve.
type office struct {
	at   time.Duration
	desc *ranges.Descriptor
	node *node
}

// noteOffices looks for leaders that have begun to serve on p.
func (l *ledger) noteOffices(p *process) {
	for _, id := range p.local {
		if term, serves := p.store.Leads(id); serves && l.byID[id].servedTerm < term {
			l.byID[id].servedTerm = term
			l.offices = append(l.offices, office{l.c.now, l.byID[id].latest(), p.node})
		}
	}
}

// A life is what one write left in a key that may expire. It is the model of such keys, and
// shares no code with the store.
type life struct {
	present bool
	value   string
	from    time.Duration // The call of the write.

	ttl              time.Duration // Zero for none.
	setFrom, setUpTo time.Duration // The write that gave the time to live applied between these.
}

// earliest is when l may first expire.
func (c *cluster) earliest(l life) time.Duration { return l.setFrom + c.leastLife(l.ttl) }

// leastLife is ttl, unless the run's boot clocks may gain more than a crystal does. Then it is less by the excess.
func (c *cluster) leastLife(ttl time.Duration) time.Duration {
	return ttl - ttl/1e6*time.Duration(max(c.profile.driftPPM-crystalPPM, 0))
}

// expiry returns the end of l, at some moment up to by, as an operation that can delete no other value.
func (c *cluster) expiry(l life, key string, by time.Duration) lincheck.Op {
	return lincheck.Op{Kind: wire.CompareAndDelete, Key: key, Expected: l.value, Call: c.earliest(l), Return: by, Outcome: lincheck.Answered}
}

// overdue reports whether l should have expired before op, which saw it. A change of leader amid faults may
// lose time, so this counts from the last such one. Scripts check how much is lost.
func (c *cluster) overdue(l life, key string, op *lincheck.Op) bool {
	since := l.setUpTo
	var leaders []*node // From that one on. Only their clocks can hold the key up.
	for _, o := range c.ledger.offices {
		if o.at > op.Return || !holds(o.desc, []byte(key)) {
			continue
		}
		if c.outage.excuses(o) {
			since, leaders = max(since, o.at), nil
		}
		leaders = append(leaders, o.node)
	}
	creep := l.ttl / 1e6 * time.Duration(crystalPPM+max(c.profile.driftPPM, crystalPPM))
	return l.ttl > 0 && op.Call > since+l.ttl+creep+creep/50+c.mostLost(leaders, since, op.Call)+time.Second
}

// after returns what req makes of l, and its answer. Whether one deadline is later than another
// depends on the range's clock, so for that it takes the word of the log, which is held.
func (l life) after(req *wire.Request, write *lincheck.Op, held bool) (next life, answer wire.Response) {
	o, holds := req.Options, true
	next = life{present: true, value: string(req.Value), ttl: o.TTL, setFrom: write.Call, setUpTo: write.Return}
	if o.Has(wire.KeepTTL) || req.Op == wire.Increment || req.Op == wire.Append {
		next.ttl, next.setFrom, next.setUpTo = l.ttl, l.setFrom, l.setUpTo
	}
	switch req.Op {
	case wire.PutIfAbsent:
		holds = !l.present
	case wire.PutIfPresent, wire.DeleteIfPresent:
		holds = l.present
	case wire.CompareAndSet, wire.CompareAndDelete:
		holds = l.present && l.value == string(req.Expected)
	case wire.Append:
		next.value = l.value + next.value
		answer.Number = int64(len(next.value))
	case wire.Increment:
		n, err := strconv.ParseInt(l.value, 10, 64)
		if l.present && err != nil {
			return l, wire.Response{Code: wire.NotInteger}
		}
		next.value, answer.Number = fmt.Sprint(n+req.Delta), n+req.Delta
	case wire.Expire:
		unmet := map[wire.Flags]bool{
			wire.IfNoTTL:  l.ttl != 0,
			wire.IfTTL:    l.ttl == 0,
			wire.IfLater:  l.ttl == 0 || o.TTL < 0 || o.TTL > 0 && !held,
			wire.IfSooner: o.TTL == 0 || o.TTL > 0 && l.ttl != 0 && !held,
		}
		next.value, holds = l.value, l.present && !unmet[o.Flags]
	}
	if o.Has(wire.ReturnOld) && l.present {
		answer.Number, answer.Value = 1, []byte(l.value)
	}
	switch {
	case !holds:
		next, answer.Code = l, wire.No
	case o.TTL < 0, req.Op == wire.Delete, req.Op == wire.DeleteIfPresent, req.Op == wire.CompareAndDelete:
		next = life{}
	}
	next.from = write.Call
	return next, answer
}

// An expiringWrite is a write that applied to a key that may expire.
type expiringWrite struct {
	effect
	req *wire.Request
	op  lincheck.Op
}

// explainExpiry holds the writes of one key, in the order of the log, against the model. It returns
// them as plain puts and deletes, with one more delete for each time that the key expired. That
// one cannot take effect early, so the search for a linearization finds any read that missed the
// key too soon, or saw it again.
func (c *cluster) explainExpiry(key string, writes []expiringWrite, reads []lincheck.Op) (ops []lincheck.Op) {
	var l life
	var lives []life
	for _, w := range writes {
		switch {
		case l.present && !w.metKey && (l.ttl == 0 || w.op.Return < c.earliest(l)):
			c.violated(Expires, "%s finds that %q is gone, with %v to live from %v", describeRequest(w.req), key, l.ttl, l.setFrom)
		case l.present && !w.metKey:
			ops = append(ops, c.expiry(l, key, w.op.Return))
			l = life{}
		case c.overdue(l, key, &w.op):
			c.violated(Expires, "%s still finds %q, with %v to live from %v", describeRequest(w.req), key, l.ttl, l.setUpTo)
		}
		next, want := l.after(w.req, &w.op, w.resp.Code == wire.OK)
		if got := w.returned(); got.Code != want.Code || got.Number != want.Number || !bytes.Equal(got.Value, want.Value) {
			c.violated(Linearizable, "%s on %+v gives %+v, not %+v", describeRequest(w.req), l, got, want)
		}
		l, lives = next, append(lives, next)
		ops = append(ops, plainly(w.op, l))
	}
	if l.ttl > 0 {
		ops = append(ops, c.expiry(l, key, max(c.now, c.earliest(l))))
	}
	for i := range reads {
		read := &reads[i]
		value, saw := valueSeen(read, key)
		if saw && !slices.ContainsFunc(lives, func(l life) bool {
			return l.present && l.value == value && l.from <= read.Return && !c.overdue(l, key, read)
		}) {
			c.violated(Expires, "at %v, %v sees %q after its time", read.Call, read, key)
		}
	}
	return ops
}

// plainly returns a write that left l as an operation that package lincheck knows.
func plainly(write lincheck.Op, l life) lincheck.Op {
	op := lincheck.Op{Client: write.Client, Key: write.Key, Call: write.Call, Return: write.Return, Outcome: lincheck.Answered}
	switch changed := write.Code == wire.OK; {
	case changed && l.present:
		op.Kind, op.Value = wire.Put, l.value
	case changed:
		op.Kind = wire.Delete
	case l.present:
		op.Kind, op.Got = wire.Get, l.value
	default:
		op.Kind, op.Code = wire.Get, wire.No
	}
	return op
}

func valueSeen(read *lincheck.Op, key string) (value string, saw bool) {
	if i := slices.IndexFunc(read.Pairs, func(p lincheck.Pair) bool { return p.Key == key }); i >= 0 {
		return read.Pairs[i].Value, true
	}
	return read.Got, read.Kind == wire.Get && read.Key == key && read.Code == wire.OK
}

// checkTimeLeft requires that a key never be said to have longer left than any write gave it.
func (c *cluster) checkTimeLeft(read *operation, millis int64) {
	if millis != 0 && !slices.ContainsFunc(c.operations, func(op *operation) bool {
		return bytes.Equal(op.req.Key, read.req.Key) && op.req.Options.TTL > time.Duration(millis-1)*ms
	}) {
		c.violated(Expires, "%s says that %d ms are left", describeRequest(&read.req), millis)
	}
}

// unswept complains of a replica that stores a key whose time to live was short.
func (c *cluster) unswept() (complaint string) {
	for _, n := range c.nodes {
		if n.process == nil || !c.expiring {
			continue
		}
		must(n.data.Load(func(home engine.Home, records []engine.Record) error {
			state, err := statemachine.Load(home, records)
			must(err)
			decoder := state.Decoder()
			return n.data.Scan(home.Space, state.Desc.Span, func(key, stored []byte) bool {
				if _, ttl, live := decoder.Decode(stored); !live || ttl > 0 && ttl < longTTL/2 {
					complaint = fmt.Sprintf("%v has not swept %q", n.id, key)
				}
				return true
			})
		}))
	}
	return complaint
}
