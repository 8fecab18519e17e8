package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// crowded opens a store that has the system range, and so many others.
func crowded(t *testing.T, count int, systemPeers ...ranges.NodeID) (*lone, *Store) {
	l := newLone(t)
	l.Engine = memengine.New()
	var keys []string
	for i := 1; i < count; i++ {
		keys = append(keys, fmt.Sprintf("%05d", i))
	}
	parts, err := ranges.InitialDescriptor(ranges.FirstRange, 1).Split(keys, ranges.FirstRange+1)
	l.must(err)
	for _, desc := range append(parts, ranges.InitialDescriptor(ranges.SystemRange, append(systemPeers, 1)...)) {
		l.must(Bootstrap(l, desc))
	}
	s, err := l.open()
	l.must(err)
	return l, s
}

func TestAWalkTakesAStretchInEachTurnAndMissesNoNews(t *testing.T) {
	const count, stretch = 2000, walkedPerAdvance * defaultAdvancesPerTurn
	_, s := crowded(t, count)
	var visited []ranges.RangeID
	visit := func(r *replica.Replica) { visited = append(visited, r.Range()) }
	s.walks.begin(7, visit)
	if len(visited) != 1+stretch || visited[0] != ranges.SystemRange {
		t.Fatalf("it began with %d replicas, from %v", len(visited), visited[0])
	}
	visited = nil
	for range 10 {
		s.walks.begin(7, visit)
	}
	for len(s.walks.open) > 0 {
		before := len(visited)
		s.walks.tick(1)
		if len(visited)-before > stretch {
			t.Fatalf("a stretch of %d", len(visited)-before)
		}
	}
	if visits, each := len(visited), len(slices.Compact(slices.Sorted(slices.Values(visited)))); each != count+1 || visits > 2*count {
		t.Errorf("%d visits reached %d replicas after the later news", visits, each)
	}
	visited = nil
	s.walks.begin(7, visit)
	for range count / stretch {
		s.Turn()
	}
	if len(visited) != count+1 {
		t.Errorf("the turns have visited %d", len(visited))
	}
}

func TestTheSystemRangeWaitsBehindNoOther(t *testing.T) {
	l, s := crowded(t, 2000)
	for range 2000 {
		s.scheduler.electionSlot(l.now, true)
	}
	if slot := s.shardOf(ranges.SystemRange).node.ElectionSlot(); slot > l.now {
		t.Errorf("its election waits for %v", slot.Sub(l.now))
	}
	for id := range s.replicas {
		if id != ranges.SystemRange && s.shardOf(id) == s.shardOf(ranges.SystemRange) {
			t.Fatalf("it shares a turn's budget with %v", id)
		}
	}
}

func TestALookAtArrearsVisitsAStretchAndCountsAll(t *testing.T) {
	const count = 600
	l, s := crowded(t, count)
	var c CatchUp
	if a := c.Look(s); a.Ranges != count+1 || a.Applied != walkedPerAdvance*defaultAdvancesPerTurn*s.replicas[ranges.FirstRange].Applied() {
		t.Errorf("at the start: %+v", a)
	}
	for end := l.now.Add(time.Minute); c.Look(s).Ranges > 0; l.now = l.now.Add(50 * time.Millisecond) {
		if l.now > end {
			t.Fatalf("still %+v", c.Look(s))
		}
		l.run(s, time.Millisecond)
	}
	if leaders := s.Stats().Leaders; leaders != count+1 {
		t.Errorf("it has caught up with %d leaders", leaders)
	}
}

func TestNewsOfAThinPeerVisitsOnlyItsRanges(t *testing.T) {
	_, s := crowded(t, 600, 7)
	s.node.Peers.Concern(7, ranges.FirstRange) // It has moved away.
	var visited []ranges.RangeID
	for _, peer := range []ranges.NodeID{7, 8} {
		s.walks.ofPeer(peer, func(r *replica.Replica) { visited = append(visited, r.Range()) })
	}
	if !slices.Equal(visited, []ranges.RangeID{ranges.SystemRange}) {
		t.Errorf("it visited %d replicas", len(visited))
	}
}
