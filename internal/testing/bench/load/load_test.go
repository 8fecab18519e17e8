package load

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
	"github.com/drover-kv/drover/internal/testing/workload"
)

var (
	layout = workload.Layout{Seed: 1, Depots: 4, Ranges: 3}
	rates  = workload.Rates{Writes: 300, Hot: 100, Reads: 300}
)

func quiet(int, int) {}

type senderFunc func(wire.Request, time.Duration, func(wire.Response, error))

func (f senderFunc) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	f(req, timeout, done)
}

// scribbling overwrites the slices of each response once its callback has returned, as a
// client that reuses its buffers does.
func scribbling(send Sender) Sender {
	return senderFunc(func(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
		send.Start(req, timeout, func(resp wire.Response, err error) {
			lent := resp.Clone()
			done(lent, err)
			clear(lent.Value)
			clear(lent.Resume)
			for _, p := range lent.Pairs {
				clear(p.Key)
				clear(p.Value)
			}
		})
	})
}

func preloaded(t *testing.T) Sender {
	c, err := client.Dial(t.Context(), routertest.New(t, 3).Addrs(1, 2, 3))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	r := scribbling(Native(c))
	if _, err := Open(t.Context(), r, workload.Whole, quiet); err == nil {
		t.Fatal("opened an empty cluster")
	}
	d, err := NewDriver(r, layout, workload.Whole)
	if err == nil {
		err = d.Preload(t.Context(), quiet)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func run(t *testing.T, send Sender) *Result {
	d, err := Open(t.Context(), send, workload.Whole, quiet)
	if err != nil {
		t.Fatal(err)
	}
	loop := d.Start(rates)
	time.Sleep(time.Second)
	return loop.Finish(t.Context(), t.TempDir(), quiet)
}

func TestLoadsFollowOneAnother(t *testing.T) {
	r := preloaded(t)
	for range 2 {
		result := run(t, r)
		if w := result.Series.Window(result.Series.Bounds()); len(result.Problems) > 0 || w.Failed > 0 || w.WritesPerS == 0 || result.SharedOps == 0 {
			t.Fatalf("got %+v and %+v", result, w)
		}
	}
}

func TestLostWritesAreReported(t *testing.T) {
	r := preloaded(t)
	result := run(t, senderFunc(func(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
		if req.Op == wire.Put && bytes.HasPrefix(req.Key, []byte("hot/")) {
			done(wire.Response{}, nil)
			return
		}
		r.Start(req, timeout, done)
	}))
	if result.Violations == 0 || !strings.Contains(result.Problems[0], "stale") {
		t.Errorf("got %+v", result)
	}
}

// A generator that timed requests from their sending would see nothing of this.
func TestABlockedSenderCountsAgainstWhatFellDue(t *testing.T) {
	r := preloaded(t)
	var until atomic.Pointer[time.Time]
	result := run(t, senderFunc(func(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
		if bytes.HasPrefix(req.Key, []byte("hot/")) {
			until.CompareAndSwap(nil, new(time.Now().Add(500*time.Millisecond)))
			time.Sleep(time.Until(*until.Load()))
		}
		r.Start(req, timeout, done)
	}))
	if w := result.Series.Window(result.Series.Bounds()); w.ReadP99Ms < 200 || w.LagP99Ms < 200 {
		t.Errorf("got %+v", w)
	}
}
