// Package latency counts durations in buckets that are cheap to fill from many goroutines, small to
// send, and can be added up across nodes.
//
// A bucket is at most an eighth as wide as its bound, which is enough for a chart and for detecting
// overload, but not for a benchmark. Take empties a Recorder, so each must have only one reader.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
)

const (
	fineBits = 3
	fine     = 1 << fineBits // Buckets to each doubling.
	buckets  = 24 * fine     // From a microsecond to a minute.
)

func bucketOf(d time.Duration) int {
	micros := uint64(max(d.Microseconds(), 0))
	shift := max(bits.Len64(micros)-fineBits-1, 0)
	return min(shift*fine+int(micros>>shift), buckets-1)
}

// middle returns the duration that stands for a bucket.
func middle(bucket int) time.Duration {
	shift := max(bucket/fine-1, 0)
	return time.Duration(2*(bucket-shift*fine)+1) << shift * time.Microsecond / 2
}

// A Recorder collects durations from any goroutine. Its zero value is ready.
type Recorder struct{ counts [buckets]atomic.Uint32 }

// Observe counts one duration.
func (r *Recorder) Observe(d time.Duration) { r.ObserveN(d, 1) }

// ObserveN counts a duration n times: for a batch, or for one sample in n.
func (r *Recorder) ObserveN(d time.Duration, n int) { r.counts[bucketOf(d)].Add(uint32(n)) }

// Take returns what was observed since the last Take.
func (r *Recorder) Take() Histogram {
	var h Histogram
	for i := range h {
		h[i] = r.counts[i].Swap(0)
	}
	return h
}

// A Histogram is how many durations fell into each bucket.
type Histogram [buckets]uint32

// Add adds other's counts to h.
func (h *Histogram) Add(other *Histogram) {
	for i, n := range other {
		h[i] += n
	}
}

// Count returns how many durations h holds.
func (h *Histogram) Count() (total uint64) {
	for _, n := range h {
		total += uint64(n)
	}
	return total
}

// Quantile returns the duration that a fraction q of all stay within, or zero
// if there are none.
func (h *Histogram) Quantile(q float64) time.Duration {
	left := q * float64(h.Count())
	for i, n := range h {
		left -= float64(n)
		if n > 0 && left <= 0 {
			return middle(i)
		}
	}
	return 0
}

// Append appends h's encoding to b: one byte, if h is empty.
func (h *Histogram) Append(b []byte) []byte {
	for i, n := range h {
		if n > 0 {
			b = codec.AppendUint(codec.AppendUint(b, n), uint8(i))
		}
	}
	return append(b, 0)
}

// Read reads a histogram.
func Read(r *codec.Reader) (h Histogram) {
	for n := codec.Uint[uint32](r); n > 0; n = codec.Uint[uint32](r) {
		if i := codec.Uint[uint8](r); i < buckets {
			h[i] = n
		} else {
			r.Fail()
		}
	}
	return h
}
