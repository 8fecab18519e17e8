package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

func command(req wire.Request, timeout time.Duration, done func(wire.Response, error)) *Command {
	cmd := &Command{Timeout: timeout}
	cmd.Op, cmd.Key, cmd.Value, cmd.Delta = req.Op, req.Key, req.Value, req.Delta
	cmd.Deadline, cmd.To = clock.Now().Add(timeout), receiverFunc(done)
	return cmd
}

// pushIncrement pushes one of the key "k". The function that it returns waits for its outcome.
func pushIncrement(r *Router, timeout time.Duration) (*Command, func() string) {
	ended := make(chan string, 1)
	cmd := command(increment("k"), timeout, func(resp wire.Response, err error) {
		switch {
		case errors.Is(err, ErrUnknown):
			ended <- "unknown"
		case err != nil:
			ended <- "refused"
		default:
			ended <- fmt.Sprint(resp.Number)
		}
	})
	r.Push(cmd, clock.Now())
	return cmd, func() string { return <-ended }
}

func wantEnd(t *testing.T, wait func() string, want string) {
	t.Helper()
	if got := wait(); got != want {
		t.Fatalf("the outcome is %v, want %v", got, want)
	}
}

func TestACommandAppliesOnceThroughRefusalsLostAnswersElectionsAndSplits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var attempts atomic.Int32
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			switch n := attempts.Add(1); {
			case n%700 == 0 && n < 7000:
				c.Split(fmt.Sprint("a", n/700))
			case n%301 == 0:
				c.Lead("k", ranges.NodeID(1+rand.IntN(3)))
			case n%97 == 0:
				serve()
				call.Answer(wire.Response{Code: wire.Unknown})
				return true
			case n%89 == 0:
				call.Answer(wire.Response{Code: wire.Overloaded})
				return true
			}
			return false
		})
		for sum := range 2000 {
			_, wait := pushIncrement(r, time.Minute)
			wantEnd(t, wait, strconv.Itoa(sum+1))
		}
	})
}

// Each refusal takes all of its attempt's time, and more than a quarter of a command's to come back.
func TestACommandThatGivesWayEndsAsRefusedInAnOverload(t *testing.T) {
	for _, code := range []wire.Code{wire.Locked, wire.Overloaded, wire.Expired} {
		bubble.Test(t, func(t *testing.T) {
			c, r := start(t, 3)
			mustDo(t, r, increment("k"))
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
				time.AfterFunc(call.Request.Deadline.Sub(clock.Now())+time.Second, func() { call.Reply(wire.Response{Code: code}) })
				return true
			})
			ended := make(chan error, 1)
			cmd := command(increment("k"), 2500*time.Millisecond, func(_ wire.Response, err error) { ended <- err })
			cmd.GivesWay = true
			r.Push(cmd, clock.Now())
			if err := <-ended; !errors.Is(err, ErrNotApplied) || !errors.Is(err, ErrGaveWay) {
				t.Errorf("after %v it ended with %v", code, err)
			}
		})
	}
}

// Were it an error that is safe to retry, a Redis client would send it for ever.
func TestACommandThatItsLeaderFindsInvalidGetsThatAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		mustDo(t, r, increment("k"))
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			call.Reply(wire.Response{Code: wire.Invalid})
			return true
		})
		ended := make(chan wire.Code, 1)
		r.Push(command(increment("k"), time.Minute, func(resp wire.Response, _ error) { ended <- resp.Code }), clock.Now())
		if code := <-ended; code != wire.Invalid {
			t.Errorf("it ended with %v", code)
		}
		c.Intercept(nil)
		_, wait := pushIncrement(r, time.Minute)
		wantEnd(t, wait, "2")
	})
}

func TestACommandThatIsAbandonedIsSentNoMore(t *testing.T) {
	for code, want := range map[wire.Code]string{wire.OK: "0", wire.Overloaded: "refused", wire.Unknown: "unknown"} {
		bubble.Test(t, func(t *testing.T) {
			c, r := start(t, 3)
			mustDo(t, r, increment("k"))
			calls := make(chan *transport.Call, 2)
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
				calls <- call
				return true
			})
			cmd, wait := pushIncrement(r, time.Minute)
			first := <-calls
			cmd.Abandon()
			first.Reply(wire.Response{Code: code})
			wantEnd(t, wait, want)

			ended := make(chan error, 1)
			early := command(increment("k"), time.Minute, func(_ wire.Response, err error) { ended <- err })
			early.Abandon()
			r.Push(early, clock.Now())
			wantOutcome(t, <-ended, ErrNotApplied)
			time.Sleep(time.Second)
			if len(calls) > 0 {
				t.Error("it was sent all the same")
			}
		})
	}
}
