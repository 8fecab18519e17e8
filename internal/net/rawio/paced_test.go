package rawio

import (
	"testing"
	"time"
)

func TestAPacerFillsAPathAndNotItsQueue(t *testing.T) {
	for _, c := range []struct{ perMilli, tripMillis int }{{125_000, 1}, {1_250_000, 1}, {125_000, 60}} {
		var p Pacer
		trip, now := time.Duration(c.tripMillis)*time.Millisecond, time.Unix(1, 0)
		inFlight, queued, passed := make([]int, c.tripMillis), 0, 0
		undelivered := 0
		for i := range 3000 {
			now = now.Add(time.Millisecond)
			undelivered -= inFlight[i%c.tripMillis]
			room := p.room(now, undelivered, trip)
			undelivered += room
			p.undelivered, p.flushedAt = undelivered, now
			passed = min(queued+room, c.perMilli)
			queued, inFlight[i%c.tripMillis] = queued+room-passed, passed
		}
		if wait := time.Duration(queued/c.perMilli) * time.Millisecond; passed < c.perMilli || wait > 2*pacedQueue+trip {
			t.Errorf("%+v: %d bytes pass in a millisecond, after a queue of %v", c, passed, wait)
		}
	}
}
