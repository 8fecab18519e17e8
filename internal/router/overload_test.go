package router

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

func TestAPassingRefusalIsRetried(t *testing.T) {
	c, r := start(t, 3)
	var seen atomic.Int32
	c.Intercept(func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		return seen.Add(1) <= 3 && refuseAll(wire.Overloaded)(node, call, serve)
	})
	mustDo(t, r, increment("k"))
}

func TestLastingRefusalsAreNotRetried(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3)
	c.Intercept(refuseAll(wire.Overloaded))
	_, err := r.Do(t.Context(), increment("k"))
	wantOutcome(t, err, ErrOverloaded)
	c.Seen()
	_, err = r.Do(t.Context(), increment("k"))
	wantOutcome(t, err, ErrNotApplied)
	wantPath(t, c, "n1")
}

// A client that is short of CPU must not be the one that goes on retrying.
func TestAClientsOwnDelayIsNoLull(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3)
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		time.AfterFunc(refusalLull, func() { call.Reply(wire.Response{Code: wire.Overloaded}) })
		return true
	})
	_, err := r.Do(t.Context(), increment("k"))
	wantOutcome(t, err, ErrOverloaded)
}

func TestAGrowingQueueIsRefusedUnsent(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3)
	var mu sync.Mutex
	var queue []*transport.Call
	arrivals := 0
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		mu.Lock()
		defer mu.Unlock()
		queue = append(queue, call)
		if arrivals++; arrivals%2 == 0 { // It serves half of what it is sent.
			queue[0].Reply(wire.Response{})
			queue = queue[1:]
		}
		return true
	})
	for range 20_000 {
		time.Sleep(time.Millisecond)
		_, done := begin(r, increment("k"), 0)
		select {
		case err := <-done:
			if errors.Is(err, ErrOverloaded) && strings.Contains(err.Error(), errShed.Error()) {
				wantOutcome(t, err, ErrNotApplied)
				return
			}
		default:
		}
	}
	t.Fatal("nothing was refused")
}
