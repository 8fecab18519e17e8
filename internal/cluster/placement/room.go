package placement

import (
	"math"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A node's capacity is its data, plus what its disk has free before it is nearly full. Shares are equal while all disks
// can bear that, since so is the load then. Beyond it, a disk fills in step with the cluster as a whole.
const (
	// A node takes replicas until it has used as much of its capacity as the cluster has, and this part of the rest.
	takesUpTo = 0.4
	// It gives replicas up beyond this part. In between it keeps what it has, so that no noise in free space moves any.
	givesBeyond = 0.55

	// The space of a replica that has left comes back in about this time. Until then it still counts as capacity,
	// or each replica that left would push out another.
	freeingTime = 30 * time.Second
)

// A disk is what the planner works out about a node's room.
type disk struct {
	stored  float64 // The node's data, and what has lately left it.
	at      clock.Time
	ceiling float64 // The most replicas that the node should have.
}

// setCeilings works out how many replicas each node has room for.
func setCeilings(nodes []*node, now clock.Time) {
	spare := func(n *node) float64 { return float64(n.Room.Free - n.Room.Margin) }
	data := func(n *node) float64 { return float64(n.held.bytes - n.arriving.bytes) }
	var bytes, replicas, capacity float64
	for _, n := range nodes {
		d := &n.disk
		d.stored, d.at = data(n)+max(d.stored-data(n), 0)*math.Exp(-max(now.Sub(d.at), 0).Seconds()/freeingTime.Seconds()), now
		bytes, replicas = bytes+float64(n.planned.bytes), replicas+float64(n.planned.replicas)
		if n.member() {
			capacity += max(data(n)+spare(n), 0)
		}
	}
	used := min(bytes/max(capacity, 1), 1)
	for _, n := range nodes {
		has, d := float64(n.planned.replicas), &n.disk
		d.ceiling = math.Inf(1)
		// If something else fills the disk, giving up every replica would not help.
		if n.Room != (ranges.Room{}) && bytes > 0 && d.stored+spare(n) > 0 {
			fit := func(stored, part float64) float64 {
				return (stored + spare(n)) * (used + part*(1-used)) * replicas / bytes
			}
			d.ceiling = min(max(has, fit(data(n), takesUpTo)), fit(d.stored, givesBeyond))
		}
		if n.Room.NearlyFull() || n.stillSlow {
			d.ceiling = min(d.ceiling, has)
		}
	}
}

// keepUnplaced lets capped nodes keep the replicas for which no other node has a place. zoneRoom is the most that one zone may hold.
func keepUnplaced(zones []*zone, replicas, zoneRoom float64) {
	for _, z := range zones {
		replicas -= z.shares()
	}
	for _, z := range zones {
		room := zoneRoom - z.shares()
		for _, n := range z.nodes {
			if kept := min(replicas, room, n.surplus()); n.capped && kept > slack {
				n.share, replicas, room = n.share+kept, replicas-kept, room-kept
			}
		}
	}
}

func (z *zone) shares() (sum float64) {
	for _, n := range z.nodes {
		sum += n.share
	}
	return sum
}

// roomWeight returns the part of a full share of replicas that n has room for.
func (n *node) roomWeight(fullShare float64) float64 {
	if !n.capped || n.share >= fullShare {
		return 1
	}
	return n.share / fullShare
}
