package placement

import (
	"fmt"
	"testing"
	"time"
)

func (m *model) setZone(zone string, change func(*Node)) {
	for _, n := range m.nodes {
		if n.Zone == zone {
			m.set(n.ID, change)
		}
	}
}

func TestAGrowthGoesOnWhileAZoneIsLost(t *testing.T) {
	for _, size := range [][2]int{{6, 9}, {48, 81}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := even(t, size[0], 9000, 1<<20, "a", "b", "c")
			m.join(size[1]-size[0], "a", "b", "c")
			m.run(3 * tick)
			m.setZone("b", func(n *Node) { n.Health, n.Awaited = Suspect, true })
			m.run(2 * time.Minute)
			share := 3 * 9000 / size[1]
			for _, n := range m.nodes[size[0]:] {
				if has := m.Totals(n.ID).Replicas; n.Zone != "b" && has < share*95/100 {
					t.Errorf("%v has %d replicas of its %d", n.ID, has, share)
				}
			}
			m.wantZonesApart(1)
			m.setZone("b", func(n *Node) { n.Health = Live })
			m.settle(time.Hour)
			m.moves -= m.abandoned
			m.wantFewMoves(size[1]-size[0], 0.05)
			if peers := m.peerCounts(); peers[len(peers)/2] > 12 {
				t.Errorf("peers: %v", peers)
			}
		})
	}
}

func TestLargeRangesAreCopiedInsideTheirZones(t *testing.T) {
	for _, size := range [][2]int{{6, 9}, {24, 42}} {
		m := even(t, size[0], 900, 200<<20, "a", "b", "c")
		m.join(size[1]-size[0], "a", "b", "c")
		m.settle(time.Hour)
		m.wantFewMoves(size[1]-size[0], 0.05)
		across := 0
		for _, o := range m.history {
			if o.Kind == Move && m.nodes[o.Via-1].Zone != m.nodes[o.To-1].Zone {
				across++
			}
		}
		if across > m.moves/20 {
			t.Errorf("%d copies of %d went from one zone to another", across, m.moves)
		}
	}
}
