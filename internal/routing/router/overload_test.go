package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

func TestAPassingRefusalIsRetried(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var seen atomic.Int32
		c.Intercept(func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			return seen.Add(1) <= 3 && refuseAll(wire.Overloaded)(node, call, serve)
		})
		mustDo(t, r, increment("k"))
	})
}

func TestLastingRefusalsEndAsOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(refuseAll(wire.Overloaded))
		_, err := r.Do(t.Context(), increment("k"))
		wantOutcome(t, err, ErrOverloaded)
		wantOutcome(t, err, ErrNotApplied)
	})
}

// queued reports whether c waits for credit. Its lock must be held.
func queued(c *call) bool { return c.lastErr == errNoCredit && c.home == nil }

// waitsForCredit is queued for a caller without the lock.
func waitsForCredit(c *call) bool {
	if !c.lock() {
		return false
	}
	defer c.mu.Unlock()
	return queued(c)
}

// useUpCredit starts increments of a key that the node must not answer, until one has to wait.
func useUpCredit(r *Router, key string) {
	for {
		if c, _ := begin(r, increment(key), 0); waitsForCredit(c) {
			return
		}
	}
}

// startHolding returns a router whose node answers nothing until open is called.
func startHolding(t *testing.T) (c *routertest.Cluster, r *Router, open func()) {
	c, r = start(t, 3)
	var mu sync.Mutex
	var held []func()
	opened := false
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		mu.Lock()
		defer mu.Unlock()
		if !opened {
			held = append(held, func() { call.Reply(serve()) })
		}
		return !opened
	})
	return c, r, func() {
		mu.Lock()
		defer mu.Unlock()
		opened = true
		for _, reply := range held {
			reply()
		}
	}
}

func TestTheExcessWaitsAndIsRefusedUnsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r, open := startHolding(t)
		const calls = 20_000
		ended := make(chan error, calls)
		began := time.Now()
		for i := range calls {
			req := increment("k")
			c := r.start(&req, clock.Now(), 0, receiverFunc(func(_ wire.Response, err error) { ended <- err }))
			if i%3 == 0 && c.lock() {
				if queued(c) {
					c.fail(context.Canceled)
				} else {
					c.mu.Unlock()
				}
			}
		}
		applied, refused := int64(0), 0
		for range calls {
			switch err := <-ended; {
			case err == nil:
				applied++
			case errors.Is(err, context.Canceled):
				wantOutcome(t, err, ErrNotApplied)
			default:
				wantOutcome(t, err, ErrNotApplied)
				wantOutcome(t, err, ErrOverloaded)
				refused++
				if refused == 1 {
					if waited := time.Since(began); waited < admission.MaxWait {
						t.Errorf("a call was refused after %v, so a retry loop could spin", waited)
					}
					open()
				}
			}
		}
		if got := mustDo(t, r, increment("k")).Number; got != applied+1 {
			t.Errorf("%d were acknowledged, and %d applied", applied, got-1)
		}
	})
}

func TestAWaitForCreditEndsAtTheDeadlineOrWithTheRouter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r, _ := startHolding(t)
		waiting := func(timeout time.Duration) (*call, <-chan error) {
			for {
				useUpCredit(r, "k")
				if c, done := begin(r, increment("k"), timeout); waitsForCredit(c) {
					return c, done
				}
			}
		}
		// Credit can come at any moment, with a grant or as calls fall overdue. A call that gets
		// some is sent, and then owes the other outcome.
		for sent := true; sent; {
			c, done := waiting(10 * time.Millisecond)
			err := <-done
			sent = c.first.call != nil
			if sent {
				wantOutcome(t, err, ErrUnknown)
			} else {
				wantOutcome(t, err, ErrNotApplied)
				wantOutcome(t, err, ErrOverloaded)
			}
		}
		_, last := waiting(0)
		r.Close()
		if err := <-last; !errors.Is(err, ErrClosed) {
			t.Errorf("the call ended with %v", err)
		}
	})
}

func TestCallsThatWaitForANodeThatDiesGoElsewhere(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(func(node ranges.NodeID, _ *transport.Call, _ func() wire.Response) bool { return node == 1 })
		useUpCredit(r, "k")
		_, done := begin(r, increment("k"), 0)
		c.Lead("k", 2)
		c.Kill(1)
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	})
}

// A write in flight outlasts refusalTimeout, so the overload that held it up may be older than that.
func TestACallThatOutlastsTheRefusalTimeoutRemembersItsOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var arrivals atomic.Int32
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if arrivals.Add(1) == 1 {
				call.Reply(wire.Response{Code: wire.Overloaded})
			} else {
				time.AfterFunc(refusalTimeout+refusalTimeout/8, func() { call.Reply(wire.Response{Code: wire.NotLeader}) })
			}
			return true
		})
		_, err := r.Do(t.Context(), increment("k"))
		wantOutcome(t, err, ErrNotApplied)
		wantOutcome(t, err, ErrOverloaded)
	})
}

// A call can use up refusalTimeout anywhere on a busy machine, not only in a queue of ours. If its
// range served others meanwhile, the range was not down, and the caller should try again.
func TestACallThatLosesOutWhileItsRangeServesOthersIsOverloaded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		arrived := make(chan bool, 1)
		var arrivals atomic.Int32
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if arrivals.Add(1) > 1 {
				return false
			}
			time.AfterFunc(refusalTimeout+refusalTimeout/8, func() { call.Reply(wire.Response{Code: wire.NotLeader}) })
			arrived <- true
			return true
		})
		_, done := begin(r, increment("k"), 0)
		<-arrived
		mustDo(t, r, increment("k"))
		err := <-done
		wantOutcome(t, err, ErrNotApplied)
		wantOutcome(t, err, ErrOverloaded)
	})
}

// A call may reach the queue for credit long after it began, for example after waiting for a ping.
func TestAnOldCallDoesNotBackdateAnOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r, _ := startHolding(t)
		req := increment("k")
		old := r.begin(&req, clock.Now(), 0, receiverFunc(func(wire.Response, error) {}))
		time.Sleep(time.Millisecond)
		later := clock.Now()
		useUpCredit(r, "k")
		old.attempt()
		if home, _ := r.table.find(req.Key, false); !home.overloadedSince(later) {
			t.Fatal("calls that began after the old one would not be told of the overload")
		}
	})
}

// wantServedAtOnce checks that req does not wait for credit, and succeeds.
func wantServedAtOnce(t *testing.T, r *Router, req wire.Request) {
	t.Helper()
	c, done := begin(r, req, 0)
	if waitsForCredit(c) {
		t.Error("the call had to wait for credit")
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestASilentRangeTakesNoCreditAtItsNextNodeEither(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Lead("z", 2)
		mustDo(t, r, increment("z"))
		retried := make(chan bool, 1)
		c.Intercept(func(node ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if node == 2 && len(retried) == 0 {
				retried <- true
			}
			return string(call.Request.Key) == "a"
		})
		useUpCredit(r, "a")
		c.Kill(1)
		<-retried
		for range 10_000 {
			begin(r, increment("a"), 0)
		}
		wantServedAtOnce(t, r, increment("z"))
	})
}

func TestABusySilentRangeLeavesTheCreditToOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool { return true })
		for range 10_000 { // Several times what any credit allows.
			begin(r, increment("a"), 0)
		}
		for n := range admission.AssumedPortion / admission.WriteCost / 4 {
			if other, _ := begin(r, increment("z"), 0); waitsForCredit(other) {
				t.Fatalf("the other range has credit for only %d calls", n)
			}
		}
	})
}

func TestReadsDoNotWaitForTheCreditOfWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Congest(1)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			return call.Request.Op.Writes()
		})
		for range 10_000 {
			begin(r, increment("k"), 0)
		}
		wantServedAtOnce(t, r, get("k"))
	})
}

// It would end as unknown if its deadline found it in flight.
func TestAWriteThatGetsCreditTooLateBlamesItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r := start(t, 3)
		req, done := increment("k"), make(chan error, 1)
		c := r.begin(&req, clock.Now(), time.Minute, receiverFunc(func(_ wire.Response, err error) { done <- err }))
		c.credit.since = clock.Now().Add(-time.Hour)
		c.mu.Unlock()
		c.Admitted(r.nodes.get(1).connected())
		err := <-done
		for _, want := range []error{ErrNotApplied, ErrOverloaded, context.DeadlineExceeded} {
			wantOutcome(t, err, want)
		}
	})
}

// Silence must not open a way round the credit.
func TestNewCallsToASilentRangeWaitUnsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		var arrived [4]atomic.Int64 // First attempts, by node. On a busy machine n1 can seem silent, and calls then use the others' credit.
		var seen sync.Map
		var answering atomic.Bool
		c.Intercept(func(node ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			_, retried := seen.LoadOrStore(call.Request.ID, true)
			if !retried && string(call.Request.Key) == "a" {
				arrived[node].Add(1)
			}
			return string(call.Request.Key) == "a" && !answering.Load()
		})
		begin(r, increment("a"), 0)
		time.Sleep(2 * admission.Late)
		mustDo(t, r, increment("z"))
		const calls = 10_000
		var last <-chan error
		for range calls {
			_, last = begin(r, increment("a"), 0)
		}
		mustDo(t, r, increment("z")) // It arrives behind all that were sent.
		// A whole pool, what z has earned, and a call for each goroutine that sends.
		const credit = int64(16*admission.AssumedPortion/admission.WriteCost) + 4
		for node := range arrived {
			if n := arrived[node].Load(); n > credit {
				t.Errorf("%d calls were sent", n)
			}
		}
		answering.Store(true)
		if err := <-last; err != nil && !errors.Is(err, ErrOverloaded) {
			t.Errorf("once the range answers, a call that has waited ends with %v", err)
		}
	})
}

// Each write that is sent to a range which stays silent ends as unknown. One that has waited unsent is safe to retry.
func TestFewCallsAreSentToARangeThatHasLongBeenSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		var arrived atomic.Int64
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			arrived.Add(1)
			return string(call.Request.Key) == "a"
		})
		begin(r, increment("a"), 0)
		time.Sleep(2 * admission.Late)
		mustDo(t, r, increment("z"))
		const calls = 10_000
		for range calls {
			begin(r, increment("a"), 0)
		}
		mustDo(t, r, increment("z")) // It arrives behind all that were sent.
		if n := arrived.Load(); n > calls/10 {
			t.Errorf("%d calls were sent", n)
		}
	})
}

// With a long queue in a node's socket, every range is late while the node goes on serving older calls.
// If that counted as silence, no call would need credit just when the node is overloaded.
func TestARangeThatWaitsInTheNodesQueueIsNotSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		mustDo(t, r, increment("a"))
		older := make(chan func(), 1)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			if string(call.Request.Key) == "z" {
				older <- func() { call.Reply(serve()) }
			}
			return true
		})
		_, done := begin(r, increment("z"), 0)
		reply := <-older
		begin(r, increment("a"), 0)
		time.Sleep(2 * admission.Late)
		reply()
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		for range 20_000 { // Several times what any credit allows.
			if late, _ := begin(r, increment("a"), 0); waitsForCredit(late) {
				return
			}
		}
		t.Error("the calls needed no credit")
	})
}

// An ignored call's outcome is of no interest.
type ignored struct{}

func (ignored) Answered(wire.Response) {}
func (ignored) Unanswered()            {}

// startWithoutCredit starts a cluster in which n2 has no credit until giveCredit, and n1 answers no call.
func startWithoutCredit(t *testing.T) (c *routertest.Cluster, r *Router, arrived chan ranges.NodeID, giveCredit func()) {
	c, r = start(t, 3, "m")
	c.Lead("z", 2)
	c.Congest(2)
	for conn := r.nodes.get(2).connected(); conn == nil || !conn.Congested(); conn = r.nodes.get(2).connected() {
		mustDo(t, r, increment("z"))
	}
	// One call counts for a full pool at most, and the calls so far have earned more than that if they were quick.
	const holders = 4
	arrived, held := make(chan ranges.NodeID, 100), make(chan *transport.Call, holders)
	c.Intercept(func(node ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		if string(call.Request.Key) == "z" {
			held <- call
			return true
		}
		arrived <- node
		return node == 1
	})
	costly := &wire.Request{Op: wire.Get, Range: ranges.FirstRange, Key: []byte("z")}
	claim := admission.Claim{Kind: admission.Writes, Flow: admission.FlowOf(0, ranges.FirstRange).Urgent(), Cost: 1 << 20}
	conn := r.nodes.get(2).connected()
	var holding []*transport.Call
	for range holders {
		if err := conn.SendCosting(claim, costly, clock.Never, ignored{}); err != nil {
			t.Fatal(err)
		}
		holding = append(holding, <-held)
	}
	claim.Cost = admission.WriteCost
	if conn.HasCredit(claim) {
		t.Fatal("n2 still has credit")
	}
	return c, r, arrived, func() {
		for _, holder := range holding {
			holder.Reply(wire.Response{})
		}
	}
}

// If such writes needed no credit, clients that took one late node for dead would bury the next.
func TestAnUndecidedWriteWaitsForCreditAndIsNeverRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r, arrived, giveCredit := startWithoutCredit(t)
		_, done := begin(r, increment("a"), 0)
		<-arrived
		c.Lead("a", 2)
		c.Kill(3)
		c.Kill(1)
		select {
		case node := <-arrived:
			t.Fatalf("the write was sent to %v without credit", node)
		case err := <-done:
			t.Fatalf("the write ended with %v", err)
		case <-time.After(2 * admission.MaxWait):
		}
		giveCredit()
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	})
}

func TestAWriteThatIsDecidedWhileItWaitsForCreditIsSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r, _, giveCredit := startWithoutCredit(t)
		c.Intercept(nil)
		mustDo(t, r, increment("a"))
		c.Pause(1, true)
		write, done := begin(r, increment("a"), 0)
		await := func(reached func() bool) {
			for ; write.lock(); time.Sleep(time.Millisecond) {
				over := reached()
				write.mu.Unlock()
				if over {
					return
				}
			}
		}
		await(func() bool { return write.first.settled }) // n1 has fallen silent, and the write waits at n2.
		c.Lead("a", 2)
		c.Pause(1, false)
		await(func() bool { return !write.mayApply() })
		giveCredit()
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	})
}
