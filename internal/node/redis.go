package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/resp"
	"github.com/drover-kv/drover/internal/router"
	"github.com/drover-kv/drover/internal/wire"
)

// A redisDoor serves the --resp port for the whole of a life, also before it has a
// router. Were the port left unread until then, commands would wait in their sockets,
// to be applied long after their clients had given up.
type redisDoor struct {
	router  atomic.Pointer[router.Router]
	routed  chan struct{} // Closed once router is set.
	courier resp.Courier
	ready   func() error
	unfit   func() error // Why the node cannot serve, although it has a router.
	stop    func()       // Answers the commands that have begun. It may be called twice.
}

// Start implements resp.Backend.
func (d *redisDoor) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	if why := d.unfit(); why != nil {
		go done(wire.Response{}, fmt.Errorf("%w: %w", router.ErrNotApplied, why)) // The caller may hold locks that done takes.
		return
	}
	if r := d.router.Load(); r != nil {
		r.Start(req, timeout, done)
		return
	}
	// A restart is usually over in a moment, and should fail nothing.
	go func() {
		began := time.Now()
		select {
		case <-d.routed:
		case <-time.After(timeout / 2):
		}
		if r, left := d.router.Load(), timeout-time.Since(began); r != nil && left > 0 {
			r.Start(req, left, done)
			return
		}
		why := cmp.Or(d.ready(), errors.New("this node is starting"))
		done(wire.Response{}, fmt.Errorf("%w: %w", router.ErrNotApplied, why))
	}()
}

// TryQueue implements resp.Backend.
func (d *redisDoor) TryQueue(t *router.Turn, req wire.Request, now clock.Time, timeout time.Duration, done func(wire.Response, error)) bool {
	if r := d.router.Load(); r != nil && d.unfit() == nil {
		return r.TryQueue(t, req, now, timeout, done)
	}
	d.Start(req, timeout, done)
	return true
}

// openRedis starts answering Redis clients.
func (l *life) openRedis() {
	l.redis = &redisDoor{routed: make(chan struct{}), ready: l.ready, unfit: l.cannotServe, stop: func() {}}
	if l.ports.resp == nil {
		return
	}
	cfg := resp.Config{
		Backend: l.redis, Courier: &l.redis.courier, TLS: l.cfg.Keys.ServingGuests(), Auth: redisAccess(l.cfg.Keys),
		Version: l.cfg.Version, Quota: l.quota,
	}
	l.redis.stop = l.spawn(func(ctx context.Context) {
		if err := resp.Serve(ctx, l.ports.resp, cfg); err != nil {
			l.fail(fmt.Errorf("serve Redis clients: %w", err))
		}
	})
}

// routeRedis starts carrying out their commands.
func (w *worker) routeRedis(native *door) {
	if w.ports.resp == nil {
		return
	}
	r := router.New(router.Config{
		Seeds: []string{w.ports.native.Addr().String()}, TLS: w.cfg.Keys.Dialing(), Cluster: w.id.Cluster,
		Self: w.id.Node, DialPeer: w.peers.Dial, Get: native.get, Bracket: &w.redis.courier,
	})
	w.redis.router.Store(r)
	close(w.redis.routed)
	// The door now closes ahead of the store, which its last commands need.
	w.onClose(func() {
		w.redis.stop()
		r.Close()
	})
}
