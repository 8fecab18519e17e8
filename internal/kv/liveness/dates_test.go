package liveness

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestANodeGoesByTheMedianOfItsPeersDates(t *testing.T) {
	const right, hour, now = clock.Date(1_800_000_000_000), clock.Date(3_600_000), clock.Time(time.Hour)
	type peer struct {
		machine clock.Machine
		off     clock.Date
	}
	for name, c := range map[string]struct {
		own, want clock.Date
		peers     []peer
	}{
		"alone":               {hour, hour, nil},
		"ahead":               {hour, 0, []peer{{2, 0}, {3, 0}}},
		"behind":              {-hour, 0, []peer{{2, 0}, {3, 0}}},
		"a peer is ahead":     {0, 0, []peer{{2, hour}, {3, 0}}},
		"a peer is behind":    {0, 0, []peer{{2, -hour}, {3, 0}}},
		"a tie":               {hour, 0, []peer{{2, 0}}},
		"two share a machine": {-hour, 0, []peer{{2, 0}, {2, 0}}},
	} {
		tracker := New(1, 1, now, new(end))
		for i, p := range c.peers {
			tracker.Share(ranges.NodeID(i+2), 1)
			tracker.Receive(ranges.NodeID(i+2), &wire.Heartbeat{Boot: 1, Sent: clock.Time(i+1) * 1e15, Machine: p.machine, Date: right + p.off}, now)
		}
		if off := tracker.Date(right+c.own+hour, now.Add(time.Hour)) - right - hour; off > c.want || off < c.want-dateRounding {
			t.Errorf("%s: an hour later the date is off by %d ms, want %d", name, off, c.want)
		}
	}
}
