package router

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
)

const (
	grain = 50 * time.Millisecond

	// slots reach further than patience, which is the latest first alarm.
	slots = 128

	// There are several wheels only so that callers seldom meet at a lock.
	wheels = 8
)

// A wheel keeps calls until their alarms are nearly due, and only then gives each a
// timer. Hardly any call lasts that long. With a timer each from the start, a backlog
// cost its client a fifth of its CPU, which the nodes needed to work it off.
//
// Invariant: a call that has not ended is in a slot, has a timer, or is about to be
// given one by turn. If any slot has a page, a turn is due.
type wheel struct {
	mu      sync.Mutex // Taken after a call's.
	slots   [slots]*page
	pages   int
	turning bool
	emptied int64 // The latest grain whose slot has been.
}

// A page is part of a slot. A call that ends clears its own cell, and so needs no lock.
type page struct {
	cells [62]atomic.Pointer[call] // With the other fields, 512 bytes.
	used  int
	older *page
}

// An alarm is a call's next one. The call's lock guards it.
type alarm struct {
	due   clock.Time
	cell  *atomic.Pointer[call] // Its place in a wheel, until it has a timer.
	timer *time.Timer
}

func grainOf(t clock.Time) int64 { return int64(t) / int64(grain) }

// setAlarm has c ring a while after now. c must be locked.
func (c *call) setAlarm(now clock.Time, while time.Duration) {
	c.alarm.due = now.Add(while)
	if !c.router.wheels[rand.IntN(wheels)].add(c, now) {
		c.startTimer()
	}
}

func (c *call) startTimer() { c.alarm.timer = time.AfterFunc(c.alarm.due.Sub(clock.Now()), c.ring) }

// stopAlarm is for a locked call that has ended.
func (c *call) stopAlarm() {
	if c.alarm.timer != nil {
		c.alarm.timer.Stop()
	} else {
		c.alarm.cell.Store(nil)
	}
}

// add returns false if c's alarm is too near.
func (w *wheel) add(c *call, now clock.Time) bool {
	at := grainOf(c.alarm.due) - 2 // A turn may come a grain late, and then take a while.
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.turning {
		w.turning, w.emptied = true, grainOf(now)
		time.AfterFunc(grain, w.turn)
	}
	if at <= w.emptied {
		return false
	}
	p := w.slots[at%slots]
	if p == nil || p.used == len(p.cells) {
		p = &page{older: p}
		w.slots[at%slots] = p
		w.pages++
	}
	c.alarm.cell = &p.cells[p.used]
	c.alarm.cell.Store(c)
	p.used++
	return true
}

// turn empties the slots whose time has come. After a long pause it may meet calls
// that are a whole revolution early, and their timers are right all the same.
func (w *wheel) turn() {
	var near []*page
	now := grainOf(clock.Now())
	w.mu.Lock()
	for w.emptied = max(w.emptied, now-slots); w.emptied < now; {
		w.emptied++
		for p := w.slots[w.emptied%slots]; p != nil; p = p.older {
			near = append(near, p)
		}
		w.slots[w.emptied%slots] = nil
	}
	w.pages -= len(near)
	w.turning = w.pages > 0
	if w.turning {
		time.AfterFunc(grain, w.turn)
	}
	w.mu.Unlock()
	for _, p := range near {
		for i := range p.used {
			if c := p.cells[i].Swap(nil); c != nil && c.lock() {
				c.startTimer()
				c.mu.Unlock()
			}
		}
	}
}
