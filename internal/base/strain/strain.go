// Package strain says how hard a node's loops are working. It is the one measure by which optional work gives way:
// clients' credit, moves, splits and elections. It reads no clock, so the simulator feeds it as a node does.
package strain

import (
	"math"
	"sync"
	"time"
)

// memory is the time in which an average forgets all but a third of what it knew.
const memory = 100 * time.Millisecond

// A Reading is the state of a node's loops over about the last tenth of a second.
type Reading struct {
	// Lag is how long work waits until a round has done it. It goes on rising while the loops stand still.
	Lag time.Duration
	// Busy is the share of all loops' time that goes to rounds, from 0 to 1.
	Busy float64
}

// Lagging reports whether work that can wait should.
func (r Reading) Lagging() bool { return r.Lag > memory/4 }

// AmpleBusy is the most that a node is busy if it has room for another's leaders.
const AmpleBusy = 0.5

// A Gauge is told of each round, and makes Readings. Any goroutine may use it. All times must be from one clock.
type Gauge struct {
	mu      sync.Mutex
	loops   int
	running int           // Rounds that have begun and not ended.
	began   time.Duration // The latest round.
	at      time.Duration // The averages are as of this time.
	busy    float64
	lag     float64
}

// NewGauge returns the gauge of a node with so many loops.
func NewGauge(loops int) *Gauge { return &Gauge{loops: loops} }

// Begin notes the start of a round.
func (g *Gauge) Begin(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(now)
	g.running, g.began = g.running+1, now
}

// End notes the end of a round that took so long. Its oldest work had waited before it began.
func (g *Gauge) End(now, took, waited time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(now)
	g.running--
	// A round counts for as long as it took, since the work that it delays arrives at a steady rate.
	g.lag += float64(waited+took) * (1 - kept(took/time.Duration(g.running+1)))
}

// Read returns the loops' state.
func (g *Gauge) Read(now time.Duration) Reading {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(now)
	r := Reading{Lag: time.Duration(g.lag), Busy: g.busy}
	if g.running > 0 {
		r.Lag = max(r.Lag, now-g.began)
	}
	return r
}

func (g *Gauge) advance(now time.Duration) {
	if now <= g.at {
		return // Another goroutine read the clock later, and came first.
	}
	k := kept(now - g.at)
	g.at, g.lag = now, g.lag*k
	g.busy = g.busy*k + (1-k)*min(float64(g.running)/float64(g.loops), 1)
}

// kept returns the share of an average that outlasts d.
func kept(d time.Duration) float64 { return math.Exp(-float64(d) / float64(memory)) }
