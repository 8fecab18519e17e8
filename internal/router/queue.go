package router

import (
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

// Queue is Start for a goroutine that will do the work itself, so that no other
// has to wake. It must call Flush before it next waits, and Queue may run
// Config.Get. The timeout counts from now, a recent reading of the clock.
func (r *Router) Queue(req wire.Request, now clock.Time, timeout time.Duration, done func(wire.Response, error)) {
	home, ok := r.table.find(req.Key, req.Range == ranges.SystemRange)
	if ok && r.getHere(home, &req, done) {
		return
	}
	if c := r.begin(&req, now, timeout, receiverFunc(done)); c.enter() {
		c.attemptAt(home, ok, true)
	}
}

// getHere reports whether it has served req through Config.Get.
func (r *Router) getHere(home *rangeState, req *wire.Request, done func(wire.Response, error)) bool {
	if req.Op != wire.Get || r.get == nil || home.knownLeader() != r.self {
		return false
	}
	resp, served := r.get(home.id, req.Key)
	if served {
		done(resp, nil)
	}
	return served
}

// Flush sends what has been queued, by anyone. It never blocks.
func (r *Router) Flush() {
	for conn := r.unflushed.take(); conn != nil; conn = r.unflushed.take() {
		conn.Flush()
	}
}

// unflushed is the connections that are owed a Flush. There are few, since each
// caller that adds any empties it.
type unflushed struct {
	mu    sync.Mutex
	conns []*transport.Conn
}

func (u *unflushed) add(conn *transport.Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !slices.Contains(u.conns, conn) {
		u.conns = append(u.conns, conn)
	}
}

func (u *unflushed) take() (conn *transport.Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if last := len(u.conns) - 1; last >= 0 {
		conn, u.conns[last], u.conns = u.conns[last], nil, u.conns[:last]
	}
	return conn
}
