package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A port keeps the room until the transaction ends, and others need it too.
func TestNoRoomIsAskedForWhileARangeIsLost(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	keys := l.fillRanges(w, 2, 5, 48_000)
	txn := onEach(keys[:5], wire.Step{Op: wire.Get})
	txn.Steps = append(txn.Steps, wire.Step{Op: wire.Put, Key: keys[9], Value: []byte("v")})
	for _, lost := range []bool{false, true} {
		l.call = func(req wire.Request, done func(wire.Response)) {
			if lost && bytes.Equal(req.Key, keys[9]) {
				done(wire.Response{Code: wire.Unavailable})
			} else {
				w.send(req, done)
			}
		}
		req, got := txn.Request(), wire.Response{Code: wire.Unknown}
		req.Options.Flags |= wire.PastGate
		w.send(req, func(resp wire.Response) { got = resp })
		l.run(w.Store, 200*time.Millisecond)
		if asks := got.Detail == wire.NeedsRoom(1).Detail; got.Code != wire.Locked || asks == lost {
			t.Errorf("with lost=%v it got %v %q", lost, got.Code, got.Detail)
		}
	}
}
