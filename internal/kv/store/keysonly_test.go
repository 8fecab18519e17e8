package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func (l *lone) Scan(space engine.Space, span ranges.Span, visit func(key, value []byte) bool) error {
	return l.Engine.Scan(space, span, func(key, value []byte) bool {
		l.readBytes += len(value)
		return visit(key, value)
	})
}

func TestAScanOfKeysOnlyReadsValuesOnlyForTheirDeadlines(t *testing.T) {
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	put := func(key byte, ttl time.Duration) {
		req := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte{key}, Value: make([]byte, wire.MaxValueBytes)}
		req.ID, req.Deadline, req.Options.TTL = wire.WriteID{Session: wire.SessionID(key), Seq: 1}, clock.Never, ttl
		s.Submit(req, func(wire.Response) {})
		l.run(s, 10*time.Millisecond)
	}
	list := func(want string, mayRead bool) {
		t.Helper()
		var got, from []byte
		for more := true; more; more = len(from) > 0 {
			page := wire.Response{Code: wire.Unknown}
			l.readBytes = 0
			s.Submit(&wire.Request{Op: wire.Scan, Range: ranges.FirstRange, Key: from, Deadline: clock.Never, Options: wire.Options{Flags: wire.KeysOnly}}, func(resp wire.Response) { page = resp })
			l.run(s, 10*time.Millisecond)
			if page.Code != wire.OK || page.Size() != len(page.Pairs) || mayRead && len(page.Pairs) > 4 || !mayRead && l.readBytes > 0 {
				t.Fatalf("a page has code %d, %d keys and %d bytes, for which %d were read", page.Code, len(page.Pairs), page.Size(), l.readBytes)
			}
			for _, pair := range page.Pairs {
				got = append(got, pair.Key...)
			}
			from = page.Resume
		}
		if string(got) != want {
			t.Errorf("the keys are %q, not %q", got, want)
		}
	}
	for _, key := range []byte("abcdefghijkl") {
		put(key, 0)
	}
	list("abcdefghijkl", false)
	put('m', time.Millisecond)
	put('n', time.Hour)
	list("abcdefghijkln", true)
}
