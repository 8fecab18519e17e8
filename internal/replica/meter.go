package replica

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
)

const (
	meterPeriod = 2 * time.Second

	// A range that is this busy for busyPeriods in a row splits, if a key can be
	// found that divides its traffic.
	busyPerS    = 2500
	busyPeriods = 4
	sampleKeys  = 64
)

// A meter is the leader's reckoning of its range's traffic.
type meter struct {
	since         clock.Time // Zero while the range is idle.
	writes        int64
	now, reported load

	busy int    // Periods in a row.
	cut  string // The median key of the last period.

	scanning  bool          // From asking for a scan until its result is applied.
	rest      time.Duration // After the last scan. It holds only while the size is steady.
	restUntil clock.Time
}

type load struct{ writesPerS, readsPerS, bytes float64 }

// traffic is the part of the reckoning that readers on other goroutines do.
type traffic struct {
	reads  atomic.Int64
	sample atomic.Pointer[sample] // Nil unless the range is busy.
}

// A sample is keys from all through one period.
type sample struct {
	every int64
	seen  atomic.Int64
	mu    sync.Mutex
	keys  []string
}

func (t *traffic) offer(key []byte) {
	if s := t.sample.Load(); s != nil && s.seen.Add(1)%s.every == 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.keys) < 4*sampleKeys {
			s.keys = append(s.keys, string(key))
		}
	}
}

func (r *Replica) countRead(key []byte) {
	if r.traffic.reads.Add(1) == 1 {
		r.node.Touched(r)
	}
	r.traffic.offer(key)
}

// Report returns what the replica knows of its range. Only a leader knows rates.
func (r *Replica) Report() ranges.Report {
	report := ranges.Report{Route: r.Route(), Bytes: r.state.Size.Credible()}
	if l := r.lead; l != nil {
		report.WritesPerS, report.ReadsPerS, report.Stuck = l.meter.now.writesPerS, l.meter.now.readsPerS, l.move.stuck
		report.Commits, report.Voters = l.commits, r.verdicts()
	}
	return report
}

func (r *Replica) driveMeter() {
	r.watchSize()
	m, now := &r.lead.meter, r.node.Now()
	if m.since == 0 {
		if m.writes == 0 && r.traffic.reads.Load() == 0 {
			return
		}
		m.since = now
	}
	if !r.due(m.since.Add(meterPeriod)) {
		return
	}
	seconds := now.Sub(m.since).Seconds()
	writes, reads := float64(m.writes)/seconds, float64(r.traffic.reads.Swap(0))/seconds
	m.now.writesPerS, m.now.readsPerS = smooth(m.now.writesPerS, writes), smooth(m.now.readsPerS, reads)
	m.writes, m.since = 0, 0
	if m.now.writesPerS+m.now.readsPerS > 0 {
		m.since = now
		r.due(now.Add(meterPeriod))
	}
	r.reportLoad()
	r.watchLoad(writes + reads)
}

func smooth(old, latest float64) float64 {
	if old == 0 {
		return latest
	}
	if rate := (2*old + latest) / 3; rate >= 0.1 {
		return rate
	}
	return 0
}

// reportLoad tells the planner only of changes that are more than noise.
func (r *Replica) reportLoad() {
	m := &r.lead.meter
	m.now.bytes = float64(r.state.Size.Credible())
	rateMoved := func(a, b float64) bool { return math.Abs(a-b) > 1+b/4 || (a == 0) != (b == 0) }
	if rateMoved(m.now.writesPerS, m.reported.writesPerS) || rateMoved(m.now.readsPerS, m.reported.readsPerS) ||
		math.Abs(m.now.bytes-m.reported.bytes) > m.reported.bytes/100 {
		m.reported = m.now
		r.node.Metered(r)
	}
}

func (m *meter) splitInto(parts int) {
	m.now.writesPerS /= float64(parts)
	m.now.readsPerS /= float64(parts)
	m.busy, m.cut = 0, ""
}

// watchLoad splits a busy range. The key is chosen in one period and tried on the
// next, so that neither a single hot key nor keys that only ascend cause splits
// that would divide nothing.
func (r *Replica) watchLoad(perS float64) {
	m := &r.lead.meter
	var next *sample
	if m.busy++; perS >= busyPerS && r.node.Settings.SplitByLoad && r.splitsItself() {
		next = &sample{every: int64(perS * meterPeriod.Seconds() / sampleKeys)}
	} else {
		m.busy, m.cut = 0, ""
	}
	s := r.traffic.sample.Swap(next)
	if s == nil || next == nil {
		return
	}
	s.mu.Lock()
	keys := slices.Sorted(slices.Values(s.keys))
	s.mu.Unlock()
	if len(keys) < sampleKeys/2 {
		return
	}
	if left, _ := slices.BinarySearch(keys, m.cut); m.busy >= busyPeriods && len(keys) <= 4*left && 4*left <= 3*len(keys) {
		_ = r.requestSplit(&splitRequest{keys: []string{m.cut}, reason: "load"}) // If not now, next period.
	}
	m.cut = keys[len(keys)/2]
}
