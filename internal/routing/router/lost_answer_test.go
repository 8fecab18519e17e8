package router

import (
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

func TestATransactionWhoseAnswerIsLostRunsAgainOnlyIfItChangesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, op := range []wire.Op{wire.Get, wire.Put} {
			c, r := start(t, 3)
			var once sync.Once
			var lost wire.WriteID
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
				once.Do(func() { lost = call.Request.ID })
				if call.Request.ID != lost {
					call.Answer(wire.Response{})
				} else {
					call.Answer(wire.Response{Code: wire.ValueLost})
				}
				return true
			})
			_, done := begin(r, (&wire.Transaction{Steps: []wire.Step{{Op: op, Key: []byte("k")}}}).Request(), 0)
			if err := <-done; op == wire.Put {
				wantOutcome(t, err, ErrUnknown)
			} else if err != nil {
				t.Errorf("a read ended with %v", err)
			}
		}
	})
}

func TestACommandThatWakesPastItsDeadlineHearsTheAnswerThatWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for delay, want := range map[time.Duration]string{time.Millisecond: "1", time.Second / 4: "unknown"} {
			c, r := start(t, 3)
			came, answer := make(chan bool), make(chan bool)
			var first sync.Once
			c.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool {
				first.Do(func() { close(came) })
				<-answer
				return false
			})
			cmd, wait := pushIncrement(r, grain)
			<-came
			call := cmd.call.Load()
			call.lock()
			call.until = clock.Now().Add(-time.Second)
			call.alarm.timer.Reset(0)
			call.mu.Unlock()
			time.Sleep(delay)
			close(answer)
			wantEnd(t, wait, want)
		}
	})
}
