package loadsplit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// A traffic returns the key of a request at some second.
type traffic func(rng *rand.Rand, second float64) string

func key(table string, n float64) string { return fmt.Sprintf("%s/%012.0f", table, max(n, 0)) }

func uniform(table string) traffic {
	return func(rng *rand.Rand, _ float64) string { return key(table, 1e6*rng.Float64()) }
}

// recent uses the keys of a table that has had 5,000 inserts a second for an hour, with
// ages of up to so many seconds.
func recent(table string, ages float64) traffic {
	return func(rng *rand.Rand, second float64) string { return key(table, 5000*(3600+second-ages*rng.Float64())) }
}

// latest is like recent, with ages that follow Zipf's law.
func latest(rng *rand.Rand, second float64) string {
	return key("a", 5000*(3600+second)-math.Pow(1e6, rng.Float64()))
}

func mix(part float64, some, rest traffic) traffic {
	return func(rng *rand.Rand, second float64) string {
		if rng.Float64() < part {
			return some(rng, second)
		}
		return rest(rng, second)
	}
}

func (tr traffic) sample(rng *rand.Rand, period int) (keys sample) {
	for range SampleKeys {
		keys = append(keys, tr(rng, 2*(float64(period)+rng.Float64())))
	}
	return keys
}

func TestARangeIsSplitOnlyWhereItsRequestsGoOnDividing(t *testing.T) {
	const never = 150 // Five minutes.
	oneKey := func(*rand.Rand, float64) string { return key("a", 5e5) }
	for name, tc := range map[string]struct {
		traffic
		within int // Periods.
	}{
		"uniform":                          {uniform("a"), 7},
		"a busy key among others":          {mix(0.3, oneKey, uniform("a")), 7},
		"a very busy key":                  {mix(0.8, oneKey, uniform("a")), never},
		"inserts in order":                 {recent("a", 0), never},
		"inserts in reverse order":         {func(_ *rand.Rand, second float64) string { return key("a", 1e9-5000*second) }, never},
		"and reads of the last 10 seconds": {mix(0.2, recent("a", 0), recent("a", 10)), never},
		"and reads of the last minute":     {mix(0.2, recent("a", 0), recent("a", 60)), never},
		"and reads of the latest":          {mix(0.05, recent("a", 0), latest), never},
		"and reads of the whole hour":      {mix(0.2, recent("a", 0), recent("a", 3600)), 31},
		"and a busy table before them":     {mix(0.6, recent("b", 0), uniform("a")), 31},
		"two tables of inserts":            {mix(0.6, recent("a", 0), recent("b", 0)), 31},
	} {
		for seed := range uint64(5) {
			rng := rand.New(rand.NewPCG(seed, 1))
			var f Finder
			var splitKey string
			period, found := 0, false
			for ; period < tc.within && !found; period++ {
				splitKey, found = f.Observe(tc.sample(rng, period))
			}
			if found == (tc.within == never) {
				t.Errorf("%s, seed %d: after %d periods, the split key is %q", name, seed, period, splitKey)
			}
			left := 0
			for _, key := range tc.sample(rng, period+30) {
				if key < splitKey {
					left++
				}
			}
			if found && min(left, SampleKeys-left) < SampleKeys/4 {
				t.Errorf("%s, seed %d: a minute later, %d of %d requests are left of %q", name, seed, left, SampleKeys, splitKey)
			}
		}
	}
}
