package placement

import (
	"fmt"
	"github.com/drover-kv/drover/internal/base/ranges"
	"testing"
	"time"
)

func TestZZ(t *testing.T) {
	for _, mix := range []string{"plain", "heat", "mix0"} {
		for _, k := range []float64{0, 1} {
			K = k
			m := even(t, 24, 24*730, 2<<20)
			step := m.step
			if mix == "heat" {
				h := m.heat(200000, 750000, 48, 20, time.Minute)
				step = h.step
				for range 600 {
					step()
				}
			}
			if mix == "mix0" {
				m.lay(mixes[0].tables, 30000*24)
				m.run(4 * time.Minute)
			}
			m.moves, m.transfers = 0, 0
			var all, old [4]float64
			total := 24 * 730 * 3 * 4 / 10
			m.reported = func(r *ranges.Report) {}
			m.copied = func(to ranges.NodeID) bool { return m.rng.Float64() < 0.15 }
			m.join(16)
			start := m.now
			seen := map[*ranges.Report]ranges.ReplicaID{}
			worst := 0.0
			for first := true; first || !m.Even(); first = false {
				for i := range m.nodes {
					l := float64(m.byID[ranges.NodeID(i+1)].held.leaders) / 730
					m.nodes[i].CPU = 0.2 + 0.38*l
					if i >= 24 {
						m.nodes[i].CPU += 0.15
					}
					m.SetNode(m.now, m.nodes[i])
					n := m.byID[ranges.NodeID(i+1)]
					worst = max(worst, float64(n.held.leaders)-float64(n.held.replicas)/3)
				}
				step()
				for _, r := range m.moving {
					if seen[r] != r.Desc.Move.Target {
						seen[r] = r.Desc.Move.Target
						q := min(3, m.moves*4/total)
						all[q]++
						if r.Leader <= 24 {
							old[q]++
						}
					}
				}
				if m.now.Sub(start) > time.Hour {
					t.Fatal()
				}
			}
			fmt.Printf("%s K=%v %v moves %.3f transfers %.3f old %.2f %.2f %.2f %.2f ahead %.0f peers %v\n", mix, k, m.now.Sub(start), float64(m.moves)/float64(total), float64(m.transfers)*3/float64(total), old[0]/all[0], old[1]/all[1], old[2]/all[2], old[3]/all[3], worst, m.peerCounts()[20])
		}
	}
}
