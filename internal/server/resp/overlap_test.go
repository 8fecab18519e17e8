package resp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// An overtaking Backend holds back the scan from "a" until that from "b" has been answered, and another client has made a write.
type overtaking struct {
	*fake
	write wire.Request
	held  func()
	fromB atomic.Int32
}

func (b *overtaking) StartFor(_ admission.Party, req wire.Request, _ time.Duration, done func(wire.Response, error)) {
	answer := func() { done(b.apply(req), nil) }
	if string(req.Key) == "a" {
		b.held = answer
		return
	}
	overtakes := string(req.Key) == "b" && b.fromB.Add(1) == 1
	answer()
	if overtakes {
		b.apply(b.write)
		b.held()
	}
}

func TestOverlappingRangesRunTogetherAndNeverGoBack(t *testing.T) {
	for _, c := range []struct {
		op                 wire.Op
		key, first, second string
		reads              int32
	}{
		{wire.Put, "z", "['c' '0' 'e' '0']", "['c' '0' 'e' '0' 'g' '0']", 1},
		{wire.Put, "g", "['c' '0' 'e' '0']", "['c' '0' 'e' '0' 'g' '0']", 1}, // The first has not read so far.
		{wire.Put, "a", "['a' '1' 'c' '0']", "['c' '0' 'e' '0' 'g' '0']", 1},
		{wire.Put, "e", "['c' '0' 'e' '1']", "['c' '0' 'e' '1' 'g' '0']", 2},
		{wire.Put, "b", "['b' '1' 'c' '0']", "['b' '1' 'c' '0' 'e' '0']", 2},
		{wire.DeleteIfPresent, "e", "['c' '0' 'g' '0']", "['c' '0' 'g' '0']", 2},
	} {
		b := &overtaking{write: wire.Request{Op: c.op, Key: []byte(c.key), Value: []byte("1")}}
		client := open(t, func(d *frontend) { b.fake, d.Backend, d.budget = d.fake, b, time.Hour }).dial()
		client.script("MSET c 0 e 0 g 0 => OK")
		client.script("RANGE a '' LIMIT 2 => " + c.first + "\nRANGE b '' LIMIT 3 => " + c.second)
		if got := b.fromB.Load(); got != c.reads {
			t.Errorf("after a write of %s the second has read %d times, want %d", c.key, got, c.reads)
		}
	}
}

func TestRangesInReverseAreComparedDownToTheirLastKeys(t *testing.T) {
	found := func(end string, limit int, keys string) *finding {
		s := scan{end: []byte(end), limit: limit, read: len(keys), reverse: true}
		for _, key := range []byte(keys) {
			s.pages = append(s.pages, nil, encodePage([]wire.Pair{{Key: []byte{key}, Value: make([]byte, wire.MaxValueBytes)}}, false))
		}
		return s.finding()
	}
	first := found("", 3, "gec")
	for i, c := range []struct {
		second  *finding
		differs bool
	}{{found("f", 3, "eca"), false}, {found("c", 1, "a"), false}, {found("f", 2, "ea"), true}, {found("f", 2, "e"), true}, {found("f", 2, "ed"), true}} {
		if c.second.mayDifferFrom(first) != c.differs {
			t.Errorf("case %d: want it to differ: %v", i, c.differs)
		}
	}
}
