package liveness

import (
	"math/rand/v2"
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

func TestAnAbsentPeersDateDoesNotShareThisNodesFreeze(t *testing.T) {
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

// Node 1's date is an hour behind, and those of 3 and 4 an hour ahead. So it goes by that of 2, which falls silent at some time.
// Node 1 is frozen now and then, with its clock or without, and heartbeats queue meanwhile. Node 4's clock is fast.
func TestAnAbsentPeersDateIsNeverAhead(t *testing.T) {
	const right, hour, step = clock.Date(1_800_000_000_000), clock.Date(3_600_000), 10 * time.Millisecond
	type delivery struct {
		at time.Duration
		b  wire.Heartbeat
	}
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
		own, silentFrom, freezes := clock.Time(time.Hour), 2*time.Second+upTo(40*time.Second), 0
		tracker, queues, heard := New(1, 1, own, new(end)), map[ranges.NodeID][]delivery{}, map[ranges.NodeID]clock.Time{}
		for id := ranges.NodeID(2); id <= 4; id++ {
			tracker.Share(id, 1)
		}
		var passed, frozenUntil time.Duration
		var off clock.Date
		for losing := false; passed < max(time.Minute, frozenUntil+5*time.Second); passed += step {
			if passed > max(2*time.Second, frozenUntil) && passed < time.Minute && rng.IntN(500) == 0 {
				frozenUntil, losing, freezes = passed+upTo(10*time.Second), rng.IntN(3) > 0, freezes+1
			}
			frozen := passed < frozenUntil
			if !frozen || !losing {
				own = own.Add(step)
			}
			for id := ranges.NodeID(2); id <= 4; id++ {
				b := wire.Heartbeat{Boot: 1, Sent: (clock.Time(id) * 1e15).Add(passed), Machine: clock.Machine(id), Date: right.Add(passed), EchoBoot: 1, Heard: heard[id]}
				if id > 2 {
					b.Date, b.Sent = b.Date+hour, b.Sent.Add(passed/100*time.Duration(id-3))
				}
				if (passed/step+time.Duration(id))%20 == 0 && (id > 2 || passed < silentFrom) {
					queues[id] = append(queues[id], delivery{passed + upTo(time.Duration(1+seed%10)*step), b})
				}
				if q := queues[id]; !frozen && len(q) > 0 && q[0].at <= passed {
					tracker.Receive(id, &q[0].b, own)
					queues[id] = q[1:]
				}
				if !frozen && rng.IntN(10) == 0 {
					heard[id] = own
				}
			}
			if !frozen && passed > time.Second {
				tracker.Tick(own, wire.Heartbeat{}, func(ranges.NodeID, *wire.Heartbeat) {})
				off = tracker.Date(right-hour, own) - right.Add(passed)
			}
			if off > 0 {
				t.Fatalf("seed %d: after %v the date is %d ms ahead", seed, passed, off)
			}
		}
		if off < clock.Date(-1000*(1+freezes)) {
			t.Errorf("seed %d: after %d freezes the date is %d ms behind", seed, freezes, -off)
		}
	}
}
