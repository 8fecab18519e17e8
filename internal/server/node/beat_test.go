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

// run returns the last length.
func (s *beatScene) run(trip time.Duration, messagesPerS func(beat time.Duration) float64) time.Duration {
	var messages, probes float64
	for end := s.now + 3*time.Second; s.now < end; {
		gap := max(s.Length(), roundEvery)
		for probes += 500 * gap.Seconds(); probes >= 1; probes-- {
			s.hearProbe(trip + s.Length()*8/5)
		}
		for messages += messagesPerS(s.Length()) * gap.Seconds(); messages >= 1; messages-- {
			s.messages.Add(1)
		}
		s.renew(s.now)
		s.now += gap
	}
	return s.Length()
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
		load        func(time.Duration) float64
		least, most time.Duration
	}{
		{"near peers", ms / 2, steady, 0, 0},
		{"peers that are not far enough", 5 * ms / 2, steady, 0, 0},
		{"dear packets", 7 * ms / 2, steady, longestBeat, longestBeat},
		{"cheaper ones", 2 * ms, steady, 5 * ms / 4, 7 * ms / 4},
		{"near peers again", 5 * ms / 4, steady, 0, 0},
		{"another continent", 100 * ms, steady, longestBeat, longestBeat},
		{"16 callers who wait there", 100 * ms, waiting(16, 100*ms), 0, 0},
		{"16 who wait for dear packets", 5 * ms, waiting(16, 5*ms), 0, 0},
	} {
		if got := s.run(c.trip, c.load); got < c.least || got > c.most {
			t.Errorf("with %s the beat is %v, want %v to %v", c.name, got, c.least, c.most)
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
