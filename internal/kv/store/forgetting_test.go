package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func TestAnIdleRangeDeletesTheRecordsOfAllItsForgottenSessions(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	records := func() (n int) {
		l.must(l.Load(func(_ engine.Home, some []engine.Record) error { n += len(some); return nil }))
		return n
	}
	before := records()
	for range 30 {
		for range 500 {
			w.write(wire.Request{Op: wire.Put})
		}
		l.run(w.Store, 5*time.Millisecond)
	}
	for end := l.now.Add(5 * time.Minute); w.node.Sessions.Bytes.Load() > 0 && l.now < end; {
		l.run(w.Store, time.Millisecond)
	}
	if left := records() - before; left == 0 {
		t.Error("all records were deleted in one step")
	}
	l.run(w.Store, time.Second)
	if left := records() - before; left != 0 {
		t.Errorf("%d records stay", left)
	}
}
