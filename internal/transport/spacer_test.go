package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSendsAreSpacedByTheRoundTripOnlyBetweenMachines(t *testing.T) {
	const µs, ms = time.Microsecond, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var usual, least time.Duration
		s := &spacer{measure: func() (time.Duration, time.Duration) { return usual, least }}
		for _, c := range []struct {
			name              string
			usual, least, gap time.Duration
		}{
			{"a quiet network", 800 * µs, 700 * µs, 800 * µs},
			{"packets queue", 2 * ms, 700 * µs, 2 * ms},
			{"loopback, however busy", 5 * ms, 10 * µs, 0},
			{"the far end is slow to answer", 40 * ms, 700 * µs, 2100 * µs},
			{"another continent", 80 * ms, 80 * ms, maxGap},
			{"the kernel does not say", 0, 0, 0},
		} {
			usual, least = c.usual, c.least
			for range sendsPerReading {
				s.sending()
			}
			if s.wait() != c.gap {
				t.Errorf("%s: a gap of %v, want %v", c.name, s.wait(), c.gap)
			}
			if time.Sleep(usual); s.wait() > 0 {
				t.Errorf("%s: a caller that waited for its answer is held up", c.name)
			}
		}
	})
}
