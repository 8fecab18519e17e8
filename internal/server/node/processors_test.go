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
		others   int
		lasts    time.Duration
		want     int
	}{
		{"reads that the page cache answers", 0.3, 0, time.Minute, 0},
		{"reads that wait for the disk", 2, 0, time.Minute, spareStep},
		{"a slower disk", 7, spareStep, time.Minute, 2 * spareStep},
		{"a disk that is overloaded", 200, 0, time.Minute, maxSpare},
		{"a short pause", 0, 0, keepSpareFor - diskWaitInterval, maxSpare},
		{"a long one", 0, 0, time.Minute, 0},
		{"loops that are behind", 0, 4, time.Minute, 4},
		{"a pause in that", 0, 0, keepSpareFor - diskWaitInterval, 4},
		{"its end", 0, 0, time.Minute, 0},
	} {
		for range phase.lasts / diskWaitInterval {
			if s.step(time.Duration(phase.inFlight*float64(diskWaitInterval)), diskWaitInterval, phase.others) != phase.want {
				t.Fatalf("%s: want %d spare processors", phase.name, phase.want)
			}
		}
	}
}
