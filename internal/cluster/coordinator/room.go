package coordinator

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// checkRoom fails if the nodes that r has draining hold more than all others have to spare. It refuses only
// what surely cannot fit, so it takes a disk of which nothing is known for large enough.
func (c *Coordinator) checkRoom(r *membership.List, leaving []ranges.NodeID) error {
	if !slices.ContainsFunc(leaving, func(id ranges.NodeID) bool { return c.live(id) && c.planner.Totals(id).Bytes > 0 }) {
		return nil
	}
	var held, spare int64
	for _, m := range r.Members {
		var disk report.Disk
		if n := c.nodes[m.ID]; n != nil {
			disk = n.vitals.Disk
		}
		switch {
		case m.Dead:
		case m.Leaving():
			held += min(c.planner.Totals(m.ID).Bytes, disk.Total-disk.Free) // The data may have compressed well.
		case disk.Total == 0:
			return nil
		default:
			spare += max(disk.ForMove(ranges.Drain), 0)
			if r.Small() { // Those replicas are only removed.
				held -= c.planner.Totals(m.ID).Bytes
			}
		}
	}
	if held > spare {
		return fmt.Errorf("%s would have to move, and the other nodes have %s to spare before they are nearly full; add a node or room first",
			humanize.IBytes(uint64(held)), humanize.IBytes(uint64(spare)))
	}
	return nil
}
