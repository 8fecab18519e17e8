package liveness

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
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

func TestAnAbsentPeersDateDoesNotShareThisNodesFreeze(t *testing.T) {
	if knownbug.Expect(t, "absent-peer-shares-lost-time", `the date is off by -\d{5} ms`) {
		return
	}
	const right, start, freeze = clock.Date(1_800_000_000_000), clock.Time(time.Hour), 20 * time.Second
	tracker := New(1, 1, start, new(end))
	hear := func(from ranges.NodeID, passed, lost time.Duration) {
		now := start.Add(passed - lost)
		b := wire.Heartbeat{Boot: 1, Sent: (clock.Time(from) * 1e15).Add(passed), Machine: clock.Machine(from), Date: right.Add(passed), EchoBoot: 1, Heard: now.Add(-time.Millisecond)}
		tracker.Receive(from, &b, now)
		tracker.Tick(now, wire.Heartbeat{}, func(ranges.NodeID, *wire.Heartbeat) {})
	}
	for _, peer := range []ranges.NodeID{2, 3} {
		tracker.Share(peer, 1)
		hear(peer, 0, 0)
	}
	const awake = 2 * time.Second
	for d := Interval; d <= awake; d += Interval {
		hear(2, freeze+d, freeze)
	}
	if off := tracker.Date(right.Add(awake), start.Add(awake)) - right.Add(freeze+awake); off > 0 || off < -1000 {
		t.Errorf("the date is off by %d ms", off)
	}
}
