package router

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// Callers who send in bulk can have more outstanding than the router or a node will
// take, and yet would rather be slowed than refused. They wait for their turn at a
// range well before any such limit. A range with nothing outstanding is never
// crowded, so one that is busy or in trouble keeps nobody from the others.
//
// Weights are bytes, and callWeight more for each call.
const (
	callWeight = 1 << 10

	// A range may have rangeCrowd, but only modestCrowd once the router has
	// routerCrowd, and a single call once the router has three times that.
	rangeCrowd  = 8 << 20
	routerCrowd = 16 << 20
	modestCrowd = 32 << 10

	// A turn is good for this much, so that a pipeline is not woken for each call.
	turnWeight = 64 << 10

	// routeCheck is how often a caller looks whether its key has a route yet.
	routeCheck = 5 * time.Millisecond
)

// A Turn is one caller's leave to send without looking for crowds. The zero Turn
// is ready for use. It is not safe for concurrent use.
type Turn struct {
	left int64
	at   *rangeState // Where the caller was last stopped; nil for a key without a route.
}

// A line is the callers who wait for a range. It is guarded by the range's lock.
//
// Invariant: if any wait, the range has calls or promised turns, whose end moves them on.
type line struct {
	waiting  []*place
	promised int64 // To callers who have been woken, and have yet to run.
}

type place struct {
	weight int64
	called chan struct{}
}

// TryQueue is Queue, unless the request's range is crowded. Then it does nothing and
// returns false; after Await, it will not.
func (r *Router) TryQueue(t *Turn, req wire.Request, now clock.Time, timeout time.Duration, done func(wire.Response, error)) bool {
	home, ok := r.table.find(req.Key, req.Range == ranges.SystemRange)
	if ok && r.getHere(home, &req, done) {
		return true
	}
	switch weight := callWeight + int64(req.Size()); {
	case t.left > 0:
		t.left -= weight
	case ok && home.crowded():
		t.at, t.left = home, -weight
		return false
	case !ok && r.weight() >= rangeCrowd:
		t.at = nil
		return false
	}
	if c := r.begin(&req, now, timeout, done); c.enter() {
		c.attemptAt(home, ok, true)
	}
	return true
}

// Await waits for a turn where TryQueue was stopped. After limit, it takes one anyway.
func (r *Router) Await(t *Turn, limit time.Duration) {
	if t.at != nil {
		t.at.await(max(-t.left, turnWeight), limit)
		t.left = turnWeight
		return
	}
	for began := time.Now(); r.weight() >= rangeCrowd && time.Since(began) < limit; {
		time.Sleep(routeCheck)
	}
	t.left = 1
}

func (r *Router) weight() int64 { return r.bytes.Load() + r.calls.Load()*callWeight }

func (s *rangeState) crowded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.line.waiting) > 0 || s.full()
}

// full counts a call as at least a row, since an answer may be one. mu must be held.
func (s *rangeState) full() bool {
	weight := s.bytes + s.calls*max(callWeight, s.rowBytes.Load()) + s.line.promised
	if weight == 0 {
		return false
	}
	all := s.router.weight()
	return weight >= rangeCrowd || weight >= modestCrowd && all >= routerCrowd || all >= 3*routerCrowd
}

func (s *rangeState) await(weight int64, limit time.Duration) {
	p := &place{weight: weight, called: make(chan struct{})}
	s.mu.Lock()
	s.line.waiting = append(s.line.waiting, p)
	s.callNext()
	s.mu.Unlock()

	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-p.called:
	case <-timer.C:
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-p.called:
		s.line.promised -= weight
	default:
		i := slices.Index(s.line.waiting, p)
		s.line.waiting = slices.Delete(s.line.waiting, i, i+1)
	}
	if s.calls == 0 {
		s.callNext() // Otherwise the end of a call will, by when this caller's are counted.
	}
}

// callNext wakes those for whom there is room. mu must be held.
func (s *rangeState) callNext() {
	for l := &s.line; len(l.waiting) > 0 && !s.full(); {
		l.promised += l.waiting[0].weight
		close(l.waiting[0].called)
		if l.waiting[0], l.waiting = nil, l.waiting[1:]; len(l.waiting) == 0 {
			l.waiting = nil
		}
	}
}
