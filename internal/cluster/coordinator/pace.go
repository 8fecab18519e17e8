package coordinator

import (
	"cmp"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/placement"
)

// unpaced is the reason shown for a receiver whose pace allows more than it is sent.
const unpaced = "the senders, or the speed of the machines"

// paceLimits groups the nodes by what limits their snapshots. It leaves out a node that only
// sends and holds nothing up.
func (c *Coordinator) paceLimits(running []placement.Running) []api.PaceLimit {
	limits := []api.PaceLimit{}
	if len(running) == 0 {
		return limits
	}
	receives := map[ranges.NodeID]bool{}
	for _, m := range running {
		receives[m.To] = true
	}
	for _, m := range c.memberList.Members {
		pace := c.nodes[m.ID].vitals.Pace
		if !c.live(m.ID) || (pace.Limit == "" && !receives[m.ID]) {
			continue
		}
		reason := cmp.Or(pace.Limit, unpaced)
		i := slices.IndexFunc(limits, func(l api.PaceLimit) bool { return l.Reason == reason })
		if i < 0 {
			i, limits = len(limits), append(limits, api.PaceLimit{Reason: reason, BytesPerS: pace.BytesPerS})
		}
		limits[i].Nodes, limits[i].BytesPerS = append(limits[i].Nodes, m.ID), min(limits[i].BytesPerS, pace.BytesPerS)
	}
	slices.SortStableFunc(limits, func(a, b api.PaceLimit) int {
		return cmp.Compare(cmp.Or(a.BytesPerS, math.MaxInt64), cmp.Or(b.BytesPerS, math.MaxInt64))
	})
	return limits
}
