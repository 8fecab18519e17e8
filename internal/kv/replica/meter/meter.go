// Package meter measures a range's rates of reads and writes, and samples its keys while it is busy.
// It promises that a burst is counted once, and that an idle range sets no alarm.
package meter

import (
	"bytes"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/loadsplit"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

const (
	Period = 2 * time.Second

	// A rate that changes by this factor from one period to the next has made a step, unless it is
	// so low that chance could explain that.
	stepFactor    = 4
	leastStepPerS = 10
)

// A Meter turns a leader's counts of requests into rates, one period at a time. It
// runs only while there are requests or its rates are above zero, so an idle range sets no alarm.
//
// Invariant: a period lasts at least Period, so that a burst is never taken for a rate. endPeriod checks it.
type Meter struct {
	since         clock.Time // When the period began. Zero while the range is idle.
	writes        int64      // In this period. Reads are counted in Traffic.
	bytes         int64      // Of their entries.
	bytesPerS     uint32     // In the last period.
	now, reported load

	guessed bool // now is a guess, which the next period replaces.
}

type load struct{ writesPerS, readsPerS, bytes float64 }

// wake starts a period if the range was idle and has had a request since.
func (m *Meter) wake(now clock.Time, traffic *Traffic) {
	if m.idle() && (m.writes != 0 || traffic.reads.Load() != 0) {
		m.since = now
	}
}

func (m *Meter) idle() bool { return m.since == 0 }

// Running reports whether a period is under way, whose end will have the replica advance.
func (m *Meter) Running() bool { return !m.idle() }

func (m *Meter) periodEnd() clock.Time { return m.since.Add(Period) }

// endPeriod updates the rates, and starts the next period unless they have fallen
// to zero. It returns the rate of all requests in the period that has ended.
func (m *Meter) endPeriod(now clock.Time, reads int64) (perS float64) {
	if now < m.periodEnd() {
		panic("a meter's period is ended early")
	}
	seconds := now.Sub(m.since).Seconds()
	writesPerS, readsPerS := float64(m.writes)/seconds, float64(reads)/seconds
	if m.guessed {
		m.now.writesPerS, m.now.readsPerS, m.guessed = 0, 0, false
	}
	m.now.writesPerS, m.now.readsPerS = smooth(m.now.writesPerS, writesPerS), smooth(m.now.readsPerS, readsPerS)
	m.bytesPerS = uint32(min(float64(m.bytes)/seconds, math.MaxUint32))
	m.writes, m.bytes, m.since = 0, 0, 0
	if m.now.writesPerS+m.now.readsPerS > 0 {
		m.since = now
	}
	return writesPerS + readsPerS
}

// smooth averages out noise, but follows a step at once, down as well as up. Otherwise a job that sweeps
// the keys would go on being counted in every range that it has left.
func smooth(old, latest float64) float64 {
	if most := max(old, latest); old == 0 || most >= leastStepPerS && min(old, latest) < most/stepFactor {
		return latest
	}
	if rate := (2*old + latest) / 3; rate >= 0.1 {
		return rate
	}
	return 0
}

// changed reports whether the rates or the range's size differ by more than noise from what was last reported.
func (m *Meter) changed() bool {
	rateMoved := func(a, b float64) bool { return math.Abs(a-b) > 1+b/4 || (a == 0) != (b == 0) }
	return rateMoved(m.now.writesPerS, m.reported.writesPerS) || rateMoved(m.now.readsPerS, m.reported.readsPerS) ||
		math.Abs(m.now.bytes-m.reported.bytes) > m.reported.bytes/100
}

// Divide starts the period again after a split. Until the period ends it guesses that the parts
// are equally busy, although the left part of a time-ordered range has no traffic at all.
func (m *Meter) Divide(now clock.Time, parts int) {
	m.now.writesPerS /= float64(parts)
	m.now.readsPerS /= float64(parts)
	m.guessed, m.writes = true, 0
	if !m.idle() {
		m.since = now
	}
}

// CountWrites takes those that the leader has proposed, in an entry of so many bytes.
func (m *Meter) CountWrites(n, bytes int) {
	m.writes, m.bytes = m.writes+int64(n), m.bytes+int64(bytes)
}

// WriteBytesPerS returns how fast the range's log grows.
func (m *Meter) WriteBytesPerS() uint32 { return m.bytesPerS }

// WritesPerS returns the smoothed rate of writes, and ReadsPerS that of reads.
func (m *Meter) WritesPerS() float64 { return m.now.writesPerS }
func (m *Meter) ReadsPerS() float64  { return m.now.readsPerS }

// Advance ends the period if that is due, and returns the rate of all requests in it.
func (m *Meter) Advance(timer view.Timer, traffic *Traffic) (perS float64, ended bool) {
	now := timer.Now()
	m.wake(now, traffic)
	if m.idle() || !timer.Due(m.periodEnd()) {
		return 0, false
	}
	perS = m.endPeriod(now, traffic.reads.Swap(0))
	if !m.idle() {
		timer.Due(m.periodEnd())
	}
	return perS, true
}

// Report takes the range's size, and reports whether the planner should hear of the load. It need not hear of noise.
func (m *Meter) Report(bytes int64) bool {
	m.now.bytes = float64(bytes)
	if !m.changed() {
		return false
	}
	m.reported = m.now
	return true
}

// Traffic counts reads and samples the keys of requests. Any goroutine may use it.
type Traffic struct {
	reads  atomic.Int64
	sample atomic.Pointer[sample] // Nil unless the range is busy.
	last   atomic.Pointer[sample] // That of the period before.
}

// sampledPerS is the least rate at which a range's keys are sampled.
const sampledPerS = loadsplit.SampleKeys

// A sample is keys from all through one period.
type sample struct {
	every  int64
	seen   atomic.Int64
	mu     sync.Mutex
	keys   []string // The first of each request.
	others []string // Further keys of those that are transactions.
	perS   float64  // Of all requests, once the period has ended.
}

// draws reports whether the next request goes into the sample. One of each run does, at a place that
// varies: a fixed one would see only one key of a client that goes round a few.
func (s *sample) draws() bool {
	const golden = 0x9e3779b97f4a7c15
	n, every := uint64(s.seen.Add(1)), uint64(s.every)
	place, _ := bits.Mul64(n/every*golden, every)
	return n%every == place
}

// Offer takes the key of a request, which may go into the sample.
func (t *Traffic) Offer(key []byte) { t.OfferWith(key, nil) }

// OfferWith is Offer for a request that may have further keys. It asks for all of them only if the request is drawn.
func (t *Traffic) OfferWith(key []byte, all func() iter.Seq[[]byte]) {
	if s := t.sample.Load(); s != nil && s.draws() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.keys) < 2*loadsplit.SampleKeys {
			key = wholeOf(key)
			// The bound of a scan may be longer than any key, and no range may begin there.
			s.keys = append(s.keys, string(key[:min(len(key), wire.MaxKeyBytes)]))
			if all != nil {
				s.addOthers(key, all())
			}
		}
	}
}

// wholeOf has a page count for its collection, whose commands a split among its pages would only slow down. That may begin before the range.
func wholeOf(key []byte) []byte {
	if owner, _, isPage := wire.OwnerOf(key); isPage {
		return owner
	}
	return key
}

func (s *sample) addOthers(first []byte, all iter.Seq[[]byte]) {
	const most = 7 // So that wide transactions cannot make a sample large.
	before := len(s.others)
	for key := range all {
		key = wholeOf(key)
		if own := s.others[before:]; len(own) == most {
			return
		} else if !bytes.Equal(key, first) && !slices.Contains(own, string(key)) {
			s.others = append(s.others, string(key))
		}
	}
}

// Resample starts a sample for a period with perS requests a second. It returns the keys of the last sample, if there was one.
func (t *Traffic) Resample(perS float64) (keys []string, sampled bool) {
	var next *sample
	if perS >= sampledPerS {
		next = &sample{every: int64(perS * Period.Seconds() / loadsplit.SampleKeys)}
	}
	s := t.sample.Swap(next)
	defer t.last.Store(s)
	if s == nil {
		return nil, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.perS = perS
	return slices.Clone(s.keys), true // A reader may still be about to add one.
}

// Busiest estimates the requests a second of each key that stands out in the last period's sample.
func (t *Traffic) Busiest() map[string]float64 {
	const leastSeen = 4 // Any key may be drawn a few times.
	s := t.last.Load()
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, rates := map[string]int{}, map[string]float64{}
	for _, key := range slices.Concat(s.keys, s.others) {
		seen[key]++
		if seen[key] >= leastSeen {
			rates[key] = s.perS * float64(seen[key]) / float64(len(s.keys))
		}
	}
	return rates
}

// StopSampling drops the samples.
func (t *Traffic) StopSampling() {
	t.sample.Store(nil)
	t.last.Store(nil)
}

// CountRead takes a read, and reports whether it is the first of its period.
func (t *Traffic) CountRead(key []byte) (first bool) {
	first = t.reads.Add(1) == 1
	t.Offer(key)
	return first
}

// HasReads reports whether this period has had a read.
func (t *Traffic) HasReads() bool { return t.reads.Load() > 0 }

// Reset forgets this period's reads, and the sample.
func (t *Traffic) Reset() {
	t.reads.Store(0)
	t.StopSampling()
}
