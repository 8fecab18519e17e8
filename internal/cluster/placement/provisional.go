package placement

import "github.com/drover-kv/drover/internal/base/ranges"

// A node that starts before its volume is mounted joins as a new, empty store, and takes the address of
// its old one. When the operator mounts the volume, the new store vanishes with all that it was given.
// Nothing tells that from a disk that is gone for good, so the new store is provisional for as long as
// ranges count on the old one:
//
//   - It takes no sound replica, but only the place of one that is missing. Its loss then leaves
//     a range no worse off than it was.
//   - No range gets a second replica on such stores while any range is unavailable, which is when the operator is
//     told to bring directories back. At other times that is the last resort, since a third copy matters more.

// staked reports whether h would give a range on set a majority on provisional stores.
func (set *nodeSet) staked(h hop) bool {
	count := 1
	for _, n := range set.all() {
		if n != h.from && n.Provisional {
			count++
		}
	}
	return h.to.Provisional && count > ranges.Copies/2
}

// watchOutage has the parked ranges looked at again when the last range has become available.
func (p *Planner) watchOutage() {
	if p.outage && p.unavailable == 0 {
		p.unpark = p.queues[parked].Len()
	}
	p.outage = p.unavailable > 0
}
