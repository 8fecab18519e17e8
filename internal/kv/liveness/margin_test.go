package liveness

import (
	"math"
	"testing"
	"time"
)

// runWithMargins asks the first node for its margin all the time. It returns the most by which its agreed clock
// has outgrown one, how much that clock has lost in all, and the last margin.
func (c *trio) runWithMargins(rounds int, each func(round int) time.Duration) (excess, lost, margin time.Duration) {
	const step = 5 * time.Millisecond
	lead := func() time.Duration { return time.Duration(c.trackers[0].Agreed(c.clocks[0])) - c.now }
	first, allowed := lead(), time.Duration(math.MaxInt64)
	excess = math.MinInt64
	for round := range rounds {
		for range each(round) / step {
			margin = c.trackers[0].Margin(c.clocks[0])
			allowed = min(allowed, lead()+margin)
			c.run(step)
			excess = max(excess, lead()-allowed)
		}
	}
	return excess, first - lead(), margin
}

func TestNoClockGainsMoreThanTheMargin(t *testing.T) {
	for _, slowest := range []int{1, 4, 8, 12} {
		for wrong := range 3 {
			c := newTrio(time.Millisecond)
			excess, lost, _ := c.runWithMargins(60, func(int) time.Duration {
				c.delay = time.Millisecond << c.random.IntN(slowest)
				c.gainPPM[wrong] = []time.Duration{10_000, 10_000, 10_000, 3000, 0, 0, -10_000, -500_000}[c.random.IntN(8)]
				return 200 * time.Millisecond << c.random.IntN(6)
			})
			t.Logf("delays up to %v, clock %d wrong: excess %v, lost %v in %v", time.Millisecond<<(slowest-1), wrong, excess, lost, c.now)
			if excess > 0 {
				t.Error("the agreed clock has outgrown a margin")
			}
		}
	}
}

func TestMarginsCostSoundClocksNoTime(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		c := newTrio(delay)
		_, atFirst, _ := c.runWithMargins(1, func(int) time.Duration { return time.Minute })
		_, later, margin := c.runWithMargins(1, func(int) time.Duration { return 5 * time.Minute })
		t.Logf("delay %v: lost %v in the first minute and %v in the next five, with a margin of %v", delay, atFirst, later, margin)
		if atFirst > 2*delay || later > delay/4 || margin > leastMargin+5*time.Millisecond+5*delay {
			t.Error("that is more than it takes to learn the round trip")
		}
	}
}
