package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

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
