package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// The range's clock and the node's each stand still at times, and leap at others.
func TestDatesNeverPlaceAWriteTooLate(t *testing.T) {
	steps := []time.Duration{0, time.Millisecond, 30 * time.Millisecond, 200 * time.Millisecond, 7 * time.Second}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var d dates
		var learned []clock.Time
		var clocks []time.Duration
		now, rangeClock := clock.Time(time.Hour), time.Duration(0)
		for range 60 {
			now, rangeClock = now.Add(steps[dice.IntN(len(steps))]), rangeClock+steps[dice.IntN(len(steps))]
			d.note(originOf(rangeClock, now), now)
			learned, clocks = append(learned, now), append(clocks, rangeClock)
			for i, at := range learned {
				if age := d.age(at, rangeClock); now.Sub(at) < time.Minute && rangeClock-age > clocks[i] {
					t.Fatalf("seed %d: a write at %v on the range's clock is %v old at %v", seed, clocks[i], age, rangeClock)
				}
			}
			if len(d.list) > maxDates {
				t.Fatalf("seed %d: there are %d dates", seed, len(d.list))
			}
		}
	}
}

func TestALeapOfTheRangesClockAgesNoLaterWrite(t *testing.T) {
	var d dates
	now, rangeClock := clock.Time(time.Hour), time.Duration(0)
	for range 1000 { // It catches up.
		now, rangeClock = now.Add(time.Millisecond), rangeClock+time.Second
		d.note(originOf(rangeClock, now), now)
	}
	if age := d.age(now, rangeClock); age > leastLeap {
		t.Errorf("a new write is %v old", age)
	}
}
