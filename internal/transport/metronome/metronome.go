// Package metronome gathers a node's sends into rounds while its machine is short of CPU.
//
// Queues batch by themselves, but only once every core is busy, and by then each
// thread that a request passes through waits milliseconds for one. The metronome
// batches before that. It learns of the shortage from how often it wakes late, and
// holds nothing back while it wakes on time. See journal/metronome.md.
package metronome

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A Class is a kind of send. Forwarded requests are held first: that costs them one
// wait, and the Raft messages that they cause then come in batches anyway.
type Class int

// The classes.
const (
	Requests Class = iota
	Raft
	classes
)

const (
	// slowest is the longest period. Others divide it, and ticks go by the wall clock,
	// so nodes send together and one wake-up serves several. Nothing else rests on that.
	slowest = 2 * time.Millisecond

	// A thread that wakes later than this has waited for a core.
	late = 500 * time.Microsecond

	// memory is how many ticks the share of late ones follows.
	memory = 128

	// With fewer sends than this in memory ticks there is nothing to gather, and
	// the metronome stops until there have been as many more.
	busySends = 512
)

// periods returns how far apart each class's rounds are, given the share of ticks
// that are late. Zero means that sends leave at once.
func periods(lateShare float64) [classes]time.Duration {
	switch {
	case lateShare < 0.05:
		return [classes]time.Duration{}
	case lateShare < 0.07:
		return [classes]time.Duration{Requests: slowest / 4}
	case lateShare < 0.09:
		return [classes]time.Duration{Requests: slowest / 2}
	case lateShare < 0.14:
		return [classes]time.Duration{Requests: slowest}
	case lateShare < 0.18:
		return [classes]time.Duration{Requests: slowest, Raft: slowest / 2}
	default:
		return [classes]time.Duration{Requests: slowest, Raft: slowest}
	}
}

// A Metronome holds nothing until it is run. It is safe for concurrent use.
//
// Invariant: a class has senders due only while its period is not zero, and Run
// calls them within that period.
type Metronome struct {
	sends atomic.Int64  // Since they were last counted.
	busy  chan struct{} // Signalled when sends reaches busySends.

	mu     sync.Mutex
	period [classes]atomic.Int64 // Changed under mu.
	due    [classes][]*Sender

	round []*Sender // Run's own.
}

// New returns a Metronome.
func New() *Metronome { return &Metronome{busy: make(chan struct{}, 1)} }

// Period returns the longest that a send of class c is now held.
func (m *Metronome) Period(c Class) time.Duration { return time.Duration(m.period[c].Load()) }

// A Sender is one connection's place in the rounds. A nil Sender is never held.
type Sender struct {
	metronome *Metronome
	class     Class
	send      func()
	held      atomic.Bool
}

// Sender returns nil if m is. send must not block, and may find nothing to do.
func (m *Metronome) Sender(class Class, send func()) *Sender {
	if m == nil {
		return nil
	}
	return &Sender{metronome: m, class: class, send: send}
}

// Hold follows the queueing of something. It reports whether the next round will
// send that; if not, the caller must.
func (s *Sender) Hold() bool {
	if s == nil {
		return false
	}
	m := s.metronome
	if m.sends.Add(1) == busySends {
		select {
		case m.busy <- struct{}{}:
		default:
		}
	}
	if m.Period(s.class) == 0 {
		return false
	} else if s.held.Load() {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Period(s.class) == 0 {
		return false
	}
	if !s.held.Swap(true) {
		m.due[s.class] = append(m.due[s.class], s)
	}
	return true
}

// Run keeps time until ctx ends.
func (m *Metronome) Run(ctx context.Context) {
	alarm := newAlarm()
	defer alarm.close()
	m.run(ctx, alarm.sleep)
}

func (m *Metronome) run(ctx context.Context, sleep func(time.Duration)) {
	for {
		select {
		case <-m.busy:
			m.tickWhileBusy(ctx, sleep)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Metronome) tickWhileBusy(ctx context.Context, sleep func(time.Duration)) {
	defer m.play(func(Class) bool { return true }, periods(0))
	lateShare := 0.0
	for m.sends.Swap(0) >= busySends {
		for range memory {
			if ctx.Err() != nil {
				return
			}
			began, wait := time.Now(), [classes]time.Duration{}
			for c := range classes {
				period := m.Period(c)
				if period == 0 {
					period = slowest
				}
				wait[c] = period - time.Duration(began.UnixNano())%period
			}
			soonest := min(wait[Requests], wait[Raft])
			sleep(soonest)
			slept := time.Since(began)
			if lateShare -= lateShare / memory; slept > soonest+late {
				lateShare += 1.0 / memory
			}
			m.play(func(c Class) bool { return slept >= wait[c] }, periods(lateShare))
		}
	}
}

// play changes to the next periods, and sends for the classes that are due or
// whose period has changed.
func (m *Metronome) play(due func(Class) bool, next [classes]time.Duration) {
	m.mu.Lock()
	for c := range classes {
		if was := m.period[c].Swap(int64(next[c])); due(c) || was != int64(next[c]) {
			m.round = append(m.round, m.due[c]...)
			clear(m.due[c])
			m.due[c] = m.due[c][:0]
		}
	}
	m.mu.Unlock()
	for _, s := range m.round {
		s.held.Store(false) // First, so that whatever found it held is in this send.
		s.send()
	}
	clear(m.round)
	m.round = m.round[:0]
}
