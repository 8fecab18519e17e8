package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

func command(keyQueue *KeyQueue, req wire.Request, timeout time.Duration, done func(wire.Response, error)) *Command {
	cmd := &Command{KeyQueue: keyQueue, Timeout: timeout}
	cmd.Op, cmd.Key, cmd.Value, cmd.Delta = req.Op, req.Key, req.Value, req.Delta
	cmd.Deadline, cmd.To = clock.Now().Add(timeout), receiverFunc(done)
	return cmd
}

// alone returns a command with a key queue of its own.
func alone(req wire.Request, done func(wire.Response, error)) *Command {
	return command(new(KeyQueue), req, time.Minute, done)
}

// pipeline pushes commands on the key "k": i for an increment, and r for a read.
// The function that it returns waits for their outcomes.
func pipeline(r *Router, keyQueue *KeyQueue, timeout time.Duration, script string) func() []string {
	outcomes := make([]string, len(script))
	var ended sync.WaitGroup
	for i, letter := range script {
		req := map[rune]wire.Request{'i': increment("k"), 'r': get("k")}[letter]
		ended.Add(1)
		cmd := command(keyQueue, req, timeout, func(resp wire.Response, err error) {
			switch {
			case errors.Is(err, ErrUnknown):
				outcomes[i] = "unknown"
			case err != nil:
				outcomes[i] = "refused"
			case letter == 'r':
				outcomes[i] = "=" + string(resp.Value)
			default:
				outcomes[i] = fmt.Sprint(resp.Number)
			}
			ended.Done()
		})
		cmd.CaughtUp = i == 0
		r.Push(cmd, clock.Now())
	}
	return func() []string {
		ended.Wait()
		return outcomes
	}
}

func wantOutcomes(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("outcomes are %v, want %v", got, want)
	}
}

func TestAKeyQueuesCommandsAreInFlightTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var all sync.WaitGroup
		all.Add(4)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			resp := serve()
			all.Done()
			go func() {
				all.Wait()
				call.Reply(resp)
			}()
			return true
		})
		wantOutcomes(t, pipeline(r, new(KeyQueue), time.Minute, "irir")(), "1", "=1", "2", "=2")
	})
}

func TestAKeyQueueKeepsItsOrderThroughRefusalsLostAnswersElectionsAndSplits(t *testing.T) {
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
		var script []byte
		var want []string
		for sum := 1; len(script) < 2000; sum++ {
			script, want = append(script, 'i'), append(want, strconv.Itoa(sum))
			for range rand.IntN(3) {
				script, want = append(script, 'r'), append(want, "="+strconv.Itoa(sum))
			}
		}
		wantOutcomes(t, pipeline(r, new(KeyQueue), time.Minute, string(script))(), want...)
	})
}

func TestAnUndecidedWriteCannotOvertakeALaterCommandOfItsKeyQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, later := range []string{"", "r", "i"} {
			c, r := start(t, 3)
			mustDo(t, r, increment("k"))
			held := make(chan func() wire.Response, 100)
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
				if call.Request.Op != wire.Increment || call.Request.Delta != 1 {
					return false
				}
				call.Request.Deadline = clock.Never // As if it were in a log that has yet to commit.
				held <- serve
				return true
			})
			keyQueue := new(KeyQueue)
			wait := pipeline(r, keyQueue, time.Minute, "ii")
			first, second := <-held, <-held
			c.Intercept(nil)
			keyQueue.lock().fail(errAbandoned) // As its alarm would.
			wantOutcomes(t, wait(), "unknown", "unknown")

			want := map[string][]string{"": {}, "r": {"=1"}, "i": {"2"}}[later]
			wantOutcomes(t, pipeline(r, keyQueue, time.Minute, later)(), want...)
			for keyQueue.current.Load() != nil || keyQueue.Undecided() {
				time.Sleep(time.Millisecond)
			}
			before := mustDo(t, r, get("k"))
			first()
			second()
			if after := mustDo(t, r, get("k")); string(after.Value) != string(before.Value) {
				t.Errorf("after %q, the key goes from %s to %s", later, before.Value, after.Value)
			}
		}
	})
}

func TestWhenTheHeadFailsSoDoAllBehindItUntilTheCallerKnows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if call.Request.Unanswered == 0 {
				call.Answer(wire.Response{Code: wire.DiskFull})
			}
			return true
		})
		keyQueue := new(KeyQueue)
		wantOutcomes(t, pipeline(r, keyQueue, time.Minute, "iri")(), "refused", "refused", "refused")
		c.Intercept(nil)
		ended := make(chan error, 1)
		r.Push(command(keyQueue, increment("k"), time.Minute, func(_ wire.Response, err error) { ended <- err }), clock.Now())
		wantOutcome(t, <-ended, ErrNotApplied)
		wantOutcomes(t, pipeline(r, keyQueue, time.Minute, "ir")(), "1", "=1")
	})
}

func TestWaitingBehindSuccessesCostsNoTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		keyQueue, ended := new(KeyQueue), make(chan error, 2)
		proceed := make(chan struct{})
		c.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool {
			<-proceed
			return false
		})
		for _, req := range []wire.Request{get("k"), increment("k")} {
			cmd := command(keyQueue, req, time.Minute, func(_ wire.Response, err error) { ended <- err })
			if req.Op.Writes() {
				cmd.Deadline = clock.Now() // It has waited for all of its time.
			}
			r.Push(cmd, clock.Now())
		}
		close(proceed)
		if err := errors.Join(<-ended, <-ended); err != nil {
			t.Error(err)
		}
	})
}

func TestAHeldCommandHoldsUpThoseBehindIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r := start(t, 3)
		keyQueue := new(KeyQueue)
		held := command(keyQueue, increment("k"), time.Minute, func(wire.Response, error) {})
		held.Held.Store(true)
		r.Push(held, clock.Now())
		wait := pipeline(r, keyQueue, time.Minute, "ri")
		if resp := mustDo(t, r, get("k")); resp.Code != wire.No {
			t.Fatalf("the key holds %s", resp.Value)
		}
		held.Release(false)
		wantOutcomes(t, wait(), "=1", "2")
	})
}

func TestCommandsBehindAHeadThatRunsOutOfTimeGetNoTimeOfTheirOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(func(_ ranges.NodeID, _ *transport.Call, _ func() wire.Response) bool {
			return true
		})
		keyQueue, ended := new(KeyQueue), make(chan error, 2)
		head := command(keyQueue, get("k"), 50*time.Millisecond, func(_ wire.Response, err error) { ended <- err })
		r.Push(head, clock.Now())
		r.Push(command(keyQueue, increment("k"), time.Minute, func(_ wire.Response, err error) { ended <- err }), clock.Now())
		wantOutcome(t, <-ended, ErrNotApplied)
		wantOutcome(t, <-ended, ErrNotApplied)
	})
}

func TestAHeldCommandGetsNewTimeOnlyBehindASuccess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r := start(t, 3)
		for _, renew := range []bool{true, false} {
			ended := make(chan error, 1)
			cmd := alone(increment("k"), func(_ wire.Response, err error) { ended <- err })
			cmd.Held.Store(true)
			cmd.Deadline = clock.Now()
			r.Push(cmd, clock.Now())
			time.Sleep(grain / 2) // Its alarm rings.
			cmd.Release(renew)
			if err := <-ended; (err == nil) != renew || errors.Is(err, ErrUnknown) {
				t.Errorf("renew is %v: %v", renew, err)
			}
		}
	})
}

// A new router has neither a route nor a connection, and so cannot yet ask for credit.
func TestAPusherWaitsUntilItsCommandIsSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := start(t, 3)
		c.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool { return true })
		waitedUntilSent := func() bool {
			r := New(Config{Seeds: c.Addrs(1), Dialer: bubble.Dial})
			defer r.Close()
			cmd := alone(increment("k"), func(wire.Response, error) {})
			waiting := r.Push(cmd, clock.Now())
			if waiting == nil {
				return false
			}
			<-waiting
			call := cmd.KeyQueue.lock()
			defer call.mu.Unlock()
			return call.mayApply() || call.asked // Either has taken its credit.
		}
		// On a busy machine, a command can be sent before Push returns, or a dial be given up.
		for range 100 {
			if waitedUntilSent() {
				return
			}
		}
		t.Error("Push never had its caller wait")
	})
}

func TestAPusherDoesNotWaitForARouteThatNobodyKnows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := start(t, 3)
		r := New(Config{Seeds: c.Addrs(1), Dialer: bubble.Dial})
		defer r.Close()
		c.Kill(1)
		var ended atomic.Int32
		for range 1000 {
			if waiting := r.Push(alone(increment("k"), func(wire.Response, error) { ended.Add(1) }), clock.Now()); waiting != nil {
				<-waiting
			}
			if ended.Load() > 0 {
				t.Fatal("the caller was held until a command ran out of time")
			}
		}
	})
}

// After a pause of the process, an answer can be heard before the alarm that was due.
func TestAnAnswerThatIsHeardTooLateGivesTheCommandsBehindItNoMoreTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		came, answer := make(chan bool), make(chan bool)
		var first sync.Once
		c.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool {
			first.Do(func() { close(came); <-answer })
			return false
		})
		keyQueue := new(KeyQueue)
		outcomes := pipeline(r, keyQueue, time.Minute, "ri") // The write is not sent until the read has its answer.
		<-came
		call := keyQueue.lock()
		call.until = clock.Now()
		call.timeout = time.Hour // So that the write's deadline is as good as past.
		call.mu.Unlock()
		close(answer)
		wantOutcomes(t, outcomes(), "=", "refused")
	})
}
