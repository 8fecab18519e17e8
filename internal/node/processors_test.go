package node

import (
	"testing"
	"time"
)

func TestSpareProcessorsLastWhileReadsHoldAProcessor(t *testing.T) {
	var s spareProcessors
	for _, phase := range []struct {
		name     string
		inFlight float64
		lasts    time.Duration
		want     bool
	}{
		{"reads that the page cache answers", 0.3, time.Minute, false},
		{"reads that wait for the disk", 2, time.Minute, true},
		{"a short pause", 0, keepSpareFor - diskWaitInterval, true},
		{"a long one", 0, time.Minute, false},
	} {
		for range phase.lasts / diskWaitInterval {
			if s.step(time.Duration(phase.inFlight*float64(diskWaitInterval)), diskWaitInterval) != phase.want {
				t.Fatalf("%s: want spare processors to be %v", phase.name, phase.want)
			}
		}
	}
}
