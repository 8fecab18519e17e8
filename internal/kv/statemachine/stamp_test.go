package statemachine

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

func stamped(req wire.Request, stamp time.Duration) wire.Request {
	req.Stamp = stamp
	return req
}

// Each retry claims to be new, and the session's later write has a lower stamp.
func TestAStampedWriteAppliesOnceWhateverItsStamp(t *testing.T) {
	for _, lead := range []time.Duration{-time.Minute, 0, time.Millisecond, 2 * time.Minute} {
		c := newCounter(t)
		c.pass(Timing{Elapsed: time.Hour})
		first := stamped(incr(7, 1), c.clock+lead)
		c.want(sum(1), first, 0)
		c.want(sum(2), stamped(incr(7, 2), time.Millisecond), 0)
		for c.SessionBytes() != 0 {
			c.want(Result{Code: wire.Unknown}, first, 0)
			c.pass(Timing{Elapsed: testRetention / 4, Retention: testRetention})
			c.reload()
		}
		c.want(Result{Code: wire.Forgotten}, first, 0)
		c.want(sum(3), stamped(incr(8, 1), c.LastUse()), time.Hour) // Its age does not count.
	}
}
