package pace

import (
	"cmp"
	"math"
	"time"

	"github.com/drover-kv/drover/internal/storage"
)

// A Rate is bytes a second, in each direction.
type Rate float64

const (
	// Period is the length of a window.
	Period = 250 * time.Millisecond

	// Floor is allowed however bad things are, so that moves always finish.
	Floor Rate = 10 << 20

	initial Rate = 16 << 20
	ceiling Rate = 1 << 30

	// A write may be slowed by a tenth for any moves at all, and by up to three
	// tenths for fast ones. So where moving is dear it goes slowly. What counts is the
	// best pace of late: a node that grew stricter as it slowed would stay down.
	leastTolerance      = 1.1
	mostTolerance       = 1.3
	fast           Rate = 64 << 20

	// The rate is multiplied by (allowed ÷ seen) to the power of gain. It settles where
	// latency is at the limit on average, however noisy single windows are.
	gain = 0.25
	// No window counts as more than this many times better or worse than expected.
	outlier = 3

	speedUp  = 1.08 // With no latency to go by.
	slowDown = 0.8
	brake    = 0.5

	memoryWindows = 48  // Normal follows the quiet windows with this lag,
	lullMemory    = 8   // or this in a lull, which is short.
	staleWindows  = 240 // An unused rate returns to the initial one with this lag.
	paceWindows   = 20  // A pace is a mean over about so many,
	bestWindows   = 480 // and the best one fades with this lag.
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

var (
	signalNames = [signals]string{"write latency", "log sync latency", "loop lag"}

	// assumed is normal until something better is known.
	assumed = Latencies{10 * time.Millisecond, 5 * time.Millisecond, 5 * time.Millisecond}
)

// A Window is what one node saw during one Period.
type Window struct {
	Latencies Latencies
	Health    storage.Health
	Moved     Rate // In the busier direction.
	Large     bool // A large snapshot is being received.
	End       time.Time
}

// A Controller sets one node's rate. Its zero value is not usable; call NewController.
//
// Invariant: Floor <= rate <= ceiling, unless a fixed rate is lower or higher.
type Controller struct {
	rate   Rate
	fixed  Rate
	reason string

	pace, best Rate // Of what really moved.

	lull    lull
	settled bool // Nothing moved in the last window either, so its effects are over.

	// Normal is the geometric mean of quiet windows, outliers clipped.
	own, peers Latencies
	samples    [signals]int
}

// NewController returns a controller that knows nothing yet.
func NewController() *Controller { return &Controller{rate: initial} }

// Rate returns the current rate, and why it was last lowered if that was in the
// latest window.
func (c *Controller) Rate() (rate Rate, reason string) {
	if c.lull.on {
		return lullRate, "measuring latency without moves"
	}
	return c.rate, c.reason
}

// Fix sets an operator's rate, which latency does not lower; only storage that
// is falling behind does. Zero returns to feedback.
func (c *Controller) Fix(rate Rate) {
	if rate == c.fixed {
		return
	}
	c.fixed, c.rate, c.lull = rate, rate, lull{}
	if rate == 0 {
		c.rate = initial
	}
}

// Normal returns this node's latencies when nothing moves.
func (c *Controller) Normal() Latencies { return c.own }

// WriteLimit returns the write latency above which moves are slowed.
func (c *Controller) WriteLimit(large bool) time.Duration { return c.limits(large)[Write] }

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
	c.pace += (w.Moved - c.pace) / paceWindows
	c.best = max(c.pace, c.best-c.best/bestWindows)
	if !c.lull.on {
		c.adjust(w)
	}
	c.own[Write] = c.lull.advance(w, c.own[Write], c.peers[Write])
}

func (c *Controller) adjust(w Window) {
	factor, reason := c.judge(w)
	c.reason = ""
	if c.fixed == 0 && w.Moved > 0 && w.Latencies[Write] > 0 && !w.Large {
		c.lull.moving++
	}
	switch {
	case c.fixed == 0 && w.Moved == 0:
		c.rate += (initial - c.rate) / staleWindows
	case factor < 1:
		c.rate, c.reason = c.rate*factor, reason
		if c.fixed == 0 && (c.rate < 2*Floor || w.Large && c.rate < fast*3/4) {
			c.lull.held++
		}
	case c.fixed != 0 || w.Moved > c.rate*2/3: // A rate that was not used was not tested.
		c.rate *= factor
	}
	if c.fixed != 0 {
		c.rate = min(max(c.rate, Floor), c.fixed)
	} else {
		c.rate = min(max(c.rate, Floor), ceiling)
	}
}

// learn updates what is normal. It never learns while data moves, however slowly:
// what the moves cost would become normal, and then allow more of them.
func (c *Controller) learn(w Window) {
	quiet, settled := w.Moved == 0 || c.lull.on, c.settled
	if c.settled = quiet; !quiet || !settled {
		return
	}
	c.lull.observe(w.Latencies[Write])
	memory := memoryWindows
	if c.lull.on {
		memory = lullMemory
	}
	for s, latency := range w.Latencies {
		if latency == 0 {
			continue
		}
		if c.samples[s] = min(c.samples[s]+1, memoryWindows); c.samples[s] == 1 {
			c.own[s] = latency
		}
		weight := 1 / float64(min(c.samples[s], memory))
		c.own[s] = scale(c.own[s], math.Pow(ratio(latency, c.own[s]), weight))
	}
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

func ratio(a, b time.Duration) float64 { return min(max(float64(a)/float64(b), 1.0/outlier), outlier) }

// judge returns what w says the rate should be multiplied by.
func (c *Controller) judge(w Window) (factor Rate, reason string) {
	switch h := w.Health; {
	case h.Stalled || h.BacklogBytes > 32<<20 || h.Sublevels >= 24:
		return brake, "storage is falling behind"
	case h.Sublevels >= 12 || h.DebtBytes > max(4<<30, h.LiveBytes):
		return slowDown, "compaction debt"
	case c.fixed != 0 || w.Latencies == Latencies{}:
		return speedUp, ""
	}
	room := float64(outlier)
	for s, limit := range c.limits(w.Large) {
		if latency := w.Latencies[s]; latency > 0 && ratio(limit, latency) < room {
			room, reason = ratio(limit, latency), signalNames[s]
		}
	}
	return Rate(math.Pow(room, gain)), reason
}

// limits returns how slow each signal may be. Writes are what users see. The others
// stand in for them on followers, and matter once they are a good part of a write.
func (c *Controller) limits(large bool) (limits Latencies) {
	var normal Latencies
	for s := range normal {
		normal[s] = cmp.Or(max(c.own[s], c.peers[s]), assumed[s])
	}
	tolerance := leastTolerance + (mostTolerance-leastTolerance)*float64(min(max(c.rate, c.best)/fast, 1))
	if large { // It holds a slot and pins a log for as long as it crawls.
		tolerance = mostTolerance
	}
	limits[Write] = scale(normal[Write], tolerance) + 250*time.Microsecond
	for _, part := range []Signal{Sync, Lag} {
		limits[part] = max(2*normal[part]+time.Millisecond, limits[Write]*3/4)
	}
	return limits
}
