package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Reads that pass the loop, as forwarded ones do, are served in order, a page at a time.
func TestAReadDoesNotWaitForOthersThatWereGivenUp(t *testing.T) {
	const givenUp = 1000
	l := newLone(t)
	w := l.openWriter(Config{})
	w.write(wire.Request{Op: wire.Put, Value: make([]byte, wire.MaxValueBytes)})
	l.run(w.Store, time.Second)
	get := func(within time.Duration, reply func(wire.Response)) {
		w.Submit(&wire.Request{Op: wire.Get, Range: ranges.FirstRange, Key: []byte("k"), Deadline: l.now.Add(within)}, reply)
	}
	answered, last := 0, wire.Response{Code: wire.Unknown}
	for range givenUp {
		get(time.Second, func(wire.Response) { answered++ })
	}
	get(time.Hour, func(resp wire.Response) { last = resp })
	l.afterWork = func() { l.now = l.now.Add(50 * time.Millisecond) }
	began := l.now
	for last.Code == wire.Unknown && l.now.Sub(began) < time.Hour {
		l.run(w.Store, time.Millisecond)
	}
	if took := l.now.Sub(began); last.Code != wire.OK || len(last.Value) != wire.MaxValueBytes || answered != givenUp || took > 5*time.Second {
		t.Errorf("the last read got code %d after %v, and %d others were answered", last.Code, took, answered)
	}
}
