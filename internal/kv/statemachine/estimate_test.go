package statemachine

import "testing"

func TestOneLongValueIsOneKeyInTheEstimate(t *testing.T) {
	size := Size{bytes: 100, keys: 17, growth: allGrowth}
	size.note([]byte("long"), Value{Bytes: make([]byte, 15_000), Found: true})
	if keys, _ := size.EstimateKeys(); keys != 18 {
		t.Errorf("it estimates %d keys, want 18", keys)
	}
}
