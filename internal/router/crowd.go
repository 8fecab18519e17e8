package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Callers who send in bulk can have more outstanding than the router or a node will
// take, and yet would rather be slowed than refused. They wait in line well before
// any such limit. Each range has a line, so that one which is busy or in trouble
// keeps nobody from the others. The router has one for small calls and one for large.
//
// Weights are bytes, and callWeight more for each call.
const (
	callWeight = 1 << 10

	rangeCrowd  = 2 << 20
	routerCrowd = 4 * rangeCrowd

	// A caller who sends no more than this at a time skips the router's lines.
	modestWeight = 8 << 10

	// A turn is good for this much, so that a pipeline is not woken for each call.
	turnWeight = 64 << 10
)

// A Turn follows one caller through the lines. The zero Turn is ready for use. It is
// not safe for concurrent use.
type Turn struct {
	sent int64 // Since the last End.
	left int64 // What may be sent without a look at any line.
	vain bool  // It has waited in vain, so is refused wherever it would have to wait.
	// It has waited its turn, and has sent in bulk ever since. The lines bound what
	// it has outstanding, so a connection's window need not refuse it as well.
	slowed bool

	at       *line // Where the caller was last stopped.
	weight   int64 // What it waits for there.
	promised bool  // That is counted until the turn ends, lest others be called in its place.
}

// passes reports whether the caller may start a call of the given size now. If so, it must
// call sentOne once that call is counted.
func (t *Turn) passes(r *Router, home *rangeState, found bool, size int64) bool {
	weight := size + callWeight
	t.sent += weight
	switch {
	case t.left > 0:
		t.left -= weight
		return true
	case found && home.line.crowded():
		t.at = &home.line
	case t.sent > modestWeight && r.lineFor(size).crowded():
		t.at = r.lineFor(size)
	default:
		return true
	}
	t.weight = max(weight, turnWeight)
	return false
}

func (t *Turn) sentOne() {
	if t.left <= 0 {
		t.giveBack()
	}
}

// Await waits where TryPush stopped, for at most limit.
func (t *Turn) Await(limit time.Duration) {
	if t.at.await(t.weight, limit) {
		t.promised, t.slowed, t.left = true, true, turnWeight
	} else {
		t.vain = true
	}
}

// End must be called before the caller waits for anything.
func (t *Turn) End() {
	t.slowed = t.slowed && (t.promised || t.sent == 0 || t.sent > modestWeight)
	t.sent, t.vain = 0, false
	t.giveBack()
}

func (t *Turn) giveBack() {
	if t.left = 0; t.promised {
		t.promised = false
		t.at.promised.Add(-t.weight)
		t.at.moveOn()
	}
}

// A line is callers who wait, in order, for a weight to fall below a limit.
//
// Invariant: if any wait, there is weight or a promise, whose end calls moveOn.
type line struct {
	limit    int64
	weight   atomic.Int64 // Of outstanding calls.
	promised atomic.Int64 // To callers whose turn it is.
	length   atomic.Int32

	mu      sync.Mutex
	waiting []*place
}

type place struct {
	weight int64
	called chan struct{}
}

func (r *Router) lineFor(size int64) *line {
	if size >= bulkBytes {
		return &r.large
	}
	return &r.small
}

func (l *line) full() bool    { return l.weight.Load()+l.promised.Load() >= l.limit }
func (l *line) crowded() bool { return l.length.Load() > 0 || l.full() }

func (l *line) enter(size int64) { l.weight.Add(size + callWeight) }

func (l *line) leave(size int64) {
	l.weight.Add(-size - callWeight)
	l.moveOn()
}

// moveOn wakes those for whom there is room.
func (l *line) moveOn() {
	if l.length.Load() == 0 || l.full() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 && !l.full() {
		l.promised.Add(l.waiting[0].weight)
		close(l.waiting[0].called)
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		l.length.Add(-1)
	}
}

// await reports whether weight has been promised.
func (l *line) await(weight int64, limit time.Duration) bool {
	p := &place{weight: weight, called: make(chan struct{})}
	l.mu.Lock()
	l.waiting = append(l.waiting, p)
	l.length.Add(1)
	l.mu.Unlock()
	l.moveOn()

	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-p.called:
		return true
	case <-timer.C:
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.waiting, p)
	if i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.length.Add(-1)
	}
	return i < 0
}
