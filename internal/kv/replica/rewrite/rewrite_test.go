package rewrite

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// cached is the length of every value, or negative if none is in memory.
type cached int

func (c cached) Length([]byte) (int, bool) { return int(c), c >= 0 }

func TestHowManyWritesALeaderTakesBeforeAnyIsApplied(t *testing.T) {
	const offered = 1000
	for name, c := range map[string]struct {
		op     wire.Op
		values cached
		others int64 // What the node's other leaders expect.
		want   int
	}{
		"plain writes":               {wire.Put, -1, 0, offered},
		"rewrites of short values":   {wire.Append, 10, 0, offered},
		"rewrites of long values":    {wire.Append, wire.MaxValueBytes, 0, MaxBytes / wire.MaxValueBytes},
		"rewrites of unknown values": {wire.Append, -1, 0, MaxBytes / wire.MaxValueBytes},
		"one, however busy the node": {wire.Append, 10, 2 * MaxBytes, 1},
	} {
		r, req := viewtest.New(t, viewtest.Voters()), &wire.Request{Op: c.op, Key: []byte("k")}
		var node atomic.Int64
		node.Store(c.others)
		w, taken := NewLedger(&r.Leader, c.values, &node, MaxBytes), 0
		for ; taken < offered && !w.Refuses(new(Draft), req); taken++ {
			var d Draft
			w.AddTo(&d, req)
			r.Append(1)
			w.Proposed(&d)
		}
		if taken != c.want || w.Delays(new(Draft), req, r.Time) != (taken < offered) || w.Delays(new(Draft), req, r.Time.Add(-rewriteWait)) {
			t.Errorf("%s: %d were taken, or the next waits wrongly", name, taken)
		}
		r.Apply()
		w.Applied(0)
		if left := node.Load() - c.others; left != 0 || w.Refuses(new(Draft), req) {
			t.Errorf("%s: %d bytes are still counted", name, left)
		}
	}
}

func TestThePartsOfTransactionsCountAsRewrites(t *testing.T) {
	const offered = 1000
	for op, want := range map[wire.Op]int{wire.Put: offered, wire.Expire: MaxBytes / (2 * wire.MaxValueBytes)} {
		p := intent.Prepare{Part: wire.Transaction{Steps: []wire.Step{{Op: op, Key: []byte("a")}, {Op: op, Key: []byte("b")}}}}
		r, req := viewtest.New(t, viewtest.Voters()), &wire.Request{Op: wire.Prepare, Value: p.Encode()}
		w, taken := NewLedger(&r.Leader, cached(wire.MaxValueBytes), new(atomic.Int64), MaxBytes), 0
		for ; taken < offered && !w.Refuses(new(Draft), req); taken++ {
			var d Draft
			w.AddTo(&d, req)
			r.Append(1)
			w.Proposed(&d)
		}
		if taken != want || w.Refuses(new(Draft), &wire.Request{Op: wire.Resolve}) {
			t.Errorf("op %v: %d were taken, want %d; or a Resolve is refused", op, taken, want)
		}
	}
}

func TestEachReadOfOneValueCounts(t *testing.T) {
	p := intent.Prepare{Part: wire.Transaction{Steps: slices.Repeat([]wire.Step{{Op: wire.Get, Key: []byte("a")}}, 30)}}
	r, d := viewtest.New(t, viewtest.Voters()), new(Draft)
	w := NewLedger(&r.Leader, cached(wire.MaxValueBytes), new(atomic.Int64), MaxBytes)
	w.AddTo(d, &wire.Request{Op: wire.Prepare, Value: p.Encode()})
	if d.bytes != 30*wire.MaxValueBytes {
		t.Errorf("30 reads of the longest value count as %d bytes", d.bytes)
	}
}

func TestASmallNodeTakesFewerRewrites(t *testing.T) {
	const room = 16
	r, req, d := viewtest.New(t, viewtest.Voters()), &wire.Request{Op: wire.Expire, Key: []byte("k")}, new(Draft)
	w, taken := NewLedger(&r.Leader, cached(wire.MaxValueBytes), new(atomic.Int64), room*wire.MaxValueBytes), 0
	for ; !w.Refuses(d, req); taken++ {
		w.AddTo(d, req)
	}
	if taken != room {
		t.Errorf("with room for %d, it took %d", room, taken)
	}
}

func TestASmallNodeTakesAsManyRewritesOfColdShortValues(t *testing.T) {
	r, req, d := viewtest.New(t, viewtest.Voters()), &wire.Request{Op: wire.Expire, Key: []byte("k")}, new(Draft)
	w, taken := NewLedger(&r.Leader, cached(-1), new(atomic.Int64), MaxBytes/16), 0
	for range 100 {
		w.met.See(10)
	}
	for ; !w.Refuses(d, req); taken++ {
		w.AddTo(d, req)
	}
	if want := MaxBytes / leastColdBytes; taken != want {
		t.Errorf("it took %d, want %d", taken, want)
	}
}
