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

func TestFewLargeWritesAreTakenWhileAFollowerIsBehind(t *testing.T) {
	const limit, size = 8 << 20, 255 << 10
	trio := newTrio(t, 1)
	leader := trio.leaders[0]
	leader.store.node.LargeCallBytes = limit
	var session wire.SessionID
	put := func(count, size int) (applied int) {
		for range count {
			session++
			req := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: make([]byte, 8), Value: make([]byte, size), Since: trio.now, Deadline: clock.Never}
			req.ID = wire.WriteID{Session: session, Seq: 1}
			leader.store.Submit(req, func(resp wire.Response) {
				if resp.Code == wire.OK {
					applied++
				}
			})
		}
		for range 200 {
			trio.round()
		}
		return applied
	}
	follower := leader.id%3 + 1
	trio.unsent[follower] = 1 << 20
	for range 2 { // The room comes back.
		if large, small := put(12, size), put(2000, 1<<10); large != 4 || small != 2000 {
			t.Errorf("while a follower was behind, %d large writes were applied, and %d small ones; want 4 and 2000", large, small)
		}
	}
	trio.unsent[follower] = 0
	if large := put(12, size); large != 12 {
		t.Errorf("once it had caught up, %d of 12 large writes were applied", large)
	}
}
