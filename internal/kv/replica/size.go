package replica

import (
	"math"

	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// sizeLimit returns the size above which the range splits.
func (r *Replica) sizeLimit() int64 {
	if limit := r.env.Settings.RangeBytes; limit > 0 && r.splitsItself() {
		return limit
	}
	return math.MaxInt64
}

// EstimateKeys is statemachine.Size.EstimateKeys, for the replica's range.
func (r *Replica) EstimateKeys() (keys int64, known bool) { return r.state.Size.EstimateKeys() }

// watchSize asks for a scan if the size is in doubt, or if the range may be too
// large: the same scan finds where to split it.
func (r *Replica) watchSize() {
	l, size := r.lead, &r.state.Size
	if l.meter.scanning || l.split != nil {
		return
	}
	stale := l.meter.shrunk || size.Stale() && (!size.Steady(r.sizeLimit()) || r.due(l.meter.restUntil))
	// The first comparison only spares most calls the second, which searches KeepWhole.
	if stale || (size.Bytes() > r.env.Settings.RangeBytes && size.Bytes() > r.sizeLimit() && size.Keys() != 1) {
		l.meter.scanning = true
		r.env.WantScan(r)
	}
}

// Scan returns the work that WantScan asked for, if it is still wanted, and what to
// do back on the replica's goroutine.
func (r *Replica) Scan() (work func() error, done func(), wanted bool) {
	l := r.lead
	if l == nil || !l.meter.scanning {
		return nil, nil, false
	}
	l.meter.shrunk = false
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
			l.meter.scanning = false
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
	}
	if r.lead != nil {
		m := &r.lead.meter
		m.scanning, m.rest = false, before.Rest(c, m.rest)
		m.restUntil = r.env.Now().Add(m.rest)
		r.reportLoad()
	}
}
