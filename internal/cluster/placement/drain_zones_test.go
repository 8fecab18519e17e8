package placement

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// Each of three zones gets a new node, and the three old ones are drained. At no moment does a range need
// two voters in one zone: a draining node still votes, and still fails with its zone.
func TestADrainOfSeveralNodesKeepsZonesApartThroughout(t *testing.T) {
	m := even(t, 3, 300, 256<<20, "a", "b", "c")
	m.join(3, "a", "b", "c")
	crowded := map[ranges.RangeID]bool{}
	now, most := map[ranges.RangeID]bool{}, 0
	m.reported = func(r *ranges.Report) {
		if r.Desc.Move.Active() {
			return
		}
		zones := map[string]bool{}
		for _, replica := range r.Desc.Replicas {
			zones[m.nodes[replica.Node-1].Zone] = true
		}
		delete(now, r.Desc.ID)
		if len(zones) < ranges.Copies {
			crowded[r.Desc.ID], now[r.Desc.ID] = true, true
		}
		most = max(most, len(now))
	}
	for id := ranges.NodeID(1); id <= 3; id++ {
		if err := m.CanDrain(id); err != nil {
			t.Fatal(err)
		}
		m.set(id, func(n *Node) { n.Draining = true })
	}
	m.settle(time.Hour)
	m.wantZonesApart(1)
	if len(crowded) > 0 {
		t.Errorf("%d of %d ranges were left with two voters in one zone between moves, and %d of them at once", len(crowded), len(m.ranges), most)
	}
}

func TestADrainWaitsForItsZoneRatherThanCrowdAnother(t *testing.T) {
	m := even(t, 3, 30, 1<<20, "a", "b", "c")
	m.SetPaused(true)
	m.join(3, "a", "b", "c")
	m.set(4, func(n *Node) { n.Health = Suspect })
	m.set(1, func(n *Node) { n.Draining = true })
	m.set(2, func(n *Node) { n.Draining = true })
	m.SetPaused(false)
	m.run(time.Minute)
	m.set(4, func(n *Node) { n.Health = Live })
	m.settle(time.Hour)
	for _, o := range m.history {
		if o.Kind == Move && m.nodes[o.From-1].Zone != m.nodes[o.To-1].Zone {
			t.Fatalf("a replica left its zone: %v", o)
		}
	}
}
