package store

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// scans is a queue of leaders that want to read through their ranges. One scan runs at a
// time, and a pause many times as long follows it. So scans take a small, fixed share of the
// node, however much is written.
//
// Baselines get no pause. A range needs only one, and until it has that, a recovery may be unable to use its log.
type scans struct {
	queue []*replica.Replica
	next  clock.Time
}

const (
	scanRestFactor = 10
	minScanRest    = 5 * time.Millisecond
	maxScanRest    = 2 * time.Second
)

func (s *Store) tickScans(now clock.Time) clock.Time {
	return min(s.startScan(&s.scans, (*replica.Replica).Scan, now), s.startScan(&s.sweeps, (*replica.Replica).Sweep, now),
		s.startScan(&s.baselines, replica.HashBaseline, now))
}

// startScan starts the next scan of sc if it is due, and returns when to look again.
func (s *Store) startScan(sc *scans, begin func(*replica.Replica) (func() error, func(), bool), now clock.Time) clock.Time {
	for len(sc.queue) > 0 && now >= sc.next {
		work, done, wanted := begin(sc.queue[0])
		sc.queue[0] = nil
		sc.queue = sc.queue[1:]
		if !wanted {
			continue
		}
		sc.next = clock.Never
		s.env.Run(Background, work, func() {
			sc.next = s.refreshNow()
			if sc != &s.baselines || mutant.On("baselines-rest") {
				sc.next = sc.next.Add(min(max(scanRestFactor*sc.next.Sub(now), minScanRest), maxScanRest))
			}
			done()
		})
	}
	if len(sc.queue) == 0 {
		return clock.Never
	}
	return sc.next
}
