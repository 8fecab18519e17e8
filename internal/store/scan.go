package store

import (
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
)

// scans are the leaders' measurements of their ranges. One runs at a time, and is
// followed by a rest many times as long, so that they take a small, fixed share of
// the node however much is written.
type scans struct {
	queue []*replica.Replica
	next  clock.Time
}

const (
	scanRestFactor = 10
	minScanRest    = 5 * time.Millisecond
	maxScanRest    = 2 * time.Second
)

func (s *Store) tendScans(now clock.Time) clock.Time {
	sc := &s.scans
	for len(sc.queue) > 0 && now >= sc.next {
		work, done, wanted := sc.queue[0].Scan()
		sc.queue[0] = nil
		if sc.queue = sc.queue[1:]; !wanted {
			continue
		}
		sc.next = clock.Never
		s.env.Run(Background, work, func() {
			ended := s.refreshNow()
			sc.next = ended.Add(min(max(scanRestFactor*ended.Sub(now), minScanRest), maxScanRest))
			done()
		})
	}
	if len(sc.queue) == 0 {
		return clock.Never
	}
	return sc.next
}

// checksums keeps the latest results until whoever asked comes for them.
type checksums struct {
	byID  map[checksumID]replica.Checksum
	order []checksumID
}

type checksumID struct {
	id    ranges.RangeID
	nonce uint64
}

func (c *checksums) add(id checksumID, sum replica.Checksum) {
	const kept = 4096
	if c.byID == nil {
		c.byID = map[checksumID]replica.Checksum{}
	}
	c.byID[id], c.order = sum, append(c.order, id)
	if len(c.order) > kept {
		delete(c.byID, c.order[0])
		c.order = c.order[1:]
	}
}
