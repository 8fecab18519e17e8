package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const (
	loadKeys    = 24 // Every fourth is a counter, which shows a write applied twice.
	loadRanges  = 6
	loadClients = 6
)

// A load keeps reading and writing a few keys in several ranges, and records
// all that it sends and gets back.
type load struct {
	cluster
	began   time.Time
	record  lincheck.Record
	stop    context.CancelFunc
	running sync.WaitGroup

	written [loadRanges]atomic.Int64 // Acknowledged writes.
	failed  atomic.Pointer[error]
}

func (c cluster) load() *load {
	c.t.Helper()
	split := []string{"split"}
	for i := 1; i < loadRanges; i++ {
		split = append(split, key(i*loadKeys/loadRanges))
	}
	c.run(split...)
	c.wait()
	ctx, stop := context.WithCancel(c.t.Context())
	l := &load{cluster: c, began: time.Now(), stop: stop}
	for id := range loadClients {
		l.running.Go(func() { l.client(ctx, id) })
	}
	c.t.Cleanup(l.running.Wait)
	l.advances()
	return l
}

// client has a router of its own, so that some clients hold stale routes.
func (l *load) client(ctx context.Context, id int) {
	r := router.New(router.Config{Seeds: l.Addrs()})
	defer r.Close()
	rng := rand.New(rand.NewPCG(1, uint64(id)))
	lastRead := map[int][]byte{}
	for seq := 0; ctx.Err() == nil; seq++ {
		k := rng.IntN(loadKeys)
		req := wire.Request{Op: wire.Get, Key: []byte(key(k))}
		switch roll := rng.IntN(10); {
		case roll < 4:
		case k%4 == 0:
			req.Op, req.Delta = wire.Increment, 1
		case roll == 4:
			req.Op = wire.DeleteIfPresent
		case roll < 7:
			req.Op, req.Expected, req.Value = wire.CompareAndSet, lastRead[k], fmt.Appendf(nil, "%d/%d", id, seq)
		default:
			req.Op, req.Value = wire.Put, fmt.Appendf(nil, "%d/%d", id, seq)
		}
		switch resp, err := l.do(r, id, req); {
		case err != nil:
			l.failed.CompareAndSwap(nil, &err)
		case req.Op.Writes():
			l.written[k*loadRanges/loadKeys].Add(1)
		default:
			lastRead[k] = resp.Value
		}
		time.Sleep(time.Millisecond)
	}
}

func (l *load) do(r *router.Router, client int, req wire.Request) (wire.Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	op := lincheck.Begin(client, &req, time.Since(l.began))
	resp, err := r.Do(ctx, req)
	if errors.Is(err, router.ErrNotApplied) {
		resp = wire.Response{Code: wire.Unavailable}
	} else if err != nil {
		resp = wire.Response{Code: wire.Unknown}
	}
	op.Finish(&resp, time.Since(l.began))
	l.record.Add(op)
	return resp, err
}

// advances waits until every range has taken more writes than could have been
// under way when it was called.
func (l *load) advances() {
	l.t.Helper()
	var goal [loadRanges]int64
	for i := range goal {
		goal[i] = l.written[i].Load() + 4*loadClients
	}
	eventually(l.t, func() error {
		for i := range goal {
			if l.written[i].Load() < goal[i] {
				return fmt.Errorf("range %d of the load takes no writes", i)
			}
		}
		return nil
	})
}

// finish reads every key back, and checks the whole record.
func (l *load) finish() {
	l.t.Helper()
	l.advances()
	l.stop()
	l.running.Wait()
	r := router.New(router.Config{Seeds: l.Addrs()})
	defer r.Close()
	for k := range loadKeys {
		_, err := l.do(r, loadClients, wire.Request{Op: wire.Get, Key: []byte(key(k))})
		check(l.t, err)
	}
	result := lincheck.Check(l.record.Ops(), hangTimeout)
	l.t.Logf("checked %d operations, %d of unknown outcome", result.Ops, result.Unknown)
	check(l.t, result.Err())
	l.sound()
}

// finishUnharmed is finish for a run in which no request may have failed.
func (l *load) finishUnharmed() {
	l.t.Helper()
	l.finish()
	if err := l.failed.Load(); err != nil {
		l.t.Errorf("a request failed: %v", *err)
	}
}
