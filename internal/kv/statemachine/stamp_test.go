package statemachine

import (
	"math"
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

// An age can overflow, also in a leader of version 0.1.0. The results are those of that version.
func TestAnAgeThatHasOverflowedIsNoStamp(t *testing.T) {
	c := newCounter(t)
	c.pass(Timing{Elapsed: time.Hour})
	c.want(sum(1), incr(7, 1), math.MinInt64+24*time.Hour)
	c.pass(Timing{Elapsed: 2 * testRetention, Retention: testRetention})
	if c.SessionBytes() != 0 {
		t.Errorf("its session is kept until %v", c.LastUse())
	}
	c.want(Result{Code: wire.Forgotten}, incr(8, 1), math.MaxInt64)
}
