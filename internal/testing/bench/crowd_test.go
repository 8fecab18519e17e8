package bench

import (
	"maps"
	"testing"
	"time"
)

func TestExtraTrips(t *testing.T) {
	// Each second has 1,000 calls, 200 of them writes. Until even, 100 of those ask first and 50 calls are repeated.
	var samples []tripCount
	c := tripCount{served: 5000, unserved: 70} // From the preload.
	for unix := int64(100); unix < 120; unix++ {
		c.at = time.Unix(unix, 0)
		samples = append(samples, c)
		c.cpu += 2 * time.Second
		c.calls, c.writes, c.served = c.calls+1000, c.writes+200, c.served+1002
		if unix < 110 {
			c.served, c.unserved = c.served+98, c.unserved+50
		}
	}
	r := &Report{Change: Change{Ended: 110}, Figures: Figures{}}
	want := Figures{"asked_first_percent": 50, "repeated_percent": 5, "extra_trip_percent": 55, "extra_trip_after_percent": 1, "load_busy_cores": 2}
	if err := r.addTrips(samples); err != nil || !maps.Equal(r.Figures, want) {
		t.Errorf("got %v, %v; want %v", r.Figures, err, want)
	}
	if r.addTrips(nil) == nil {
		t.Error("without counts, the run would pass for one with no extra trips")
	}
}
