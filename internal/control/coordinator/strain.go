package coordinator

import (
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/control/latency"
)

const (
	// A node is behind when its usual write takes twice as long as its peers', and
	// behindBy longer. With fewer than busyWrites in a report, load is not the cause.
	behindBy   = 8 * time.Millisecond
	busyWrites = 1000

	// Peers whose usual write takes longer have queues of their own, and no room to
	// relieve anyone. Under overload some node is always twice as slow as the rest.
	roomyWrite = 30 * time.Millisecond

	// Relief is in percent of a node's leaders. It grows with each report that finds
	// the node still behind, and shrinks by one with each after reliefLasts without.
	// Beyond mostRelief, its few peers would be the next to fall behind. That is the
	// lesser evil only if the node is swamped even then, and so failing its requests.
	reliefStep    = 10
	mostRelief    = 60
	starvedRelief = 90
	reliefLasts   = 20 * time.Second
)

// A strain finds how many of its leaders a node should be spared. Machines that
// are sold as alike differ by a factor of two, and with equal shares the slowest
// of some dozens sets the whole cluster's p99.
type strain struct {
	relief   int
	behind   bool // In the last report.
	behindAt clock.Time
}

// judge takes in one report's writes. usual is the median of all nodes' medians.
// While the cluster is swamped, relief stays as it is.
func (s *strain) judge(now clock.Time, writes *latency.Histogram, usual time.Duration, swamped bool) {
	was := s.behind
	s.behind = !swamped && usual <= roomyWrite && writes.Count() >= busyWrites && writes.Quantile(0.5) > max(2*usual, usual+behindBy)
	switch {
	case s.behind && was:
		most := mostRelief
		if writes.Quantile(0.5) > swampedWrite {
			most = starvedRelief
		}
		s.relief, s.behindAt = max(s.relief, min(s.relief+reliefStep, most)), now
	case !s.behind && !swamped && now.Sub(s.behindAt) > reliefLasts:
		s.relief = max(s.relief-1, 0)
	}
}
