package engine

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// An interval is Pebble's keys from start up to but not including end.
type interval struct{ start, end string }

// allKeys holds every key that has a valid prefix.
var allKeys = interval{"\x00\x00\x00\x00\x00", "\xff\xff\xff\xff\xff"}

func intervalOf(lower, upper []byte) interval { return interval{string(lower), string(upper)} }

func (i interval) empty() bool { return i.start >= i.end }

func (i interval) within(other interval) interval {
	return interval{max(i.start, other.start), min(i.end, other.end)}
}

// iterOptions are for an iterator that reads no block which is known to lie outside i.
func (i interval) iterOptions() *pebble.IterOptions {
	return &pebble.IterOptions{
		LowerBound: []byte(i.start), UpperBound: []byte(i.end),
		PointKeyFilters: []pebble.BlockPropertyFilter{boundsFilter(i), longBoundsFilter(i)},
	}
}

// union returns the same keys as intervals that are in order and do not touch.
func union(intervals []interval) (merged []interval) {
	byStart := func(a, b interval) int { return cmp.Compare(a.start, b.start) }
	for _, i := range slices.SortedFunc(slices.Values(intervals), byStart) {
		if last := len(merged) - 1; last >= 0 && i.start <= merged[last].end {
			merged[last].end = max(merged[last].end, i.end)
		} else if !i.empty() {
			merged = append(merged, i)
		}
	}
	return merged
}

// complement returns the rest of allKeys.
func complement(intervals []interval) (gaps []interval) {
	start := allKeys.start
	for _, i := range union(intervals) {
		gaps = append(gaps, interval{start, i.start})
		start = i.end
	}
	return slices.DeleteFunc(append(gaps, interval{start, allKeys.end}), interval.empty)
}

// partition cuts allKeys at both bounds of each interval.
func partition(intervals []interval) (parts []interval) {
	bounds := []string{allKeys.start, allKeys.end}
	for _, i := range intervals {
		bounds = append(bounds, i.start, i.end)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i := 1; i < len(bounds); i++ {
		parts = append(parts, interval{bounds[i-1], bounds[i]})
	}
	return parts
}
