package statemachine

import "testing"

func TestOneLongValueIsOneKeyInTheEstimate(t *testing.T) {
	size := Size{bytes: 100, keys: 17, growth: allGrowth}
	size.note([]byte("long"), Value{Bytes: make([]byte, 15_000), Found: true})
	if keys, _ := size.EstimateKeys(); keys != 18 {
		t.Errorf("it estimates %d keys, want 18", keys)
	}
}

// Until a scan is due, any of the changes may have been a deletion, and any a new key.
func TestAnEstimateOfKeysIsWithinAQuarterUntilAScanIsDue(t *testing.T) {
	const keys = 100_000
	for changes := int64(0); changes <= keys/4; changes += 1000 {
		for _, written := range []int64{0, 2 * keys} {
			size := Size{keys: keys, bytes: 8 * keys, growth: allGrowth, now: Mark{bytes: written, changes: changes}}
			got, _ := size.EstimateKeys()
			if least, most := keys-changes, keys+changes; got > least+least/4 || got < most-most/4 {
				t.Errorf("it is %d, and there are %d to %d", got, least, most)
			}
		}
	}
}
