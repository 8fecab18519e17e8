package program

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A slowNode has a range for each key, and takes so long to read it.
type slowNode map[string]time.Duration

func (n slowNode) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	if takes := n[string(req.Key)]; takes < timeout {
		time.AfterFunc(takes, func() { done(wire.Response{Code: wire.No}, nil) })
	} else {
		time.AfterFunc(timeout, func() { done(wire.Response{}, context.DeadlineExceeded) })
	}
}

func (slowNode) Submit(_ *wire.Request, done func(wire.Response)) {
	done(wire.Response{Value: wire.AppendOutcome(nil, 0, wire.Outcome{Value: []byte("done")})})
}

func (slowNode) Agreed(own clock.Time) clock.Time { return own }

func (slowNode) SpanOf(key []byte) ranges.Span {
	return ranges.Span{Start: string(key), End: string(key) + "\x00"}
}

func TestAProgramThatWaitsForARangeHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout = 2500 * time.Millisecond
		r := NewRunner(slowNode{"dead": time.Hour, "slow": 400 * time.Millisecond}, func([]byte, *Keys) ([]byte, error) { return []byte("done"), nil }, 1<<20)
		var clients sync.WaitGroup
		repeat := func(other string, want wire.Code, within time.Duration) {
			clients.Go(func() {
				for range 10 {
					req, began, answer := (&Program{Keys: [][]byte{[]byte("first"), []byte(other)}}).Request(), clock.Now(), make(chan wire.Response, 1)
					req.Deadline = began.Add(timeout)
					r.Run(&req, func(resp wire.Response) { answer <- resp })
					if resp := <-answer; resp.Code != want || clock.Now().Sub(began) >= within {
						t.Errorf("a program on %q got %v after %v", other, resp.Code, clock.Now().Sub(began))
					}
					time.Sleep(300 * time.Millisecond)
				}
			})
		}
		for range 20 {
			repeat("dead", wire.Locked, timeout)
			time.Sleep(10 * time.Millisecond)
		}
		repeat("good", wire.OK, time.Second)
		repeat("slow", wire.OK, timeout)
		clients.Wait()
		time.Sleep(timeout)
		if held := r.bytes.Load(); held != 0 {
			t.Errorf("%d bytes are still reserved", held)
		}
	})
}
