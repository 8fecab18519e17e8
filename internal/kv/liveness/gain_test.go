package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A trio is three trackers that share a range. Each heartbeat takes from half of delay up to all of it.
type trio struct {
	random   *rand.Rand
	delay    time.Duration
	now      time.Duration
	trackers [3]*Tracker
	clocks   [3]clock.Time
	gainPPM  [3]time.Duration
	inFlight []trioBeat
	sent     int
}

type trioBeat struct {
	arrives  time.Duration
	from, to int
	beat     wire.Heartbeat
}

func (*trio) Withdrawn(ranges.NodeID) {}
func (*trio) Changed(ranges.NodeID)   {}

func newTrio(delay time.Duration) *trio {
	c := &trio{random: rand.New(rand.NewPCG(1, 2)), delay: delay}
	for i := range c.trackers {
		c.clocks[i] = clock.Time(time.Duration(i+1) * time.Hour)
		c.trackers[i] = New(1, 0, c.clocks[i].Add(time.Duration(i)*Interval/3), c)
		c.trackers[i].Share(ranges.NodeID((i+1)%3+1), 1)
		c.trackers[i].Share(ranges.NodeID((i+2)%3+1), 1)
	}
	return c
}

// run returns the most that the first node's agreed clock gains on true time between any two moments, and the most that it loses.
func (c *trio) run(d time.Duration) (gained, lost time.Duration) {
	const step = 500 * time.Microsecond
	lead := func() time.Duration { return time.Duration(c.trackers[0].Agreed(c.clocks[0])) - c.now }
	least, most := lead(), lead()
	for range d / step {
		c.now += step
		for i := range c.clocks {
			c.clocks[i] = c.clocks[i].Add(step + step*c.gainPPM[i]/1e6)
		}
		c.inFlight = slices.DeleteFunc(c.inFlight, func(b trioBeat) bool {
			if b.arrives <= c.now {
				c.trackers[b.to].Receive(ranges.NodeID(b.from+1), &b.beat, c.clocks[b.to])
			}
			return b.arrives <= c.now
		})
		for i, t := range c.trackers {
			t.Tick(c.clocks[i], wire.Heartbeat{Healthy: true}, func(to ranges.NodeID, b *wire.Heartbeat) {
				c.sent++
				c.inFlight = append(c.inFlight, trioBeat{c.now + c.delay - time.Duration(c.random.Int64N(int64(c.delay/2))), i, int(to) - 1, *b})
			})
		}
		least, most = min(least, lead()), max(most, lead())
		gained, lost = max(gained, lead()-least), max(lost, most-lead())
	}
	return gained, lost
}

func TestNoDelayMakesAClockSeemFast(t *testing.T) {
	c := newTrio(0)
	for range 100 {
		c.delay = time.Millisecond << c.random.IntN(13)
		if gained, lost := c.run(3 * time.Second); gained != 0 || lost != 0 {
			t.Fatalf("by %v, sound clocks have agreed on a gain of %v, and a loss of %v", c.now, gained, lost)
		}
	}
}

func TestOneWrongClockDoesNotSetThePace(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond / 2, 10 * time.Millisecond, 50 * time.Millisecond} {
		c := newTrio(delay)
		for _, gainPPM := range [][3]time.Duration{{}, {10_000}, {2000}, {10_000}, {}, {1000}, {0, -10_000}, {0, 10_000}, {0, -500_000}, {}} {
			c.gainPPM, c.sent = gainPPM, 0
			gained, lost := c.run(3 * time.Minute)
			t.Logf("delay %v, gains %d: gained %v, lost %v, %d heartbeats", delay, gainPPM, gained, lost, c.sent)
			if gained > 10*time.Millisecond+6*delay || lost > 30*time.Millisecond+10*delay {
				t.Error("that is more than it takes to find a new rate")
			}
		}
	}
}
