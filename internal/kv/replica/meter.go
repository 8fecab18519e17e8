package replica

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/loadsplit"
)

const (
	meterPeriod = 2 * time.Second

	// A range that stays this busy splits, if a key can be found that divides its traffic.
	busyPerS = 2500
)

// A meter is the leader's reckoning of its range's traffic.
type meter struct {
	since         clock.Time // Zero while the range is idle.
	writes        int64
	now, reported load

	stale  bool // now is a guess, which the next period replaces.
	finder loadsplit.Finder

	scanning  bool          // From asking for a scan until its result is applied.
	shrunk    bool          // A sweep has freed much since the last scan began.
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
		if len(s.keys) < 2*loadsplit.SampleKeys {
			s.keys = append(s.keys, string(key))
		}
	}
}

func (r *Replica) countRead(key []byte) {
	if r.traffic.reads.Add(1) == 1 {
		r.env.Touched(r)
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
	m, now := &r.lead.meter, r.env.Now()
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
	if m.stale {
		m.now.writesPerS, m.now.readsPerS, m.stale = 0, 0, false
	}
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
		r.env.Metered(r)
	}
}

// splitMeter starts the reckoning again after a split. Until the period ends it guesses that
// the parts are equally busy, although the left part of a time-ordered range has no traffic at all.
func (r *Replica) splitMeter(parts int) {
	m := &r.lead.meter
	m.now.writesPerS /= float64(parts)
	m.now.readsPerS /= float64(parts)
	m.stale, m.finder, m.writes = true, loadsplit.Finder{}, 0
	r.traffic.reads.Store(0)
	r.traffic.sample.Store(nil)
	if m.since != 0 {
		m.since = r.env.Now()
	}
}

// watchLoad samples the keys of a busy range, and splits it if that would divide its traffic.
func (r *Replica) watchLoad(perS float64) {
	m := &r.lead.meter
	if perS < busyPerS || !r.env.Settings.SplitByLoad || !r.splitsItself() {
		m.finder = loadsplit.Finder{}
		r.traffic.sample.Store(nil)
		return
	}
	s := r.traffic.sample.Swap(&sample{every: int64(perS * meterPeriod.Seconds() / loadsplit.SampleKeys)})
	if s == nil {
		return
	}
	s.mu.Lock()
	keys := slices.Clone(s.keys) // A reader may still be about to add one.
	s.mu.Unlock()
	if key, found := m.finder.Observe(keys); found {
		_ = r.requestSplit(&splitRequest{keys: []string{key}, reason: "load"}) // If not now, after the next trial.
	}
}
