// Package loadsplit does load-based splitting: it finds a key that divides a busy range's
// requests about evenly, and is likely to go on doing so.
//
// A key that halves one moment's requests is not enough. Where keys are ordered by time, the
// requests soon move past any such key: the left part goes cold, and the right part is as busy
// as the whole was. So a key must divide two samples alike that were taken some time apart.
//
// The package is pure. Its caller keeps a Finder for each busy range, samples about SampleKeys
// keys of requests in each period, and passes them to Observe. If no key qualifies, as when one
// hot key takes most requests, Observe finds none.
package loadsplit

import "slices"

const (
	// SampleKeys is how many keys a sample should have. A fraction measured in such a sample
	// is within about 3% of the true fraction.
	SampleKeys = 256

	// The two samples are shortTrial periods apart, or longTrial if the requests are moving
	// through the keys. Slow movement only shows over a longer time.
	shortTrial = 2
	longTrial  = 15

	// Requests are moving if this part of a sample falls between two neighbouring keys of an
	// earlier one. By chance, hardly half as much does.
	movingPart = 1.0 / 16

	// Each side of a split must have leastPart of both samples, and its part of one may differ
	// from its part of the other by mostDrift.
	leastPart = 0.25
	mostDrift = 0.1
)

// A Finder follows one range for as long as it stays busy. The zero Finder is ready for use.
type Finder struct {
	first   sample // The earlier of the two samples to compare.
	periods int    // How many periods have passed since first was taken.
}

// A sample is sorted keys.
type sample []string

// below returns the part of s that sorts before key.
func (s sample) below(key string) float64 {
	count, _ := slices.BinarySearch(s, key)
	return float64(count) / float64(len(s))
}

// Observe takes the keys that were sampled in one period, which it sorts and may keep.
// It returns the key at which to split the range, if it has found one.
func (f *Finder) Observe(keys []string) (splitKey string, found bool) {
	f.periods++
	if len(keys) < SampleKeys/2 {
		return "", false
	}
	slices.Sort(keys)
	if f.first != nil && (f.periods < shortTrial || f.periods < longTrial && moving(f.first, keys)) {
		return "", false
	}
	splitKey, found = divide(f.first, keys)
	*f = Finder{first: keys}
	return splitKey, found
}

// moving reports whether many of the later keys crowd into one gap between the earlier ones.
func moving(earlier, later sample) bool {
	inGap := make([]int, len(earlier)+1)
	for _, key := range later {
		if gap, seen := slices.BinarySearch(earlier, key); !seen {
			inGap[gap]++
		}
	}
	return float64(slices.Max(inGap)) > movingPart*float64(len(later))
}

// divide returns the earlier key that divides both samples most equally, if any does well enough.
func divide(earlier, later sample) (best string, found bool) {
	most := leastPart
	for _, key := range earlier {
		a, b := earlier.below(key), later.below(key)
		if smallest := min(a, b, 1-a, 1-b); smallest > most && max(a-b, b-a) <= mostDrift {
			best, found, most = key, true, smallest
		}
	}
	return best, found
}
