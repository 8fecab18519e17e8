package router

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// eachWay runs f with a call, and with a key queue, as the way to make an increment.
func eachWay(t *testing.T, f func(t *testing.T, c *routertest.Cluster, write func() error)) {
	for _, way := range []string{"call", "key queue"} {
		t.Run(way, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, r := start(t, 3)
				c.ShowClockAsks()
				f(t, c, func() error {
					ended := make(chan error, 1)
					if done := func(_ wire.Response, err error) { ended <- err }; way == "call" {
						r.Start(increment("k"), time.Minute, done)
					} else {
						r.Push(command(increment("k"), time.Minute, done), clock.Now())
					}
					return <-ended
				})
			})
		})
	}
}

// answerOnce has the first write that arrives answered with code.
func answerOnce(code wire.Code) routertest.Interceptor {
	var done atomic.Bool
	return func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		if !call.Request.Op.Writes() || done.Swap(true) {
			return false
		}
		call.Answer(wire.Response{Code: code})
		return true
	}
}

func TestTheClockIsReadOnlyWhenNoAnswerHasBroughtIt(t *testing.T) {
	eachWay(t, func(t *testing.T, c *routertest.Cluster, write func() error) {
		for i, want := range []string{"ask write", "write", "write ask write"} {
			if i == 2 {
				c.Intercept(answerOnce(wire.Forgotten))
			}
			if err := write(); err != nil {
				t.Fatal(err)
			}
			var got []string
			attempts, _ := c.Seen()
			for _, a := range attempts {
				got = append(got, map[bool]string{true: "write", false: "ask"}[a.Op.Writes()])
				if a.Op.Writes() && a.Stamp < routertest.RangeClock {
					t.Errorf("a write has the stamp %v", a.Stamp)
				}
			}
			if strings.Join(got, " ") != want {
				t.Errorf("write %d takes %q, want %q", i, got, want)
			}
		}
	})
}

func TestAnUndecidedWriteKeepsItsStamp(t *testing.T) {
	eachWay(t, func(t *testing.T, c *routertest.Cluster, write func() error) {
		lose := answerOnce(wire.Unknown)
		c.Intercept(func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			time.Sleep(5 * time.Millisecond) // So that a new stamp would differ.
			return lose(node, call, serve)
		})
		if err := write(); err != nil {
			t.Fatal(err)
		}
		var stamps []time.Duration
		attempts, _ := c.Seen()
		for _, a := range attempts {
			if a.Op.Writes() {
				stamps = append(stamps, a.Stamp)
			}
		}
		if len(stamps) < 2 || stamps[0] == 0 || stamps[0] != stamps[len(stamps)-1] {
			t.Errorf("its attempts have the stamps %v", stamps)
		}
	})
}

func TestAWriteThatGetsNoReadingIsNotApplied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.ShowClockAsks()
		c.Intercept(refuseAll(wire.Unknown))
		_, done := begin(r, increment("k"), 200*time.Millisecond)
		wantOutcome(t, <-done, ErrNotApplied)
	})
}

// On a link that is slower than the connection's watch, a second question would fare no better.
func TestAReadingThatComesLateServesItsWrite(t *testing.T) {
	eachWay(t, func(t *testing.T, c *routertest.Cluster, write func() error) {
		var asked atomic.Bool
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			switch {
			case call.Request.Op.Writes():
			case asked.Swap(true):
				call.Answer(wire.Response{Code: wire.Overloaded})
				return true
			default:
				time.Sleep(500 * time.Millisecond) // The node answers no ping meanwhile.
			}
			return false
		})
		if err := write(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestNoWriteIsSentToAClusterThatGivesNoReading(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.ShowClockAsks()
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if call.Request.Op.Writes() {
				t.Error("a write was sent without a stamp")
			}
			call.Answer(wire.TooNew())
			return true
		})
		if resp, err := r.Do(t.Context(), increment("k")); err != nil || resp.Code != wire.Unsupported {
			t.Errorf("the write ended with %+v, %v", resp, err)
		}
	})
}
