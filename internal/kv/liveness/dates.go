package liveness

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// dateRounding is by how many milliseconds a peer's date may seem behind, for its rounding and that of this node's clock.
const dateRounding = 4

// dateBounds are the two dates of peers between which this node's own is the median, less this node's clock in milliseconds.
type dateBounds struct{ least, most clock.Date }

func millisOf(t clock.Time) clock.Date { return clock.Date(time.Duration(t).Milliseconds()) }

// Date returns the median of the dates of this node, which is own at now, and of the nodes that share a range with it. A tie goes
// to the earlier, and a peer's date errs early by the time that it took to arrive. So no minority of wrong dates expires a key early.
// A peer that is down counts as it last did. Any goroutine may call it.
func (t *Tracker) Date(own clock.Date, now clock.Time) clock.Date {
	b, at := t.dates.Load(), millisOf(now)
	switch {
	case b == nil:
	case own-at < b.least:
		return at + b.least
	case own-at-dateRounding > b.most:
		return at + b.most
	}
	return own
}

// agreeOnDate sets the bounds for Date.
func (t *Tracker) agreeOnDate() {
	var dates []clock.Date
	others := false // Whether any peer has a wall clock of its own.
	for _, p := range t.order {
		if p.shared > 0 && p.last.Date != 0 {
			others = others || !p.support.Load().sameClock
			dates = append(dates, p.last.Date-millisOf(p.last.Sent.Add(time.Duration(p.lead.most.Load())-t.lostBehind(p)))-1)
		}
	}
	if !others {
		t.dates.Store(nil)
		return
	}
	slices.Sort(dates)
	b := dateBounds{least: math.MinInt64, most: dates[len(dates)/2]}
	if len(dates) > 1 {
		b.least = dates[len(dates)/2-1]
	}
	t.dates.Store(&b)
}
