// Package pace decides how fast a node may move data.
//
// A Controller is pure: it is told what happened in each window and returns a
// rate. It has no target latency to tune. It learns what latency this node has
// when nothing moves, speeds up while latency stays near that, and backs off
// when it does not. See journal/pacing.md.
package pace

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/storage"
)

// A Rate is bytes a second, in each direction.
type Rate float64

const (
	// Period is the length of a window.
	Period = 250 * time.Millisecond

	// Floor is allowed however bad things are, so that moves always finish.
	Floor Rate = 8 << 20

	initial Rate = 24 << 20
	ceiling Rate = 1 << 30

	// The rate settles where about a quarter of the windows are too slow. It
	// cannot aim for none: flushes make some windows slow with nothing moving.
	speedUp  = 1.08
	slowDown = 0.8
	brake    = 0.5

	memoryWindows = 240 // Normal is learned from the last minute of quiet,
	leastWindows  = 8   // and from no less than this,
	recentWindows = 24  // or from only this much, if most of it was above normal.
	settleWindows = 2   // The effects of moving outlast it by this much.
)

// A Signal is a latency that moves must not disturb.
type Signal int

const (
	Write Signal = iota // From a client's write arriving to its answer.
	Sync                // One write and sync of the Raft log.
	Lag                 // How long ready work waits for the protocol loop.
	signals
)

// Latencies holds a 99th percentile for each Signal; zero where it is unknown.
type Latencies [signals]time.Duration

// tolerances say how far above normal each signal may be. Writes are what users
// see. The others matter on followers, and get more room because they are
// noisier and only a part of a write's time.
var tolerances = [signals]struct {
	name    string
	factor  float64
	slack   time.Duration
	assumed time.Duration // Normal, until something better is known.
}{
	Write: {"write latency", 1.25, 250 * time.Microsecond, 10 * time.Millisecond},
	Sync:  {"log sync latency", 2, time.Millisecond, 5 * time.Millisecond},
	Lag:   {"loop lag", 2, time.Millisecond, 5 * time.Millisecond},
}

// A Window is what one node saw during one Period.
type Window struct {
	Latencies Latencies
	Health    storage.Health
	Moved     Rate // In the busier direction.
}

// A Controller's zero value is not usable; call NewController.
//
// Invariant: Floor <= rate <= ceiling, unless a fixed rate is lower or higher.
type Controller struct {
	rate   Rate
	fixed  Rate
	reason string

	quietFor int
	quiet    [signals][]time.Duration // Oldest first.
	own      Latencies
	peers    Latencies
}

// NewController returns a controller that knows nothing yet.
func NewController() *Controller { return &Controller{rate: initial} }

// Rate returns the current rate, and why it was last lowered if that was in the
// latest window.
func (c *Controller) Rate() (rate Rate, reason string) { return c.rate, c.reason }

// Fix sets an operator's rate, which latency does not lower; only storage that
// is falling behind does. Zero returns to feedback.
func (c *Controller) Fix(rate Rate) {
	if rate == c.fixed {
		return
	}
	c.fixed, c.rate = rate, rate
	if rate == 0 {
		c.rate = initial
	}
}

// Normal returns this node's latencies when nothing moves.
func (c *Controller) Normal() Latencies { return c.own }

// Hear takes another node's Normal. A new node gets data before it gets any
// traffic, so it has no other way to know what to expect.
func (c *Controller) Hear(normal Latencies) {
	for s, level := range normal {
		if level > 0 && c.peers[s] == 0 {
			c.peers[s] = level
		} else if level > 0 {
			c.peers[s] += (level - c.peers[s]) / 8
		}
	}
}

// Step takes the window that has just ended.
func (c *Controller) Step(w Window) {
	c.learn(w)
	factor, reason := c.judge(w)
	c.reason = ""
	switch {
	case c.fixed == 0 && w.Moved == 0:
		c.rate += (initial - c.rate) / 16 // What was learned about the rate goes stale.
	case factor < 1:
		c.rate, c.reason = c.rate*factor, reason
	case c.fixed != 0 || w.Moved > c.rate*2/3: // A rate that was not used was not tested.
		c.rate *= factor
	}
	if c.fixed != 0 {
		c.rate = min(max(c.rate, Floor), c.fixed)
	} else {
		c.rate = min(max(c.rate, Floor), ceiling)
	}
}

// learn updates what is normal. Time near the floor counts as quiet: latency that
// backing off did not cure is not ours, and would otherwise hold moves at the
// floor for as long as the load that causes it lasts.
func (c *Controller) learn(w Window) {
	if w.Moved > 0 && c.rate > Floor*3/2 {
		c.quietFor = 0
		return
	}
	if c.quietFor++; c.quietFor <= settleWindows {
		return
	}
	for s, latency := range w.Latencies {
		if latency == 0 {
			continue
		}
		quiet := append(c.quiet[s], latency)
		keep := memoryWindows
		recent := quiet[max(len(quiet)-recentWindows, 0):]
		if quantile(recent, 0.25) > c.own[s] && len(recent) == recentWindows {
			keep = recentWindows // The load has risen, and older windows mislead.
		}
		c.quiet[s] = slices.Delete(quiet, 0, max(len(quiet)-keep, 0))
		if len(c.quiet[s]) >= leastWindows {
			c.own[s] = quantile(c.quiet[s], 0.8)
		}
	}
}

func quantile(samples []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(samples))[int(q*float64(len(samples)))]
}

// judge returns what w says the rate should be multiplied by.
func (c *Controller) judge(w Window) (factor Rate, reason string) {
	switch h := w.Health; {
	case h.Stalled || h.BacklogBytes > 32<<20 || h.Sublevels >= 24:
		return brake, "storage is falling behind"
	case h.Sublevels >= 12 || h.DebtBytes > max(4<<30, h.LiveBytes):
		return slowDown, "compaction debt"
	case c.fixed != 0:
		return speedUp, ""
	}
	for s, t := range tolerances {
		normal := max(c.own[s], c.peers[s])
		if normal == 0 {
			normal = t.assumed
		}
		if w.Latencies[s] > time.Duration(float64(normal)*t.factor)+t.slack {
			return slowDown, t.name
		}
	}
	return speedUp, ""
}
