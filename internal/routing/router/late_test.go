package router

import (
	"errors"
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
