package replica

import (
	"math"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A sizeWatch is what a leader needs to decide when to scan its range. A write does not read the value that it replaces,
// so the range's size is an estimate. A scan corrects it, and also finds where to split the range.
type sizeWatch struct {
	scanning  bool          // From asking for a scan until its result is applied or dropped. There is one at a time.
	shrunk    bool          // A sweep has freed much since the last scan began.
	scanned   bool          // This leader has begun a scan.
	rest      time.Duration // After the last scan. It holds only while the size is steady.
	restUntil clock.Time
}

// measured ends a scan whose result has been applied. before is the size that it corrected.
func (w *sizeWatch) measured(now clock.Time, before statemachine.Size, found statemachine.Measured) {
	w.scanning, w.rest = false, before.Rest(found, w.rest)
	w.restUntil = now.Add(w.rest)
}

// owesFirstScan reports whether the range may have keys that its size knows nothing of, as a split that version 0.1.0 led
// could leave it. Each leader looks once, for as long as the upgrade lasts.
func (w *sizeWatch) owesFirstScan(size *statemachine.Size, cluster version.Version) bool {
	return cluster != 0 && cluster < version.V0_3 && !w.scanned && size.NeverMeasured()
}

// sizeLimit returns the size above which the range splits.
func (r *Replica) sizeLimit() int64 {
	if limit := r.env.Settings.RangeBytes; limit > 0 && r.splitsItself() {
		return limit
	}
	return math.MaxInt64
}

// Size returns the estimate of the range's size.
func (r *Replica) Size() statemachine.Size { return r.state.Size }

// watchSize asks for a scan if the size is in doubt, or if the range may be too
// large: the same scan finds where to split it.
func (r *Replica) watchSize() {
	l, size := r.lead, &r.state.Size
	if l.size.scanning || l.split != nil {
		return
	}
	stale := l.size.shrunk || l.size.owesFirstScan(size, r.env.Settings.ClusterVersion) || size.Stale() && (!size.Steady(r.sizeLimit()) || r.due(l.size.restUntil))
	// The first comparison only spares most calls the second, which searches KeepWhole.
	if stale || (size.Bytes() > r.env.Settings.RangeBytes && size.Bytes() > r.sizeLimit() && size.Keys() != 1) {
		l.size.scanning = true
		r.env.WantScan(r)
	}
}

// Scan returns the work that WantScan asked for, if it is still wanted, and what to
// do back on the replica's goroutine.
func (r *Replica) Scan() (work func() error, done func(), wanted bool) {
	l := r.lead
	if l == nil || !l.size.scanning {
		return nil, nil, false
	}
	l.size.shrunk, l.size.scanned = false, true
	db, space, span := r.env.Engine, r.state.Home.Space, r.state.Desc.Span
	found := statemachine.Measured{End: span.End, Mark: r.state.Size.Mark()}
	finder := splitKeyFinder{limit: r.sizeLimit()}
	work = func() error {
		return db.Measure(space, span, func(key []byte, valueBytes int) bool {
			found.Keys++
			found.Bytes += int64(len(key) + valueBytes)
			finder.add(key, int64(len(key)+valueBytes))
			return true
		})
	}
	done = func() {
		if r.mayPropose() != nil || r.lead != l {
			l.size.scanning = false
			return
		}
		r.propose(found.Encode())
		if found.Bytes > finder.limit && r.splitsItself() {
			_ = r.requestSplit(&splitRequest{keys: finder.finish(), reason: "size"}) // If not now, after the next scan.
		}
	}
	return work, done, true
}

func (r *Replica) applyMeasured(c statemachine.Measured) {
	before := r.state.Size
	r.state.Measured(c)
	if r.state.Size.ShrankFrom(before) {
		r.shrankAt = r.commit
		var batch engine.Batch
		r.state.SaveShrink(r.shrankAt, &batch)
		r.store(&batch)
	}
	if r.lead != nil {
		r.lead.size.measured(r.env.Now(), before, c)
		r.reportLoad()
	}
}
