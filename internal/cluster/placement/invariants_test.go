package placement

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestEachBrokenInvariantIsFound(t *testing.T) {
	for name, spoil := range map[string]func(p *Planner, ri *rangeInfo){
		"nodes out of order":       func(p *Planner, _ *rangeInfo) { p.nodes[0], p.nodes[1] = p.nodes[1], p.nodes[0] },
		"a wrong slot":             func(_ *Planner, ri *rangeInfo) { ri.slots[0]++ },
		"a wrong queue":            func(_ *Planner, ri *rangeInfo) { ri.queue = parked },
		"a peer counted twice":     func(_ *Planner, ri *rangeInfo) { ri.nodes[0].peers.link(ri.nodes[0], nodeSet{ri.nodes[1]}, +1) },
		"an uncounted outage":      func(_ *Planner, ri *rangeInfo) { ri.unavailable = true },
		"a change outside change":  func(_ *Planner, ri *rangeInfo) { ri.Bytes++ },
		"a docket that has leaked": func(_ *Planner, ri *rangeInfo) { ri.nodes[0].receiving++ },
	} {
		m := newModel(t, 1)
		m.join(3)
		m.create(10, 1<<20, on(1, 2, 3))
		m.checkInvariants()
		spoil(m.Planner, m.Planner.ranges[ranges.FirstRange])
		if m.CheckInvariants() == nil {
			t.Errorf("%s was not found", name)
		}
	}
}
