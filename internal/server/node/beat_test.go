package node

import (
	"testing"
	"time"
)

// A beatScene feeds a beat as a node's first loop would. The beat lengthens each round trip, as it does between real nodes.
type beatScene struct {
	beat
	now time.Duration
}

// run returns the last length, and whether the loop then served sockets.
func (s *beatScene) run(trip time.Duration, busy float64, messagesPerS func(beat time.Duration) float64) (length time.Duration, serves bool) {
	var messages, probes float64
	for end := s.now + 3*time.Second; s.now < end; {
		gap := max(s.Length(), roundEvery)
		took := time.Duration(busy * float64(gap))
		gap = max(gap, took)
		for probes += 500 * gap.Seconds(); probes >= 1; probes-- {
			s.hearProbe(trip + s.Length()*8/5)
		}
		for messages += messagesPerS(s.Length()) * gap.Seconds(); messages >= 1; messages-- {
			s.messages.Add(1)
		}
		serves = s.after(s.now, took)
		s.now += gap
	}
	return s.Length(), serves
}

func TestWhenANodeKeepsABeat(t *testing.T) {
	const ms = time.Millisecond
	steady := func(time.Duration) float64 { return 30_000 }
	waiting := func(callers float64, trip time.Duration) func(time.Duration) float64 {
		return func(beat time.Duration) float64 { return 4 * callers / (2*trip + 3*beat).Seconds() }
	}
	var s beatScene // Each case follows the one before.
	for _, c := range []struct {
		name        string
		trip        time.Duration
		busy        float64
		load        func(time.Duration) float64
		least, most time.Duration
		serves      bool
	}{
		{"near peers", ms / 2, 0.7, steady, 0, 0, false},
		{"dear packets", 5 * ms, 0.7, steady, 3 * ms / 2, 5 * ms / 2, true},
		{"no time to spare", 5 * ms, 1.5, steady, 3 * ms / 2, 5 * ms / 2, false},
		{"time again", 5 * ms, 0.7, steady, 3 * ms / 2, 5 * ms / 2, true},
		{"near peers again", 3 * ms / 2, 0.7, steady, 0, 0, false},
		{"another continent", 100 * ms, 0.7, steady, longestBeat, longestBeat, true},
		{"16 callers who wait there", 100 * ms, 0.1, waiting(16, 100*ms), 0, 0, false},
		{"16 who wait for dear packets", 5 * ms, 0.1, waiting(16, 5*ms), 0, 0, false},
	} {
		if got, serves := s.run(c.trip, c.busy, c.load); got < c.least || got > c.most || serves != c.serves {
			t.Errorf("with %s the beat is %v, want %v to %v; the loop serves sockets: %v", c.name, got, c.least, c.most, serves)
		}
	}
}

func TestOneDistantPeerOrStallStartsNoBeat(t *testing.T) {
	var b beat
	for i := range 3000 {
		b.hearProbe([]time.Duration{time.Millisecond, time.Second, time.Millisecond}[i%3])
		if got := b.choose(1e6, time.Second); got != 0 {
			t.Fatalf("the beat is %v after %d probes", got, i)
		}
	}
}
