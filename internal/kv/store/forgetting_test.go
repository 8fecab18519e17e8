package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Version 0.1.0 must never find the record of a forgotten session.
func TestAnIdleRangeDeletesTheRecordsOfAllItsForgottenSessions(t *testing.T) {
	for _, v := range []version.Version{version.V0_1, version.V0_2} {
		l := newLone(t)
		w := l.openWriter(Config{})
		w.node.Settings.ClusterVersion = v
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
		for end := l.now.Add(5 * time.Minute); w.node.SessionBytes.Load() > 0 && l.now < end; {
			l.run(w.Store, time.Millisecond)
		}
		if left := records() - before; (left > 0) != (v == version.V0_2) {
			t.Errorf("at version %v, forgetting left %d records", v, left)
		}
		l.run(w.Store, time.Second)
		if left := records() - before; left != 0 {
			t.Errorf("at version %v, %d records stay", v, left)
		}
	}
}
