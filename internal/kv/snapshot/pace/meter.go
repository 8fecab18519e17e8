package pace

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	stepBits     = 4 // Sixteen buckets to each doubling: at most 6% apart.
	longest      = 1<<26 - 1
	bucketCount  = (26 - stepBits + 1) << stepBits
	leastSamples = 3 // With fewer, one outlier would be the median.
)

// A Signal is a delay that grows when moves fill a queue.
type Signal int

const (
	Sync       Signal = iota // One write and sync of the Raft log.
	Transit                  // A chunk's round trip, less the shortest that its connection has had.
	TransitOut               // The same of a chunk that this node has sent, as its receiver tells it.
	SyncByTime               // Not a median, and not observed: the mean of Sync, if each counts for as long as it took.
	signals
)

// Delays holds the median of each Signal, or zero where it is unknown. The median tells a
// queue that stands from one that comes and goes.
type Delays [signals]time.Duration

// A Meter gathers one window's delays. Any goroutine may use it, at the cost
// of one atomic addition and no lock.
type Meter struct {
	counts [signals][bucketCount]atomic.Uint32
}

// Observe records one sample.
func (m *Meter) Observe(s Signal, d time.Duration) {
	micros := uint64(min(max(d.Microseconds(), 0), longest))
	shift := max(bits.Len64(micros)-stepBits-1, 0)
	m.counts[s][shift<<stepBits+int(micros>>shift)].Add(1)
}

func upperBound(bucket int) time.Duration {
	shift := max(bucket>>stepBits-1, 0)
	return time.Duration(bucket-shift<<stepBits+1) << shift * time.Microsecond
}

// Take ends the window.
func (m *Meter) Take() (medians Delays) {
	for s := range m.counts {
		var counts [bucketCount]int
		total := 0
		for i := range counts {
			if m.counts[s][i].Load() != 0 {
				counts[i] = int(m.counts[s][i].Swap(0))
				total += counts[i]
			}
		}
		if total < leastSamples {
			continue
		}
		i := bucketCount - 1
		for above := counts[i]; above <= total/2; above += counts[i] {
			i--
		}
		medians[s] = upperBound(i)
		if Signal(s) == Sync {
			medians[SyncByTime] = meanByTime(counts[:])
		}
	}
	return medians
}

// meanByTime shows a stall as writes feel it. It is one sync among hundreds, but all that arrive meanwhile wait for it.
func meanByTime(counts []int) time.Duration {
	var sum, squares float64
	for i, n := range counts {
		d := float64(upperBound(i))
		sum, squares = sum+float64(n)*d, squares+float64(n)*d*d
	}
	return time.Duration(squares / sum)
}
