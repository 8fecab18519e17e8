package router

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
)

// These calls are never sent, so only an alarm or a Cancel can end them.
func TestEveryAlarmRingsAndNoneEarly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New(Config{})
		defer r.Close()
		var ended sync.WaitGroup
		var cancelled []*call
		for i := range 3000 {
			began, timeout, cancel := clock.Now(), time.Duration(1+i%600)*time.Millisecond, i%7 < 3
			if cancel {
				timeout += refusalTimeout
			}
			ended.Add(1)
			c := r.begin(&wire.Request{Op: wire.Get}, began, timeout, receiverFunc(func(_ wire.Response, err error) {
				defer ended.Done()
				if took := clock.Now().Sub(began); !cancel && (took < timeout || !errors.Is(err, context.DeadlineExceeded)) {
					t.Errorf("a call of %v ended after %v with %v", timeout, took, err)
				}
			}))
			c.mu.Unlock()
			if cancel {
				cancelled = append(cancelled, c)
			}
		}
		for _, c := range cancelled {
			c.cancel(context.Canceled)
		}
		ended.Wait()
		for i := range r.wheels {
			w := &r.wheels[i]
			w.mu.Lock()
			if w.calls != 0 {
				t.Errorf("a wheel still holds %d calls", w.calls)
			}
			w.mu.Unlock()
		}
	})
}

func TestACallFarFromItsAlarmHasNoTimer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New(Config{})
		defer r.Close()
		c := r.begin(&wire.Request{Op: wire.Get}, clock.Now(), 0, receiverFunc(func(wire.Response, error) {}))
		if c.alarm.timer != nil {
			t.Error("it has one")
		}
		c.fail(context.Canceled)
	})
}
