// Package interval is arithmetic on intervals of the keys that the engine gives Pebble.
package interval

import (
	"cmp"
	"slices"
)

// An Interval is Pebble's keys from Start up to but not including End.
type Interval struct{ Start, End string }

// All holds every key that has a valid prefix.
var All = Interval{"\x00\x00\x00\x00\x00", "\xff\xff\xff\xff\xff"}

// Of returns the interval with the given bounds.
func Of[K string | []byte](lower, upper K) Interval { return Interval{string(lower), string(upper)} }

// Empty reports whether i has no key.
func (i Interval) Empty() bool { return i.Start >= i.End }

// Within returns the keys that are in both.
func (i Interval) Within(other Interval) Interval {
	return Interval{max(i.Start, other.Start), min(i.End, other.End)}
}

// Union returns the same keys as intervals that are in order and do not touch.
func Union(intervals []Interval) (merged []Interval) {
	byStart := func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) }
	for _, i := range slices.SortedFunc(slices.Values(intervals), byStart) {
		if last := len(merged) - 1; last >= 0 && i.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, i.End)
		} else if !i.Empty() {
			merged = append(merged, i)
		}
	}
	return merged
}

// Complement returns the rest of All.
func Complement(intervals []Interval) (gaps []Interval) {
	start := All.Start
	for _, i := range Union(intervals) {
		gaps = append(gaps, Interval{start, i.Start})
		start = i.End
	}
	return slices.DeleteFunc(append(gaps, Interval{start, All.End}), Interval.Empty)
}

// Partition cuts All at both bounds of each interval.
func Partition(intervals []Interval) (parts []Interval) {
	bounds := []string{All.Start, All.End}
	for _, i := range intervals {
		bounds = append(bounds, i.Start, i.End)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i := 1; i < len(bounds); i++ {
		parts = append(parts, Interval{bounds[i-1], bounds[i]})
	}
	return parts
}
