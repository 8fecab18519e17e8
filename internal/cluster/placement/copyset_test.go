package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// growRoughly adds nodes as it happens on real machines: they join one by one and copy at unlike speeds, some
// are called slow for a while, some moves fail, and the planner is replaced half way.
func (m *model) growRoughly(joining int, zones ...string) time.Duration {
	began := m.now
	half := ranges.Copies * len(m.ranges) * joining / (len(m.nodes) + joining) / 2
	m.trouble = 0.01
	m.copied = func(target ranges.NodeID) bool { return m.rng.Float64() < 0.05+0.03*float64(target%7) }
	for i := range joining {
		m.join(1, zones[min(i%3, len(zones)):]...)
		m.step()
	}
	for m.moves < half {
		slow := ranges.NodeID(1 + m.rng.IntN(len(m.nodes)))
		m.set(slow, func(n *Node) { n.Slow = true })
		for i := 0; i < 30 && m.moves < half; i++ {
			m.step()
		}
		m.set(slow, func(n *Node) { n.Slow = false })
	}
	m.replacePlanner()
	return m.now.Sub(began) + m.settle(time.Hour)
}

func TestFewPeersSurviveARoughGrowth(t *testing.T) {
	for _, c := range []struct {
		from, to, ranges int
		zones            []string
	}{
		{12, 20, 17_500, nil},
		{48, 80, 14_000, nil},
		{48, 81, 14_000, []string{"a", "b", "c"}},
		{144, 240, 2400, nil},
		{144, 240, 24_000, nil},
	} {
		t.Run(fmt.Sprintf("%d to %d with %d ranges in %d zones", c.from, c.to, c.ranges, len(c.zones)), func(t *testing.T) {
			t.Parallel()
			m := even(t, c.from, c.ranges, 1<<20, c.zones...)
			before := m.peerCounts()
			took := m.growRoughly(c.to-c.from, c.zones...)
			m.moves -= m.abandoned // A twelfth of all, and no fault of the planner's.
			m.wantFewMoves(c.to-c.from, 0.05)
			peers := m.peerCounts()
			t.Logf("even after %v; peers: least %d, median %d, most %d; before: %d, %d", took, peers[0], peers[c.to/2], peers[c.to-1], before[c.from/2], before[c.from-1])
			if peers[c.to/2] > 12 {
				t.Error("the median node has over 12 peers")
			}
		})
	}
}

func TestPeersThatShareLittleAreGivenUp(t *testing.T) {
	m := even(t, 48, 14_000, 1<<20)
	// A planner that kept no list has left some hundred ranges half moved.
	for _, r := range m.ranges[1:300] {
		to := ranges.NodeID(1 + m.rng.IntN(48))
		if _, has := r.Desc.On(to); !has {
			m.begin(r, r.Desc.Replicas[0].Node, to, ranges.Balance)
			for r.Desc.Move.Active() {
				m.advance(r)
			}
		}
	}
	m.Planner = New()
	m.replacePlanner()
	before := m.peerCounts()
	m.settle(time.Hour)
	after := m.peerCounts()
	t.Logf("%d moves took the median from %d peers to %d", m.moves, before[24], after[24])
	if before[24] < 20 || after[24] > 12 || m.moves > 2*300 {
		t.Error("want from over 20 to at most 12, in at most two moves a range")
	}
}

func TestAnOperatorsMoveIsNotUndoneAsAStray(t *testing.T) {
	m := even(t, 48, 3000, 1<<20)
	moved := map[*ranges.Report]ranges.NodeID{}
	for _, r := range m.ranges[1:4] {
		for _, to := range m.anywhere(0) {
			if _, has := r.Desc.On(to); !has && !r.Desc.Move.Active() {
				m.begin(r, r.Desc.Replicas[0].Node, to, ranges.Manual)
				moved[r] = to
			}
		}
	}
	m.run(2 * operatorRest)
	for r, to := range moved {
		if _, has := r.Desc.On(to); !has {
			t.Errorf("%v has left %v again", r.Desc, to)
		}
	}
}

func (m *model) wantFewPeers(when string) {
	m.Helper()
	peers := m.peerCounts()
	m.Logf("%s: %d moves; peers: least %d, median %d, most %d", when, m.moves, peers[0], peers[len(peers)/2], peers[len(peers)-1])
	if peers[len(peers)/2] > 12 {
		m.Error("the median node has over 12 peers")
	}
}

func TestFewPeersSurviveSwapsForBytes(t *testing.T) {
	for _, count := range []int{3000, 12_000} {
		m := even(t, 48, count, 0)
		for _, r := range m.ranges[1:] {
			if m.rng.IntN(10) == 0 {
				r.Bytes = 1<<20 + m.rng.Int64N(1<<18)
				m.report(r)
			}
		}
		m.wantFewPeers(fmt.Sprint("even after ", m.settle(time.Hour)))
		m.moves = 0
		m.join(32)
		m.wantFewPeers(fmt.Sprint("grown after ", m.settle(time.Hour)))
		m.wantFewMoves(32, 0.05)
	}
}

func TestFewPeersSurviveADrain(t *testing.T) {
	m := even(t, 60, 12_000, 1<<20)
	for _, i := range m.rng.Perm(60)[:12] {
		m.set(ranges.NodeID(i+1), func(n *Node) { n.Draining = true })
	}
	m.wantFewPeers(fmt.Sprint("even after ", m.settle(time.Hour)))
	if least := 12_000 * ranges.Copies / 5; m.moves > least+least/20 {
		t.Errorf("%d moves would do", least)
	}
}

// A node's leaders go to those that share its ranges, so no two may share nearly half of them.
func TestTheFirstThreeNodesDoNotKeepToEachOther(t *testing.T) {
	for _, nodes := range []int{9, 12, 20, 48} {
		for _, busy := range []bool{false, true} {
			m := newModel(t, 1)
			m.join(nodes)
			m.create(250*nodes, 1<<20, on(1, 2, 3))
			for _, r := range m.ranges {
				if !busy {
					r.Bytes, r.WritesPerS, r.ReadsPerS = 0, 0, 0
					m.report(r)
				}
			}
			m.copied = func(ranges.NodeID) bool { return m.rng.IntN(8) == 0 }
			m.settle(time.Hour)
			most := 0.0
			for _, n := range m.Planner.nodes[:3] {
				for _, peer := range n.peers {
					most = max(most, float64(peer.shared)/n.share)
				}
			}
			t.Logf("%d nodes, busy %v: %.2f", nodes, busy, most)
			if most > 0.45 {
				t.Errorf("of %d nodes, one of the first shares %.2f of its ranges with one peer", nodes, most)
			}
		}
	}
}
