package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

func TestStartRunsEveryOperation(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		cluster.Split("m")
		k, a, b := []byte("k"), []byte("a"), []byte("b")
		for i, step := range []struct {
			op   client.Op
			want string
		}{
			{client.Get(k), `false "" 0 [] "" <nil>`},
			{client.PutIfPresent(k, a), `false "" 0 [] "" <nil>`},
			{client.PutIfAbsent(k, a), `true "" 0 [] "" <nil>`},
			{client.CompareAndSet(k, b, a), `false "" 0 [] "" <nil>`},
			{client.CompareAndSet(k, a, b), `true "" 0 [] "" <nil>`},
			{client.Get(k), `true "b" 0 [] "" <nil>`},
			{client.Increment(k, 1), `false "" 0 [] "" ` + client.ErrNotInteger.Error()},
			{client.Delete(k), `true "" 0 [] "" <nil>`},
			{client.Increment(k, -5), `true "" -5 [] "" <nil>`},
			{client.Put(a, b), `true "" 0 [] "" <nil>`},
			{client.ScanPage(nil, nil, 0), `true "" 0 [{a b} {k -5}] "m" <nil>`},
			{client.ScanPage(nil, k, -1), `true "" 0 [{a b}] "" <nil>`},
			{client.DeleteIfPresent(k), `true "" 0 [] "" <nil>`},
			{client.DeleteIfPresent(k), `false "" 0 [] "" <nil>`},
		} {
			outcome := make(chan string, 1)
			c.Start(step.op, 0, func(r client.Result, err error) {
				outcome <- fmt.Sprintf("%v %q %d %s %q %v", r.OK, r.Value, r.Number, r.Pairs, r.Resume, err)
			})
			if got := <-outcome; got != step.want {
				t.Fatalf("step %d: got %s, want %s", i, got, step.want)
			}
		}
	})
}

func TestStartDoesNotWaitAndKeepsItsTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		if err := c.Warm(t.Context()); err != nil {
			t.Fatal(err)
		}
		cluster.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool { return true })
		outcomes := make(chan error)
		for range 100 {
			c.Start(client.Get([]byte("k")), 200*time.Millisecond, func(_ client.Result, err error) {
				go func() { outcomes <- err }()
			})
		}
		for range 100 {
			if err := <-outcomes; !errors.Is(err, client.ErrNotApplied) || !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("got %v", err)
			}
		}
	})
}
