package placement

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// One zone has grown, and every range still has one replica in each zone. One range then comes to have
// two in the large zone. That must not cost the other ranges their separation.
func TestOneCrowdedRangeDoesNotCrowdAllTheOthers(t *testing.T) {
	for name, crowdOne := range map[string]func(*model){
		"an operator moves one replica": func(m *model) {
			r := m.ranges[1]
			for _, replica := range r.Desc.Replicas {
				for to := ranges.NodeID(7); m.nodes[replica.Node-1].Zone == "b" && !r.Desc.Move.Active(); to++ {
					if _, has := r.Desc.On(to); !has {
						m.begin(r, replica.Node, to, ranges.Manual)
						m.report(r)
					}
				}
			}
		},
		"a zone is dead for a moment, and the planner changes": func(m *model) {
			m.set(2, func(n *Node) { n.Health = Dead })
			m.set(5, func(n *Node) { n.Health = Dead })
			m.run(time.Second)
			m.replacePlanner()
			m.run(time.Second)
			m.set(2, func(n *Node) { n.Health = Live })
			m.set(5, func(n *Node) { n.Health = Live })
		},
		"a node dies, and its zone's other node restarts during the repair": func(m *model) {
			m.set(2, func(n *Node) { n.Health = Dead })
			m.step()
			m.set(5, func(n *Node) { n.Health = Suspect })
			m.run(2 * time.Second)
			m.set(5, func(n *Node) { n.Health = Live })
			m.join(1, "b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := even(t, 6, 300, 256<<20, "a", "b", "c")
			m.join(7, "a")
			m.settle(time.Hour)
			m.wantZonesApart(1)

			crowdOne(m)
			m.run(time.Minute)
			m.settle(time.Hour)
			crowded := 0
			for _, r := range m.ranges {
				zones := map[string]bool{}
				for _, replica := range r.Desc.Replicas {
					zones[m.nodes[replica.Node-1].Zone] = true
				}
				if len(zones) < ranges.Copies {
					crowded++
				}
			}
			if crowded > 1 {
				t.Errorf("%d of %d ranges now have two replicas in one zone: %v", crowded, len(m.ranges), m.Problems(1))
			}
		})
	}
}

// A cluster that has given up its zones must not burden a node that joins later under a mistyped name.
func TestAZoneLimitIsNotKeptBeyondItsZones(t *testing.T) {
	m := even(t, 3, 300, 1<<20, "a", "b", "c")
	m.join(12, "a")
	m.set(2, func(n *Node) { n.Draining = true })
	m.set(3, func(n *Node) { n.Draining = true })
	m.settle(time.Hour)
	m.join(2, "x", "y")
	m.settle(time.Hour)
	if got := m.Totals(16).Replicas; got > 100 {
		t.Errorf("one node of 15 has %d replicas of 900", got)
	}
}
