package liveness

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
)

// No clock gains more than mostGain, and two that keep within it differ by less than mostApart.
const mostGain, mostApart = 0.01, 0.03

// An agreedClock is a node's clock, slowed to the pace that a majority of the node and its peers keep. It is immutable.
type agreedClock struct {
	own, agreed clock.Time // Of one moment.
	gain        float64    // From then on.
	past        []sample   // The node's lead over it at changes of pace, oldest first.
}

// Changes of pace are remembered pastGap apart, for longer than a range with a leader keeps one receipt.
const pastGap, mostPast = time.Second, 1024

// Agreed converts a recent reading of this node's clock to the clock by which it ages keys, so that no
// minority of fast clocks expires one early. That never jumps. Any goroutine may call it.
func (t *Tracker) Agreed(own clock.Time) clock.Time {
	c := t.agreed.Load()
	return c.agreed.Add(c.discount(own.Sub(c.own)))
}

// Own is the inverse of Agreed, while the pace stays as it is.
func (t *Tracker) Own(agreed clock.Time) clock.Time {
	c := t.agreed.Load()
	d := agreed.Sub(c.agreed)
	return c.own.Add(d + time.Duration(math.Ceil(float64(d)*c.gain)))
}

// Discount takes this node's gain off a time that its clock has measured up to now. That is what it has been
// seen to gain meanwhile, or its present gain throughout if that is more, since the time may reach back before its start.
func (t *Tracker) Discount(d time.Duration, now clock.Time) time.Duration {
	c := t.agreed.Load()
	return min(c.discount(d), d-min(c.gained(now.Add(-d), now), clock.MostGained(d)))
}

// gained returns by how much the node's lead has grown. All that is older than the past counts.
func (c *agreedClock) gained(from, now clock.Time) time.Duration {
	lead := now.Sub(c.agreed) - c.discount(now.Sub(c.own))
	next := sample{now, lead}
	for _, s := range slices.Backward(c.past) {
		if s.at <= from && s.at < next.at {
			return lead - s.lead - time.Duration(next.rateSince(s)*float64(from.Sub(s.at)))
		}
		next = s
	}
	return lead
}

// then returns the clock that goes on from c with another gain.
func (c *agreedClock) then(own, agreed clock.Time, gain float64) *agreedClock {
	past := c.past
	if len(past) == 0 || own.Sub(past[len(past)-1].at) >= pastGap {
		past = append(past[max(len(past)+1-mostPast, 0):], sample{own, own.Sub(agreed)})
	}
	return &agreedClock{own, agreed, gain, past}
}

func (c *agreedClock) discount(d time.Duration) time.Duration {
	return d - time.Duration(float64(d)*c.gain/(1+c.gain))
}

// agree sets the pace to the median of this node and those that share a range with it. A tie goes to the slower.
func (t *Tracker) agree(now clock.Time) {
	var rose clock.Time
	var most float64
	for _, p := range t.order {
		if p.shared > 0 && p.gain.rate() > most {
			rose, most = p.gain.rose, p.gain.rate()
		}
	}
	gains := append(t.gains[:0], 0)
	for _, p := range t.order {
		switch {
		case p.shared <= 0:
		case !p.Answers() && p.lastAt < rose.Add(SupportDuration) && !mutant.On("silent-peer-seconds-a-fast-clock"):
			gains = append(gains, most) // It may be our clock that has changed its rate, and p has had no time to see that.
		default:
			gains = append(gains, p.gain.rate())
		}
	}
	slices.Sort(gains)
	t.gains = gains
	if gain := gains[len(gains)/2]; gain != t.agreed.Load().gain && !mutant.On("keys-age-by-one-clock") {
		t.agreed.Store(t.agreed.Load().then(now, t.Agreed(now), gain))
	}
}
