package node

import (
	"context"
	"runtime"
	"time"
)

const (
	// diskWaitInterval is the time between two looks at how many reads are in flight.
	diskWaitInterval = 100 * time.Millisecond

	// keepSpareFor is how long spare processors outlast their need. Each change stops the world.
	keepSpareFor = 10 * time.Second
)

// spareProcessors decides whether Go needs more processors (GOMAXPROCS) than there are cores.
//
// A goroutine that waits in a read of a file keeps its processor until the runtime's monitor
// has seen the call twice, and the monitor may look only every 10 ms. So without processors
// to spare, no more reads are in flight than there are cores, and meanwhile nothing else runs.
// Spare ones cost CPU, though, and a node whose data is in memory is better without.
type spareProcessors struct {
	keepFor time.Duration
}

// step takes how long all reads of files took together in an interval, and reports whether
// to have spare processors. They are needed once reads hold a whole processor on average.
func (s *spareProcessors) step(reading, interval time.Duration) bool {
	s.keepFor = max(s.keepFor-interval, 0)
	if reading >= interval {
		s.keepFor = keepSpareFor
	}
	return s.keepFor > 0
}

// governProcessors adds a processor for each reader of clients while that is needed.
func (w *worker) governProcessors(ctx context.Context) {
	usual := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(usual)
	var spare spareProcessors
	before := w.db.FileReadTime()
	every(ctx, diskWaitInterval, func() {
		now, processors := w.db.FileReadTime(), usual
		if spare.step(now-before, diskWaitInterval) {
			processors += w.budget.clientReaders()
		}
		before = now
		runtime.GOMAXPROCS(processors) // This does nothing unless the number changes.
	})
}
