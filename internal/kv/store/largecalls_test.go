package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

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

// They pass the ledger of the node that forwards them, and not this one's.
func TestForwardedLargeWritesHaveALimit(t *testing.T) {
	const limit = 4 << 20
	l := newLone(t)
	w := l.openWriter(Config{LargeCallBytes: limit})
	for range 2 { // The room comes back.
		for range 12 {
			req := w.next(wire.Request{Op: wire.Put, Value: make([]byte, wire.MaxValueBytes), Stamp: time.Second})
			w.forwards.serve(2, &wire.Forward{Boot: 1, Token: uint64(w.session), LeaderBoot: 1, Request: req})
		}
		if taken := w.forwards.largeBytes.Load() / wire.MaxValueBytes; taken != 2 {
			t.Errorf("%d were taken", taken)
		}
		l.run(w.Store, 100*time.Millisecond)
		if left := w.forwards.largeBytes.Load(); left != 0 {
			t.Errorf("%d bytes are still counted", left)
		}
	}
}
