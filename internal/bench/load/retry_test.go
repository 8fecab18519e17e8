package load

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/router"
	"github.com/drover-kv/drover/internal/wire"
	"github.com/drover-kv/drover/internal/workload"
)

func TestRefusedCallsAreRetriedOneAtATimeUntilTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 100
		var sending, tries, ended atomic.Int32
		d, err := NewDriver(senderFunc(func(_ wire.Request, _ time.Duration, done func(wire.Response, error)) {
			if sending.Add(1) > 1 {
				t.Error("two retries ran side by side")
			}
			time.Sleep(time.Microsecond)
			tries.Add(1)
			sending.Add(-1)
			done(wire.Response{}, router.ErrOverloaded)
		}), layout, workload.Whole)
		if err != nil {
			t.Fatal(err)
		}
		for range calls {
			c := &call{d: d, deadline: time.Second, done: func(*wire.Response, error) { ended.Add(1) }}
			c.answered(wire.Response{}, router.ErrOverloaded)
		}
		time.Sleep(time.Second)
		// The pauses are 10 ms, and then twice as long each time.
		if ended.Load() != calls || tries.Load() != 6*calls {
			t.Errorf("%d calls ended, after %d retries", ended.Load(), tries.Load())
		}
	})
}
