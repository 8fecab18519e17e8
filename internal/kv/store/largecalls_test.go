package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestLargeAndSmallWritesHaveLimitsOfTheirOwn(t *testing.T) {
	const limit = 4 << 20
	l := newLone(t)
	s, err := Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1)), LargeCallBytes: limit}, l, l.log, l)
	l.must(err)
	l.run(s, time.Second)
	var session wire.SessionID
	put := func(count, size int) (applied *int) {
		applied = new(int)
		for range count {
			session++
			req := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("k"), Value: make([]byte, size), Deadline: clock.Never}
			req.ID = wire.WriteID{Session: session, Seq: 1}
			s.Submit(req, func(resp wire.Response) {
				if resp.Code == wire.OK {
					*applied++
				}
			})
		}
		return applied
	}
	for range 2 { // The room comes back.
		before, large, after := put(5000, 1), put(12, wire.MaxValueBytes), put(100, 1)
		l.run(s, 100*time.Millisecond)
		if *before != 5000 || *after != 100 || *large != limit/2/wire.MaxValueBytes {
			t.Errorf("%d small writes were applied, then %d large ones, and then %d small ones", *before, *large, *after)
		}
	}
}
