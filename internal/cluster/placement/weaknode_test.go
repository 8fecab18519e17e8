package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// grownWithAHotRange returns a cluster that has grown, and a range of 20,000 writes a second that its last node leads.
func grownWithAHotRange(t *testing.T, from, to int) (m *model, hot *ranges.Report) {
	m = even(t, from, 300*to, 1<<20)
	m.join(to - from)
	m.settle(time.Hour)
	for _, r := range m.ranges[1:] {
		r.WritesPerS, r.ReadsPerS = 0, 70
		if hot == nil && r.Leader == ranges.NodeID(to) {
			hot, r.WritesPerS = r, 20_000
		}
		m.report(r)
	}
	m.run(time.Minute)
	return m, hot
}

func TestOldNodesTakeTheirPartOfWhatNewOnesCannotLead(t *testing.T) {
	if knownbug.Expect(t, "new-nodes-form-an-island", "the sound nodes lead between") {
		return
	}
	const old, weak = 12, 13
	m, hot := grownWithAHotRange(t, old, 20)
	m.set(weak, func(n *Node) { n.Handicap = 1 })
	m.run(4 * time.Minute)
	var leads []int
	for _, n := range m.nodes {
		if n.ID != weak && n.ID != hot.Leader {
			leads = append(leads, m.Totals(n.ID).Leaders)
		}
	}
	if least, most := slices.Min(leads), slices.Max(leads); float64(most)/(1+tolerance) > float64(least)/(1-tolerance) {
		t.Errorf("the sound nodes lead between %d and %d ranges: the old %v, the new %v; called even: %v", least, most, leads[:old], leads[old:], m.Even())
	}
}

// The model serves no requests. A weight of a quarter stands for a machine that can serve a quarter of a
// node's usual 21,000 requests a second, which is far fewer than the hot range is sent.
func TestAWeakNodePassesOnARangeThatIsTooHotForIt(t *testing.T) {
	if knownbug.Expect(t, "hot-range-goes-to-a-weak-node", "still leads the hot range") {
		return
	}
	m, hot := grownWithAHotRange(t, 6, 10)
	weak := hot.Leader
	m.set(weak, func(n *Node) { n.Handicap = 0.75 })
	m.run(4 * time.Minute)
	if hot.Leader == weak {
		t.Errorf("%v still leads the hot range, and %d others", weak, m.Totals(weak).Leaders-1)
	}
}
