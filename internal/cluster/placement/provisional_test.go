package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// comeBackEmpty has new stores take the places of some nodes, and returns their IDs.
func (m *model) comeBackEmpty(old ...ranges.NodeID) (ids []ranges.NodeID) {
	for _, id := range old {
		m.set(id, dead)
		m.join(1, m.nodes[id-1].Zone)
		ids = append(ids, ranges.NodeID(len(m.nodes)))
		m.set(ranges.NodeID(len(m.nodes)), func(n *Node) { n.Provisional = true })
	}
	return ids
}

func countOn(r *ranges.Report, ids []ranges.NodeID) (count int) {
	for _, replica := range r.Desc.Replicas {
		if slices.Contains(ids, replica.Node) {
			count++
		}
	}
	return count
}

func TestStoresThatCameUpEmptyTakeNoSoundReplicaAndNoMajority(t *testing.T) {
	for name, meanwhile := range map[string]func(*model){
		"nothing else happens": func(*model) {},
		"a node is drained":    func(m *model) { m.set(2, func(n *Node) { n.Draining = true }) },
		"another node dies":    func(m *model) { m.set(2, dead) },
		"the planner changes":  (*model).replacePlanner,
	} {
		t.Run(name, func(t *testing.T) {
			m := even(t, 5, 300, 1<<20)
			empty := m.comeBackEmpty(4, 5)
			m.run(time.Minute)
			meanwhile(m)
			m.run(5 * time.Minute)
			if m.Summary().Unavailable == 0 || m.Totals(empty[0]).Replicas == 0 {
				t.Fatalf("no range is down, or none was repaired there: %+v", m.Summary())
			}
			for _, o := range m.history {
				if o.Kind == Move && slices.Contains(empty, o.To) && m.live(o.From) {
					t.Fatalf("a sound replica was moved: %v", o)
				}
			}
			for _, r := range m.ranges {
				if countOn(r, empty) > 1 {
					t.Fatalf("%v has its majority on the new stores", r.Desc)
				}
			}
			m.wantProblem("came up empty")
		})
	}
}

// Each new store waits for the other's range to be repaired, so without a last resort neither would ever be.
func TestARepairTakesASecondProvisionalStoreOnceNoRangeIsDown(t *testing.T) {
	m := newModel(t, 1)
	m.join(5)
	m.create(2, 1<<20, func(i int) []ranges.NodeID { return [][]ranges.NodeID{{1, 4, 5}, {1, 4, 3}, {1, 2, 3}}[i] })
	for id := ranges.NodeID(4); id <= 5; id++ {
		m.set(id, func(n *Node) { n.Provisional = true })
	}
	m.set(2, func(n *Node) { n.Health = Suspect })
	m.set(3, dead)
	m.run(time.Minute)
	if _, has := m.ranges[1].Desc.On(5); has {
		t.Fatalf("while a range is down, another has become %v", m.ranges[1].Desc)
	}
	m.set(2, func(n *Node) { n.Health, n.Provisional = Live, true })
	m.run(time.Minute)
	if s := m.Summary(); s.UnderReplicated+s.Unavailable > 0 {
		t.Errorf("the ranges stay short: %+v, %v", s, m.Problems(5))
	}
}
