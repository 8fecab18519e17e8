package statemachine

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

const testRetention = 60 * time.Second

// A counter is a range to which a test sends increments of the key "n".
type counter struct {
	*State
	t      *testing.T
	values Values
}

func newCounter(t *testing.T) *counter { return &counter{newState(), t, Values{"n": {}}} }

// send applies an entry that holds one attempt, of the given age unless it has a stamp, as version 0.1.0 proposed it.
func (c *counter) send(req wire.Request, age time.Duration) (result Result) {
	w := Write{Op: req.Op, ID: req.ID, Key: req.Key, Value: req.Value, Expected: req.Expected, Delta: req.Delta}
	w.Options, w.Unanswered, w.Stamp, w.Age = req.Options, req.Unanswered, req.Stamp, age.Truncate(time.Millisecond)+2*time.Millisecond
	entry := w.append(Timing{Retention: testRetention}.append([]byte{kindConditionalWrites}))
	writes, _ := DecodeWrites(entry)
	c.Write(writes, c.values, &engine.Batch{}, func(r Result) { result = r })
	c.SaveProgress(&engine.Batch{})
	c.checkInvariants()
	return result
}

func (c *counter) checkInvariants() {
	ss, chained, keptBytes, longBytes := &c.sessions, 0, 0, 0
	for id, last := range ss.latest.all {
		if ss.forgotten != 0 && last.usedAt <= ss.forgotten {
			c.t.Fatalf("session %d was used at %v, and the range has forgotten through %v", id, last.usedAt, ss.forgotten)
		}
		kept, has := ss.kept[id]
		if has != last.chained {
			c.t.Fatalf("session %d is chained: %v, but has kept results: %v", id, last.chained, has)
		} else if has {
			chained, keptBytes, longBytes = chained+1, keptBytes+sizeOf(kept), longBytes+longBytesOf(kept...)
		}
	}
	if chained != len(ss.kept) || keptBytes != ss.keptBytes || longBytes != ss.longBytes || len(ss.unsaved) != 0 {
		c.t.Fatalf("%d chained sessions keep %d bytes, but the range has %+v", chained, keptBytes, *ss)
	}
}

func (c *counter) want(want Result, req wire.Request, age time.Duration) {
	c.t.Helper()
	if got := c.send(req, age); !same(got, want) {
		c.t.Fatalf("write %+v got %+v, want %+v", req.ID, got, want)
	}
}

// pass applies an empty batch.
func (c *counter) pass(t Timing) *engine.Batch {
	var b engine.Batch
	writes, _ := DecodeWrites(AppendWrites(nil, t, nil, nil))
	c.Write(writes, nil, &b, nil)
	c.checkInvariants()
	return &b
}

// splitOff gives the key to a new range.
func (c *counter) splitOff(b *engine.Batch) *State {
	return c.Split(Split{Generation: c.Desc.Generation, FirstID: c.Desc.ID + 1, Keys: []string{c.Desc.Span.Start + "m"}}, b)[0]
}

// reload does what a restart or a snapshot does.
func (c *counter) reload() {
	c.t.Helper()
	loaded, err := Load(c.Home, c.Records())
	if err != nil || !reflect.DeepEqual(loaded.Records(), c.Records()) || loaded.SessionBytes() != c.SessionBytes() {
		c.t.Fatalf("loaded %+v (%v), want %+v", loaded, err, c.State)
	}
	c.State = loaded
}

// link returns write seq of session 7, in a chain that begins at head.
func link(seq, head uint64) wire.Request {
	req := incr(7, seq)
	req.Unanswered = uint16(seq - head)
	return req
}

func sum(n int64) Result { return Result{Number: n} }

func TestRetryAppliesOnce(t *testing.T) {
	for name, between := range map[string]func(*counter){
		"at once":          func(*counter) {},
		"after a split":    func(c *counter) { c.splitOff(&engine.Batch{}) },
		"after a snapshot": (*counter).reload,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounter(t)
			c.want(sum(1), incr(7, 1), 0)
			c.want(sum(2), incr(8, 1), 0)
			between(c)
			c.pass(Timing{Elapsed: testRetention - time.Millisecond, Retention: testRetention})
			c.want(sum(1), incr(7, 1), testRetention)
			if got := string(c.values["n"].Bytes); got != "2" {
				t.Errorf("the retry left %s", got)
			}
		})
	}
}

func TestOvertakenWriteNeverApplies(t *testing.T) {
	c := newCounter(t)
	c.want(sum(1), incr(7, 2), 0)
	c.want(Result{Code: wire.Unknown}, incr(7, 1), 0)
	if _, found := c.Recall(incr(7, 1).ID); found {
		t.Error("it is recalled")
	}
}

func TestASplitWritesTheSameHoweverManySessionsThereAre(t *testing.T) {
	var ops []int
	for _, sessions := range []wire.SessionID{1, 1000} {
		c := newCounter(t)
		for id := range sessions {
			c.send(incr(id+1, 1), 0)
		}
		var b engine.Batch
		if part := c.splitOff(&b); part.SessionBytes() != 0 || part.clock != c.clock {
			t.Errorf("the new range has %d bytes of sessions, and its clock reads %v", part.SessionBytes(), part.clock)
		}
		ops = append(ops, len(b.Ops))
	}
	if ops[0] != ops[1] {
		t.Errorf("the splits wrote %v records", ops)
	}
}

func TestMovedIsSaidOnlyOfAWriteThatNeverApplied(t *testing.T) {
	c := newCounter(t)
	c.want(sum(1), incr(7, 1), 0)
	c.pass(Timing{Elapsed: testRetention / 2})
	c.want(sum(2), incr(8, 1), 0)
	c.splitOff(&engine.Batch{})
	c.pass(Timing{Elapsed: testRetention / 2, Retention: testRetention})
	for _, attempt := range []struct {
		req  wire.Request
		age  time.Duration
		want Result
	}{
		{incr(7, 1), testRetention, Result{Code: wire.Forgotten}},
		{incr(7, 2), 0, Result{Code: wire.Moved}},
		{incr(8, 1), testRetention, sum(2)},
		{incr(8, 2), testRetention, Result{Code: wire.Moved}},
	} {
		c.want(attempt.want, attempt.req, attempt.age)
		req := stamped(attempt.req, max(c.clock-attempt.age, time.Millisecond))
		if got := c.Outside(&req); !same(got, attempt.want) {
			t.Errorf("without an entry, write %+v got %+v", attempt.req.ID, got)
		}
	}
}

func TestForgettingRefusesOnlyWhatMayHaveBeenForgotten(t *testing.T) {
	c := newCounter(t)
	c.want(sum(1), incr(9, 1), time.Hour) // It has forgotten nothing yet.
	if b := c.pass(Timing{Elapsed: testRetention, Retention: testRetention}); c.SessionBytes() != 0 || len(b.Ops) != 1 {
		t.Fatalf("an idle range keeps %d bytes, and deleted %d records", c.SessionBytes(), len(b.Ops))
	}
	c.reload()
	c.want(Result{Code: wire.Forgotten}, incr(9, 1), testRetention)
	c.want(sum(2), incr(9, 2), 0)
	c.want(Result{Code: wire.Unknown}, incr(9, 1), testRetention)
	c.want(sum(3), incr(10, 1), testRetention-10*time.Millisecond)
}

func TestABusyRangeKeepsSessionsForItsRetention(t *testing.T) {
	for _, retention := range []time.Duration{testRetention, 5 * time.Second} {
		c := newCounter(t)
		for id := range wire.SessionID(1000) {
			c.send(incr(id+1, 1), 0)
			c.pass(Timing{Elapsed: retention / 100, Retention: retention})
			if n := c.sessions.latest.len(); id >= 100 && (n < 99 || n > 125) {
				t.Fatalf("%d sessions, where 100 begin within a retention of %v", n, retention)
			}
		}
	}
}

func TestAChainAppliesInOrderAndKeepsResultsFromItsHead(t *testing.T) {
	c := newCounter(t)
	c.want(Result{Code: wire.OutOfOrder}, link(2, 1), 0)
	c.want(sum(1), link(1, 1), 0)
	c.want(Result{Code: wire.OutOfOrder}, link(3, 1), 0)
	c.want(sum(2), link(2, 1), 0)
	c.want(sum(3), link(3, 1), 0)
	c.reload()
	c.want(sum(1), link(1, 1), 0)
	c.want(sum(4), link(4, 2), 0)
	c.want(Result{Code: wire.Unknown}, link(1, 1), 0)
	c.want(sum(2), link(2, 2), 0)

	// The client gives up on 5 and 6. Once 7 has applied, they never can.
	c.want(sum(5), link(7, 7), 0)
	c.want(Result{Code: wire.Unknown}, link(5, 5), 0)
	c.want(Result{Code: wire.Unknown}, link(6, 5), 0)
	if c.SessionBytes() != sessionBytes {
		t.Errorf("a chain of one takes %d bytes", c.SessionBytes())
	}
}

// A pipeline sends a chain of increments over a network that delays, reorders and repeats
// attempts and loses answers, while its range splits, forgets and restarts. It is the only
// writer, so its nth write must give n.
type pipeline struct {
	*counter
	now     time.Duration
	session wire.SessionID
	owner   *counter // The range that has the key, which may not be the chain's yet.

	answered int64 // Writes before the head.
	head     uint64
	links    []pipelined
	inFlight []sentAttempt
}

type pipelined struct {
	since time.Duration
	open  int
	done  bool
}

type sentAttempt struct {
	to    *counter
	req   wire.Request
	since time.Duration
	nth   int64
}

func (p *pipeline) attempt(i int) {
	l := &p.links[i]
	if l.open == 0 {
		l.since = p.now
	}
	l.open++
	req := incr(p.session, p.head+uint64(i))
	req.Unanswered = uint16(i)
	p.inFlight = append(p.inFlight, sentAttempt{p.counter, req, l.since, p.answered + int64(i) + 1})
}

// deliver applies an attempt, and reports false if the head's outcome is lost for good.
func (p *pipeline) deliver(a sentAttempt, answerLost bool) bool {
	before := string(p.values["n"].Bytes)
	result := a.to.send(a.req, p.now-a.since)
	if after := string(p.values["n"].Bytes); (result.Code == wire.OK && result.Number != a.nth) || (after != before && after != fmt.Sprint(a.nth)) {
		p.t.Fatalf("write %d got %+v, and took the key from %q to %q", a.nth, result, before, after)
	}
	if answerLost || a.req.ID.Session != p.session || a.req.ID.Seq < p.head {
		return true
	}
	i := a.req.ID.Seq - p.head
	switch l := &p.links[i]; {
	case result.Code == wire.OK:
		l.done = true
	case result.Code == wire.Unknown:
		p.t.Fatalf("the result of write %d was dropped before its client had it", a.nth)
	case result.Code == wire.Moved && i == 0:
		p.counter, p.session, p.head = p.owner, p.session+1, 1
		clear(p.links)
	default:
		l.open--
		return result.Code != wire.Forgotten || i > 0 || l.open == 0
	}
	for len(p.links) > 0 && p.links[0].done {
		p.links, p.head, p.answered = p.links[1:], p.head+1, p.answered+1
	}
	return true
}

func TestChainsApplyOnceAndInOrderWhateverHappens(t *testing.T) {
	var answered int64
	for seed := range uint64(2000) {
		dice, c := rand.New(rand.NewPCG(seed, 0)), newCounter(t)
		p := &pipeline{counter: c, owner: c, session: 1, head: 1}
		all := []*counter{c}
		for step, alive := 0, true; step < 300 && alive; step++ {
			switch roll := dice.IntN(100); {
			case roll < 15 && len(p.links) < 4:
				p.links = append(p.links, pipelined{})
				p.attempt(len(p.links) - 1)
			case roll < 45 && len(p.links) > 0:
				p.attempt(dice.IntN(len(p.links)))
			case roll < 90 && len(p.inFlight) > 0:
				i := dice.IntN(len(p.inFlight))
				a := p.inFlight[i]
				p.inFlight = slices.Delete(p.inFlight, i, i+1)
				alive = p.deliver(a, dice.IntN(4) == 0)
			case roll >= 90 && roll < 96:
				elapsed := time.Duration(dice.IntN(1500)) * time.Millisecond
				p.now += elapsed
				for _, c := range all { // A range's clock may lag.
					c.pass(Timing{Elapsed: elapsed * time.Duration(dice.IntN(4)) / 3, Retention: time.Second})
				}
			case roll == 96:
				p.owner = &counter{p.owner.splitOff(&engine.Batch{}), t, c.values}
				all = append(all, p.owner)
			case roll > 96:
				p.reload()
			}
		}
		answered += p.answered
	}
	if answered < 10_000 {
		t.Errorf("only %d writes were answered, which shows little", answered)
	}
}

func BenchmarkApplyAPut(b *testing.B) {
	s, value := newState(), make([]byte, 100)
	req := wire.Request{Op: wire.Put, Key: []byte("key"), Value: value}
	requests := []*wire.Request{&req}
	var batch engine.Batch
	for n := uint64(0); b.Loop(); n++ {
		req.ID, batch.Ops = wire.WriteID{Session: wire.SessionID(1<<63 + n%100), Seq: 1 + n/100}, batch.Ops[:0]
		writes, _ := DecodeWrites(encode(0, requests, nil))
		s.Write(writes, nil, &batch, func(Result) {})
	}
}
