package poll

import (
	"testing"
	"time"
)

func TestTimerCanBeUsedAgainAndIsNotEarly(t *testing.T) {
	var timer Timer
	for i := range 100 {
		d, began := time.Duration(i)*5*time.Microsecond, time.Now()
		timer.Sleep(d)
		if slept := time.Since(began); slept < d {
			t.Fatalf("slept for %v of %v", slept, d)
		}
	}
}
