package router

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

// An attempt that is in flight at the deadline turns a refusal into "unknown".
func TestRefusedWriteIsNotResentAtTheLastMoment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		mustDo(t, r, increment("a"))
		c.Seen()
		c.Intercept(refuseAll(wire.Overloaded))
		_, done := begin(r, increment("a"), maxBackoff)
		<-done
		if attempts, _ := c.Seen(); len(attempts) > 1 {
			t.Fatalf("%d attempts", len(attempts))
		}
	})
}

// Nodes whose disks have stalled say only that they do not lead.
func TestAnUnavailableRangeKeepsItsReserveWhoeverRefusesLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r := start(t, 3)
		mustDo(t, r, increment("a"))
		home, _ := r.table.find([]byte("a"), false)
		from := home.choose(refuser{})
		isLate := func(answers ...wire.Response) bool {
			for _, resp := range answers {
				home.learn(from, &resp)
			}
			c := &call{req: increment("a"), home: home, lastErr: refusal{code: wire.NotLeader}, until: clock.Now().Add(time.Minute), spare: time.Hour}
			return c.late()
		}
		down, notLeader := wire.Response{Code: wire.Unavailable}, wire.Response{Code: wire.NotLeader}
		elected := wire.Response{Code: wire.NotLeader, Route: &ranges.Route{Desc: home.desc.Load(), Leader: 2, Term: 1000}}
		if !isLate(down, notLeader) {
			t.Error("a write would be sent again with less than its reserve left")
		}
		if isLate(down, wire.Response{Code: wire.OK}, notLeader) || isLate(down, elected) {
			t.Error("a write would give up early on a range that is back")
		}
	})
}

// A timeout of zero or less means a minute, so a deadline that has passed must not become one.
func TestWriteIsNotSentAfterItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		done := make(chan error, 1)
		submit := func(deadline clock.Time) error {
			r.SubmitUntil(new(increment("a")), deadline, receiverFunc(func(_ wire.Response, err error) { done <- err }))
			return <-done
		}
		err := submit(clock.Now())
		if attempts, _ := c.Seen(); !errors.Is(err, ErrNotApplied) || len(attempts) > 0 {
			t.Fatalf("a late write ended with %v after %d attempts", err, len(attempts))
		}
		if err := submit(clock.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
	})
}

// A range without a majority holds each attempt before it refuses it, so one is in flight at the deadline.
func TestAWriteBehindAnUndecidedOneIsRefusedWhileTheRangeIsSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, script := range [][]string{{"i", "refused"}, {"ri", "refused", "refused"}} {
			c, r := start(t, 3)
			mustDo(t, r, increment("k"))
			back, arrived := make(chan struct{}), make(chan struct{})
			arrive := sync.OnceFunc(func() { close(arrived) })
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
				arrive()
				go func() {
					<-back
					call.Reply(wire.Response{Code: wire.Unavailable})
				}()
				return true
			})
			keyQueue := new(KeyQueue)
			giveUpOnceSent := func() {
				for sent := false; !sent; time.Sleep(time.Millisecond) {
					call := keyQueue.lock()
					sent = call.mayApply()
					if sent {
						call.fail(context.DeadlineExceeded) // As its alarm would.
					} else {
						call.mu.Unlock()
					}
				}
			}
			wait := pipeline(r, keyQueue, time.Minute, "i")
			<-arrived // Or it could reach the range once that is back, and apply.
			giveUpOnceSent()
			wantOutcomes(t, wait(), "unknown")

			wait = pipeline(r, keyQueue, time.Minute, script[0])
			giveUpOnceSent()
			wantOutcomes(t, wait(), script[1:]...)

			c.Intercept(nil)
			close(back)
			wantOutcomes(t, pipeline(r, keyQueue, time.Minute, "ir")(), "2", "=2")
		}
	})
}

func TestTheDecidingReadGivesAWriteNoMoreTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wantNoMoreTimeBehindAnUndecidedWrite(t, false)
	})
}

// A read of a long value that is sent again after it has applied is told that the value is lost, and starts afresh.
func TestTheDecidingReadGivesNoMoreTimeIfItsValueIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wantNoMoreTimeBehindAnUndecidedWrite(t, true)
	})
}

func wantNoMoreTimeBehindAnUndecidedWrite(t *testing.T, valueLost bool) {
	c, r := start(t, 3)
	mustDo(t, r, increment("k"))
	writes, reads := make(chan struct{}), make(chan struct{})
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		held := writes
		if call.Request.Op != wire.Increment {
			held = reads
		}
		go func() {
			<-held
			resp := serve()
			if valueLost && call.Request.Op == wire.OrderedGet {
				resp = wire.Response{Code: wire.ValueLost}
			}
			call.Reply(resp)
		}()
		return true
	})
	keyQueue := new(KeyQueue)
	lockOnceSent := func() *chainCall {
		for ; ; time.Sleep(time.Millisecond) {
			call := keyQueue.lock()
			if head := call.chain.Head(); head.Op.Writes() && call.chain.Pinned() {
				return call
			}
			call.mu.Unlock()
		}
	}
	wait := pipeline(r, keyQueue, time.Minute, "i")
	lockOnceSent().fail(context.DeadlineExceeded)
	wantOutcomes(t, wait(), "unknown")

	wait = pipeline(r, keyQueue, time.Minute, "i")
	due := clock.Now().Add(time.Minute)
	time.Sleep(10 * time.Millisecond)
	close(reads)
	call := lockOnceSent()
	if late := call.chain.Head().Deadline.Sub(due); late > 0 {
		t.Errorf("the write got %v more", late)
	}
	call.mu.Unlock()
	close(writes)
	wait()
}

// A range holds each attempt before it refuses it.
func TestAWriteThatWaitsForLocksEndsAsRefused(t *testing.T) {
	for _, hold := range []time.Duration{450 * time.Millisecond, 1100 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			c, r := start(t, 3)
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
				time.AfterFunc(hold, func() { call.Reply(wire.Response{Code: wire.Locked}) })
				return true
			})
			_, done := begin(r, increment("a"), 2500*time.Millisecond)
			wantOutcome(t, <-done, ErrNotApplied)
		})
	}
}
