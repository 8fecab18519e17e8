package router

import (
	"sync/atomic"
	"time"
)

// lobbyPoll is far less than the work that a full window holds.
const lobbyPoll = time.Millisecond

// A lobby is calls that wait for room in one place, in order, while the brake is on.
// They have never been sent, and count against no limit but maxWaiting. Their
// patience ends this wait, as it does any other.
//
// It has no lock, since callers come in crowds and the usher would wait behind them.
//
// Invariant: one usher is running exactly while length is not zero.
type lobby struct {
	length atomic.Int32
	latest atomic.Pointer[call] // Those that the usher has yet to take, linked by next.
}

// A room is what a lobby is for: a node's window, a range's limit or the router's.
type room interface{ hasRoom(size int64) bool }

func (n *node) hasRoom(int64) bool {
	conn := n.connected()
	return conn == nil || conn.Admits() // Without one, its calls go elsewhere.
}

func (s *rangeState) hasRoom(size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fits(size)
}

func (r *Router) hasRoom(size int64) bool {
	return r.calls.Load() < maxCalls && r.bytes.Load()+size <= maxBytes
}

// wait leaves a call that has never been sent in l, the lobby of to. Unlocks.
func (c *call) wait(l *lobby, to room) {
	c.leave()
	c.waited = true
	c.router.brake.waiting.Add(1)
	first := l.length.Add(1) == 1
	for c.next = l.latest.Load(); !l.latest.CompareAndSwap(c.next, c); {
		c.next = l.latest.Load()
	}
	c.mu.Unlock()
	if first {
		go l.usher(c.router, to)
	}
}

// usher moves each call on when there is room for it.
func (l *lobby) usher(r *Router, to room) {
	var head *call
	for {
		if head == nil {
			head = l.take()
		}
		c := head
		if c == nil || !c.ended.Load() && !to.hasRoom(c.size) {
			time.Sleep(lobbyPoll)
			continue
		}
		head, c.next = c.next, nil
		c.reenter()
		if r.brake.waiting.Add(-1); l.length.Add(-1) == 0 {
			return
		}
	}
}

// take returns the first of the calls that have come since the last time.
func (l *lobby) take() (first *call) {
	for c := l.latest.Swap(nil); c != nil; {
		c.next, first, c = first, c, c.next
	}
	return first
}

func (c *call) reenter() {
	switch {
	case !c.lock():
	case c.late():
		c.fail(ErrOverloaded)
	case c.enter():
		c.attempt()
	}
}
