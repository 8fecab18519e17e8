package clock

import "time"

// A Date is a reading of a wall clock, in milliseconds since 1970. Any one may be wrong by any amount,
// so nothing may rest on fewer than a majority of them.
type Date int64

// firstDate begins the year 2020. A machine that has lost the date starts from long before.
const firstDate Date = 1_577_836_800_000

// Today reads this machine's wall clock.
func Today() Date { return DateOf(time.Now()) }

// DateOf rounds t down.
func DateOf(t time.Time) Date { return Date(t.UnixMilli()) }

// IsSet reports whether d is from a clock that somebody has set.
func (d Date) IsSet() bool { return d >= firstDate }

// Add returns the date by which, to the millisecond, length has passed since d.
func (d Date) Add(length time.Duration) Date { return d + Date(length.Milliseconds()) }

// Sub returns how long after e the date d is. It does not overflow.
func (d Date) Sub(e Date) time.Duration {
	return time.UnixMilli(int64(d)).Sub(time.UnixMilli(int64(e)))
}

// Time is the inverse of DateOf.
func (d Date) Time() time.Time { return time.UnixMilli(int64(d)).UTC() }

// Passed returns the least real time that passes while Now advances by d, as far as keys' times to live go.
// It allows for a clock that gains 0.05%, which is five times the tolerance of a cheap crystal.
func Passed(d time.Duration) time.Duration { return d - d/2000 }

// MostGained returns the most that a faulty clock has gained while it advanced by d.
func MostGained(d time.Duration) time.Duration { return d / 100 }
