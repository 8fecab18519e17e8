package node

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/resp"
)

// A redisDoor serves the --resp port for the whole of a life, also before it has a
// router. Were the port left unread until then, commands would wait in their sockets,
// to be applied long after their clients had given up.
type redisDoor struct {
	router  atomic.Pointer[router.Router]
	courier resp.Courier
	ready   func() error
	unfit   func() error // Why the node cannot serve, although it has a router.
	stop    func()       // Answers the commands that have begun. It may be called twice.

	mu    sync.Mutex
	early list.List // Of earlyCommands, in order of arrival. Empty once router is set.
}

// An earlyCommand waits for the router. It may be started only if its timer can still be stopped.
type earlyCommand struct {
	timer *time.Timer
	start func(*router.Router)
}

// serve calls start with the router, or else refuse. Commands start in the order in which they came.
func (d *redisDoor) serve(timeout time.Duration, start func(*router.Router), refuse func(error)) {
	if why := d.unfit(); why != nil {
		refuse(why)
		return
	}
	d.mu.Lock()
	if r := d.router.Load(); r != nil {
		d.mu.Unlock()
		start(r)
		return
	}
	defer d.mu.Unlock()
	// A restart is usually over in a moment, and should fail nothing.
	place := d.early.PushBack(nil)
	place.Value = earlyCommand{start: start, timer: time.AfterFunc(timeout/2, func() {
		d.mu.Lock()
		d.early.Remove(place)
		d.mu.Unlock()
		refuse(cmp.Or(d.ready(), errors.New("this node is starting")))
	})}
}

// route starts the commands that have waited for r, and then lets new ones go straight to it.
func (d *redisDoor) route(r *router.Router) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.early.Len() > 0 {
		if c := d.early.Remove(d.early.Front()).(earlyCommand); c.timer.Stop() {
			d.mu.Unlock() // An answer may come at once, and start another command.
			c.start(r)
			d.mu.Lock()
		}
	}
	d.router.Store(r)
}

// Start implements resp.Backend.
func (d *redisDoor) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	began := time.Now()
	d.serve(timeout,
		func(r *router.Router) { r.Start(req, max(timeout-time.Since(began), 1), done) },
		func(why error) { done(wire.Response{}, fmt.Errorf("%w: %w", router.ErrNotApplied, why)) })
}

// Push implements resp.Backend.
func (d *redisDoor) Push(cmd *router.Command, now clock.Time) (waiting <-chan struct{}) {
	if r := d.router.Load(); r != nil && d.unfit() == nil {
		return r.Push(cmd, now)
	}
	d.serve(cmd.Timeout, func(r *router.Router) { r.Push(cmd, clock.Now()) }, cmd.Refuse)
	return nil
}

// openRedis starts answering Redis clients.
func (l *life) openRedis() {
	l.redis = &redisDoor{ready: l.ready, unfit: l.cannotServe, stop: func() {}}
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
		Seeds: []string{w.ports.native.Addr().String()}, TLS: w.cfg.Keys.Dialing(), Dialer: w.cfg.Platform.Dialer, Cluster: w.id.Cluster,
		Self: w.id.Node, DialPeer: w.peers.Dial, Get: native.get, Bracket: &w.redis.courier,
	})
	w.redis.route(r)
	// The door now closes ahead of the store, which its last commands need.
	w.onClose(func() {
		w.redis.stop()
		r.Close()
	})
}
