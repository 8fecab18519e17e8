package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

// Each counter has one writer, so an increment reported as not applied that did
// apply, or one that applied twice, shows in the next result. It uses real sockets and real time, and asserts nothing about either.
func TestOutcomesAreTruthfulUnderChurn(t *testing.T) {
	t.Parallel()
	c, r := start(t, 4)
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		switch rand.N(20) {
		case 0:
			serve()
			call.Answer(wire.Response{Code: wire.Unknown})
		case 1, 2:
			call.Answer(wire.Response{Code: wire.NotLeader + wire.Code(rand.N(7))})
		default:
			return false
		}
		return true
	})
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var keys []string
	for i := range 32 {
		key := fmt.Sprintf("%02d", i)
		keys = append(keys, key)
		writers.Go(func() { countUp(ctx, t, r, key) })
	}
	holders, spare := []ranges.NodeID{1, 2, 3}, ranges.NodeID(4)
	for i, key := range slices.Backward(keys[1:]) {
		victim := ranges.NodeID(1 + i%4)
		c.Split(key)
		c.Move("", holders[i%3], spare)
		holders[i%3], spare = spare, holders[i%3]
		c.Lead("", holders[(i+1)%3])
		if i%10 == 5 {
			c.Pause(victim, true)
			time.Sleep(500 * time.Millisecond)
			c.Pause(victim, false)
		} else if i%5 == 0 {
			c.Kill(victim)
			c.Start(victim)
		}
		time.Sleep(20 * time.Millisecond)
		c.Seen()
	}
	stop()
	writers.Wait()
	if calls := r.calls.Load(); calls != 0 {
		t.Fatalf("%d calls are still counted", calls)
	}
}

func countUp(ctx context.Context, t *testing.T, r *Router, key string) {
	var known, unknown, last int64
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, time.Duration(100<<rand.N(14))*time.Microsecond)
		resp, err := r.Do(attempt, increment(key))
		cancel()
		switch {
		case errors.Is(err, ErrUnknown):
			unknown++
		case err == nil:
			known++
			if resp.Number <= last || resp.Number > known+unknown {
				t.Errorf("%s went from %d to %d, after %d known and %d unknown", key, last, resp.Number, known, unknown)
				return
			}
			last = resp.Number
		}
	}
	if known == 0 {
		t.Errorf("no increment of %s succeeded", key)
	}
}
