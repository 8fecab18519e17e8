// Package clock measures durations on one machine.
//
// Leases are only as good as this clock, so it must keep running while the
// process is paused or the machine sleeps, and must never be set or slewed. Readings of
// two machines are unrelated: comparing them is always a bug.
package clock

import (
	"math"
	"time"
)

// A Time is a reading of one machine's clock, in nanoseconds from an arbitrary
// start. Real readings are positive, so the zero Time is long ago.
type Time int64

// Never is later than every reading.
const Never Time = math.MaxInt64

// Add returns the reading d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u the reading t was taken.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// AtLeast returns the least that any machine's clock advances while another's
// advances by d. Each may drift by 1%, in opposite directions; 3% leaves slack.
func AtLeast(d time.Duration) time.Duration { return d - d/32 }

// AtMost returns the most that any machine's clock advances while another's advances by d.
func AtMost(d time.Duration) time.Duration { return d + d/32 }

// A Reading of another machine's clock says that it had passed Theirs when this
// machine's clock read Ours.
type Reading struct{ Theirs, Ours Time }

// Translate returns a time that the other clock has passed when this machine's reads t.
// It errs early, by the drift and by however long the reading took to arrive.
func (r Reading) Translate(t Time) Time {
	if t < r.Ours {
		return r.Theirs.Add(-AtMost(r.Ours.Sub(t)))
	}
	return r.Theirs.Add(AtLeast(t.Sub(r.Ours)))
}
