package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestALateNodeShedsPartOfItsLeadersToWarmHeirs(t *testing.T) {
	m := even(t, 12, 6000, 1<<20)
	m.set(5, func(n *Node) { n.Late, n.Strained, n.Handicap = true, true, 0.25 })
	m.run(3 * tick)
	if leaders := m.Totals(5).Leaders; leaders < 375 || leaders > 390 {
		t.Errorf("with three quarters of its weight it leads %d ranges, where it led 500", leaders)
	}
	for _, o := range m.history {
		if o.Priority == ranges.Repair {
			t.Fatalf("%v does not wait for its successor's cache", o)
		}
	}
}

// While replicas move, no chain of transfers takes leaders beyond a node's peers. So it is here, with balancing paused.
func TestHeirsGetOnlyWhatTheyHaveRoomFor(t *testing.T) {
	const share, weak = 300, 7
	m := even(t, 48, 48*share, 1<<20)
	m.SetPaused(true)
	peers := slices.Collect(m.Peers(weak))
	m.set(peers[0], func(n *Node) { n.Tight = true })
	m.set(peers[1], func(n *Node) { n.Strained = true })
	m.set(peers[2], func(n *Node) { n.Late = true })
	m.set(weak, func(n *Node) { n.Slow, n.Late = true, true })
	for range 100 {
		before := map[ranges.NodeID]int{}
		for _, id := range peers {
			before[id] = m.Totals(id).Leaders
		}
		m.step()
		for i, id := range peers {
			most := share*(1+mostRelief) + 2
			if i < 3 {
				most = share * (1 + trigger) // Its part of what the slow node is spared.
			}
			if has := m.Totals(id).Leaders; float64(has) > most || has > before[id]+transferDocket {
				t.Fatalf("peer %d goes from %d leaders to %d", i, before[id], has)
			}
		}
	}
	if left := m.Totals(weak).Leaders; left > share*3/4 {
		t.Errorf("the slow node still leads %d ranges", left)
	}
	m.SetPaused(false)
	for _, id := range peers {
		m.set(id, func(n *Node) { n.Tight, n.Strained, n.Late = false, false, false })
	}
	m.run(time.Minute)
	if left := m.Totals(weak).Leaders; left > 0 {
		t.Errorf("once all its heirs have room, it still leads %d ranges", left)
	}
}

func TestATransferThatAwaitsWarmthLastsUntilSomethingIsUrgent(t *testing.T) {
	m := even(t, 3, 30, 1<<20)
	r := m.ranges[1]
	ri := m.Planner.ranges[r.Desc.ID]
	m.scheduleTransfer(ri, ri.successor(), leaderReason)
	pending := ri.pending
	r.Stuck = ranges.AwaitsWarmth
	m.report(r)
	m.run(ranges.WarmthLimit)
	if ri.pending != pending {
		t.Fatal("the transfer has expired")
	}
	from := r.Leader
	m.set(from, func(n *Node) { n.Stuck = true })
	m.run(time.Second)
	if r.Leader == from {
		t.Error("it holds up the eviction of a stuck leader")
	}
}

func TestAGrowthSparesTheVotersThatLackRoom(t *testing.T) {
	const full, busy, sound = 3, 7, 11
	m := even(t, 24, 24*300, 2<<20)
	m.set(full, func(n *Node) { n.Strained = true })
	m.set(busy, func(n *Node) { n.Busy = 0.7 })
	m.join(16)
	m.frozen = true
	moving := func(id ranges.NodeID) int { return m.byID[id].moving.count }
	m.run(time.Second / 2)
	if moving(full) > leastMoving || moving(busy) > leastMoving || moving(sound) < 2*leastMoving {
		t.Errorf("at first they have %d, %d and %d ranges that move", moving(full), moving(busy), moving(sound))
	}
	for m.frozen = false; !m.Even() && m.moves < 100_000; m.step() {
		if moving(full) > leastMoving {
			t.Fatalf("a node without room has %d ranges that move", moving(full))
		}
		if m.Summary().Remaining == 0 {
			m.set(full, func(n *Node) { n.Strained = false })
		}
	}
	m.wantFewMoves(16, 0.05)
}
