package liveness

import (
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A gain that has just begun looks like a delay, so the agreed clock cannot help gaining a little. It is kept from gaining more
// than a margin, which whoever counts on it adds to the time that must pass. See journal/bugs/sudden-gain-expires-keys-early.md.
//
// Invariant: from any call of Margin on, the agreed clock never gets further ahead of a sound one than that call returned.
// TestNoClockGainsMoreThanTheMargin checks it.
const (
	// The margin is two round trips to a majority, within these. The least is for what a clock can gain between two samples.
	leastMargin, mostMargin = 30 * time.Millisecond, 400 * time.Millisecond

	samplePeriod = 5 * Interval
)

// timeToGain returns the least time in which a clock gains d. It is the inverse of clock.MostGained.
func timeToGain(d time.Duration) time.Duration { return time.Duration(float64(d) / mostGain) }

// A margin is zero until it is first asked for, so a node without deadlines pays nothing.
type margin struct {
	mu    sync.Mutex // Also held to replace Tracker.agreed.
	width time.Duration
	setAt clock.Time

	untils []clock.Time    // Room for sureUntil,
	trips  []time.Duration // and for fitMargin.
}

// Margin returns the most that the agreed clock will ever have gained since now, in whole milliseconds. Any goroutine may call it.
func (t *Tracker) Margin(now clock.Time) time.Duration {
	m := &t.margin
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.width == 0 {
		m.width, m.setAt = leastMargin, now
		c := *t.agreed.Load()
		c.sure = now.Add(timeToGain(m.width))
		t.agreed.Store(&c)
	}
	return (m.width + time.Millisecond - 1).Truncate(time.Millisecond)
}

// limit returns for how long the margins that are given from now on will hold, whatever this node's clock does. It never falls.
func (m *margin) limit() clock.Time { return m.setAt.Add(timeToGain(m.width)) }

// A voucher is what one peer's clock says of the gain of the agreed clock. A lead is the agreed clock's over the peer's.
type voucher struct {
	until clock.Time // If the peer's clock is sound, all margins hold until then.

	// Those given up to the last sample hold while the lead is at most mostLead, and later ones until unsampled.
	sampled   bool
	mostLead  time.Duration
	unsampled clock.Time

	sampledAt   clock.Time
	trip, quick time.Duration // Of the last sample, and the lesser of the last two.

	// The peer's clock is wrong if the lead has grown by more than a margin explains, for as long as it goes on losing at that rate.
	sound sample // The most that the lead could be by any later time, if no clock crept.
	wrong bool

	// The first urgent heartbeat that has yet to give a sample left at asked. The rest is what was known then.
	asked, sure, limit clock.Time
	askedLast          clock.Time
}

// wantsSample reports whether the heartbeat that leaves for p at now should be urgent. Any other is answered late.
func (t *Tracker) wantsSample(p *Peer, now clock.Time) bool {
	v, sure := &p.voucher, t.agreed.Load().sure
	if sure == 0 || now.Sub(v.askedLast) < Interval || v.sampled && now.Sub(v.sampledAt) < samplePeriod {
		return false
	}
	v.askedLast = now
	if v.asked == 0 {
		t.margin.mu.Lock()
		defer t.margin.mu.Unlock()
		v.asked, v.limit = now, t.margin.limit()
		v.sure = min(sure, v.limit)
	}
	return true
}

// hearClock takes a heartbeat that p.gain has heard.
func (t *Tracker) hearClock(p *Peer, b *wire.Heartbeat, now clock.Time) {
	v, lead, trip := &p.voucher, t.Agreed(now).Sub(b.Sent), now.Sub(b.Heard)+clock.Precision
	// A slow answer is passed over until it says more than the last sample still does.
	if v.asked != 0 && b.Heard >= v.asked && (!v.sampled || trip <= v.trip+2*clock.MostGained(now.Sub(v.sampledAt))) {
		least := lead - trip // When Heard left.
		if !v.sampled || p.gain.least.rate == 0 {
			v.sound = sample{now, lead + t.Margin(now)}
		}
		since := now.Sub(v.sound.at)
		v.wrong = least > v.sound.lead+2*(since-clock.Passed(since))
		// What a majority had vouched for holds too. So a peer's clock that has lost time, or is new, is not held against this one.
		mostLead := least + clock.MostGained(max(v.sure.Sub(b.Heard), 0))
		if v.sampled {
			mostLead = max(mostLead, min(v.mostLead, least+clock.MostGained(v.unsampled.Sub(b.Heard))))
		} else {
			v.trip = trip
		}
		v.sampled, v.mostLead, v.unsampled = true, mostLead, v.limit
		v.sampledAt, v.trip, v.quick, v.asked = b.Heard, trip, min(trip, v.trip), 0
	}
	if v.sampled {
		v.until = max(v.until, min(v.unsampled, now.Add(timeToGain(min(max(v.mostLead-lead, 0), mostMargin)))))
	}
}

// restart follows a restart of the peer, whose clock may have another origin now.
func (v *voucher) restart() { v.sampled, v.wrong = false, false }

// sureUntil returns for how long a majority of this node and those that share a range with it vouch for all margins.
func (t *Tracker) sureUntil(before clock.Time) clock.Time {
	untils := append(t.margin.untils[:0], clock.Never)
	for _, p := range t.order {
		switch {
		case p.shared <= 0:
		case p.support.Load().sameClock || p.gain.peerIsWrong() || p.voucher.wrong && p.Answers(),
			mutant.On("keys-age-by-one-clock"), mutant.On("gain-outgrows-the-margin"), mutant.On("silent-peer-seconds-a-fast-clock") && !p.Answers():
			untils = append(untils, clock.Never)
		default:
			untils = append(untils, p.voucher.until)
		}
	}
	slices.Sort(untils)
	t.margin.untils = untils
	return max(min(before, t.margin.limit()), untils[(len(untils)-1)/2])
}

// fitMargin widens the margin at once if the round trip to a majority has grown. It narrows it more slowly than a clock can gain.
func (t *Tracker) fitMargin(now clock.Time) {
	m, peers := &t.margin, 0
	trips := append(m.trips[:0], 0)
	for _, p := range t.order {
		if p.shared > 0 {
			peers++
		}
		if p.shared > 0 && p.Answers() {
			trips = append(trips, p.voucher.quick)
		}
	}
	slices.Sort(trips)
	needed := min(leastMargin+2*trips[min((peers+1)/2, len(trips)-1)], mostMargin)
	m.trips, m.width, m.setAt = trips, max(needed, m.width-clock.MostGained(max(now.Sub(m.setAt), 0))/2), max(now, m.setAt)
}
