package program

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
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

func (slowNode) Guess([]byte, bool) (_ []byte, found, known bool) { return nil, false, false }

func (slowNode) Agreed(own clock.Time) clock.Time { return own }

func (slowNode) ClusterVersion() version.Version { return version.Binary }

func (slowNode) Margin(now clock.Time) time.Duration { return 0 }

func (slowNode) SpanOf(key []byte) ranges.Span {
	return ranges.Span{Start: string(key), End: string(key) + "\x00"}
}

func TestAProgramThatWaitsForARangeHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout = 2500 * time.Millisecond
		r := NewRunner(slowNode{"dead": time.Hour, "slow": 400 * time.Millisecond}, func([]byte, *Keys) ([]byte, error) { return []byte("done"), nil }, 1<<20)
		var clients sync.WaitGroup
		var serial atomic.Uint64
		repeat := func(other string, want wire.Code, within time.Duration) {
			clients.Go(func() {
				for range 10 {
					req, began, answer := (&Program{Keys: [][]byte{[]byte("first"), []byte(other)}}).Request(), clock.Now(), make(chan wire.Response, 1)
					req.Deadline, req.ID.Seq = began.Add(timeout), serial.Add(1)
					r.Run(&req, func(resp wire.Response) { answer <- resp })
					resp := <-answer
					if strings.Contains(resp.Detail, errHandedBack.Error()) { // Its sender tries again.
						r.Run(&req, func(resp wire.Response) { answer <- resp })
						resp = <-answer
					}
					if resp.Code != want || clock.Now().Sub(began) >= within {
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

// Meanwhile its client may have given up, and sent it again as a new command.
func TestAProgramThatHasWaitedForARangeRunsOnlyIfItIsSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := NewRunner(slowNode{"k": 600 * time.Millisecond}, func([]byte, *Keys) ([]byte, error) { return []byte("done"), nil }, 1<<20)
		req, answer := (&Program{Keys: [][]byte{[]byte("k")}}).Request(), make(chan wire.Response, 1)
		req.Deadline, req.ID.Seq = clock.Now().Add(2500*time.Millisecond), 1
		for _, want := range []wire.Code{wire.Locked, wire.OK} {
			r.Run(&req, func(resp wire.Response) { answer <- resp })
			if resp := <-answer; resp.Code != want {
				t.Fatalf("an attempt got %v, want %v", resp.Code, want)
			}
		}
		time.Sleep(2500 * time.Millisecond)
		if left := r.answeredBefore(req.ID); left != nil {
			t.Errorf("%v is remembered after the deadline", left)
		}
	})
}
