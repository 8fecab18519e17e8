package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// This file decides whether a cluster is even. It shares nothing with the
// planner, and takes none of its sums: it counts from the list of ranges.

// A holding is what one node holds.
type holding struct {
	api.Node
	replicas, leaders, bytes float64
	requests                 float64 // A second, on the ranges that it leads.
	followers, reaches       map[*holding]bool
	group                    *holding
	busiest                  float64 // The most of those on one range.
	share                    float64 // Of replicas.
}

// markReach notes the nodes to which h's leaderships could pass, directly or from one to the next.
func (h *holding) markReach() {
	h.reaches = map[*holding]bool{h: true}
	for next := []*holding{h}; len(next) > 0; next = next[1:] {
		for follower := range next[0].followers {
			if !h.reaches[follower] {
				h.reaches[follower], next = true, append(next, follower)
			}
		}
	}
}

// markGroups gives one group to the nodes among which leaderships could pass in either direction.
func markGroups(nodes []*holding) {
	for _, h := range nodes {
		h.markReach()
		h.group = nodes[slices.IndexFunc(nodes, func(other *holding) bool { return h.reaches[other] && other.reaches[h] })]
	}
}

// excuses says which nodes whyUneven would not hold to their shares, and why.
func excuses(nodes []api.Node) (texts []string) {
	for _, n := range nodes {
		switch {
		case n.State != api.Live:
		case n.Slow:
			texts = append(texts, fmt.Sprintf("%v is slow, and is left out", n.ID))
		case n.Full:
			texts = append(texts, fmt.Sprintf("%v is nearly full, and is left out", n.ID))
		case n.SmallDisk():
			texts = append(texts, fmt.Sprintf("%v has a small disk, and only its replicas are judged, against %.2f of a share", n.ID, n.RoomWeight))
		}
	}
	return texts
}

// whyUneven returns the first reason that the cluster is not even, or nothing.
// With excuseWeak, slow and nearly full nodes may hold any amount.
func whyUneven(nodes []api.Node, list []api.Range, excuseWeak bool) string {
	held := map[ranges.NodeID]*holding{}
	for _, n := range nodes {
		held[n.ID] = &holding{Node: n, followers: map[*holding]bool{}}
	}
	largest, reason := count(list, held)
	if reason != "" {
		return reason
	}
	var counted, small []*holding
	for _, n := range nodes {
		switch h := held[n.ID]; {
		case n.State != api.Live && h.replicas > 0:
			return fmt.Sprintf("%v is %s, and has %.0f replicas", n.ID, n.State, h.replicas)
		case n.Garbage > 0 && (n.State == api.Live || n.State == api.Draining):
			return fmt.Sprintf("%v has not deleted %d removed replicas", n.ID, n.Garbage)
		case n.SmallDisk():
			small = append(small, h)
		case n.State == api.Live && !(excuseWeak && (n.Slow || n.Full)):
			counted = append(counted, h)
		}
	}
	divide(counted, float64(len(list)), zoneLimit(nodes, mostInOneZone(list, held)))
	var fullShare float64
	for _, h := range counted {
		fullShare = max(fullShare, h.share)
	}
	for _, h := range small {
		if share := h.RoomWeight * fullShare; math.Abs(h.replicas-share) > max(0.05*share, 1)+1e-6 {
			return fmt.Sprintf("%v has %.0f replicas for a share of %.0f", h.ID, h.replicas, share)
		}
	}
	return whyUnfair(counted, largest, excuseWeak && len(excuses(nodes)) > 0)
}

// count adds the ranges to their nodes' holdings, unless one is not at rest.
func count(list []api.Range, held map[ranges.NodeID]*holding) (largest float64, reason string) {
	if len(list) == 0 || list[0].Start != "" || list[len(list)-1].End != "" {
		return 0, "the list of ranges does not cover all keys"
	}
	for i, r := range list {
		if i > 0 && r.Start != list[i-1].End {
			return 0, fmt.Sprintf("%v does not start where %v ends", r.ID, list[i-1].ID)
		}
		if len(r.Replicas) != ranges.Copies || held[r.Leader] == nil {
			return 0, fmt.Sprintf("%v has %d replicas, and leader %v", r.ID, len(r.Replicas), r.Leader)
		}
		for _, replica := range r.Replicas {
			if replica.Role != "voter" || held[replica.Node] == nil {
				return 0, fmt.Sprintf("%v has a %s on %v", r.ID, replica.Role, replica.Node)
			}
			held[r.Leader].followers[held[replica.Node]] = true
			held[replica.Node].replicas++
			held[replica.Node].bytes += float64(r.Bytes)
		}
		leader := held[r.Leader]
		leader.leaders++
		leader.requests += r.WritesPerS + r.ReadsPerS
		leader.busiest = max(leader.busiest, r.WritesPerS+r.ReadsPerS)
		largest = max(largest, float64(r.Bytes))
	}
	return largest, ""
}

// mostInOneZone returns the most replicas that any range has in one zone.
func mostInOneZone(list []api.Range, held map[ranges.NodeID]*holding) (most int) {
	for _, r := range list {
		for _, replica := range r.Replicas {
			together := 0
			for _, other := range r.Replicas {
				if held[other.Node].Zone == held[replica.Node].Zone {
					together++
				}
			}
			most = max(most, together)
		}
	}
	return most
}

// zoneLimit returns how many of a range's replicas one zone may hold, by the rule in
// docs/internals/rules.md: the lowest limit that all ranges meet already, or that the smaller
// zones can bear. Under a limit, the nodes outside the largest zones must hold a replica
// of every range. That may cost them twice an equal share for a limit of one, and no
// more than an equal share for a limit of two.
func zoneLimit(nodes []api.Node, met int) int {
	byZone, live := map[string]int{}, 0
	for _, n := range nodes {
		if n.State == api.Live {
			byZone[n.Zone]++
			live++
		}
	}
	sizes := slices.SortedFunc(maps.Values(byZone), func(a, b int) int { return b - a })
	switch {
	case len(sizes) >= 3 && (met == 1 || 2*ranges.Copies*(live-sizes[0]-sizes[1]) >= live):
		return 1
	case len(sizes) >= 2 && (met <= 2 || ranges.Copies*(live-sizes[0]) >= live):
		return 2
	}
	return ranges.Copies
}

// divide shares out the replicas that nodes hold: equally, except that no zone takes
// more than limit of a range's replicas. Large zones fill up first.
func divide(nodes []*holding, rangeCount float64, limit int) {
	var zones [][]*holding
	var left float64
	for _, h := range nodes {
		i := slices.IndexFunc(zones, func(z []*holding) bool { return z[0].Zone == h.Zone })
		if i < 0 {
			i, zones = len(zones), append(zones, nil)
		}
		zones[i] = append(zones[i], h)
		left += h.replicas
	}
	slices.SortFunc(zones, func(a, b []*holding) int { return len(b) - len(a) })
	room, open := rangeCount*float64(limit), len(nodes)
	for _, zone := range zones {
		share := min(left/float64(open), room/float64(len(zone)))
		for _, h := range zone {
			h.share = share
		}
		left, open = left-share*float64(len(zone)), open-len(zone)
	}
}

func whyUnfair(nodes []*holding, largestRange float64, someExcused bool) string {
	var mean holding
	for _, h := range nodes {
		n := float64(len(nodes))
		mean.replicas += h.replicas / n
		mean.bytes += h.bytes / n
		mean.leaders += h.leaders / n
		mean.requests += h.requests / n
	}

	// Leaders may be uneven by as much as evens out requests. A node that is busier than the mean may shed some. So may one
	// with a hot range, while it is within 20% of the mean. The others of its group share those equally, or one that is less busy takes more of them.
	sheds := func(h *holding) bool {
		const hotRanges = 50 // Where nodes lead few ranges, an ordinary one is a large part of their requests.
		hot := h.busiest > max(0.15, hotRanges/mean.leaders)*mean.requests && h.requests > 0.8*mean.requests
		return h.leaders < mean.leaders && (hot || h.requests > mean.requests)
	}
	markGroups(nodes)
	var shed float64
	leadersIn, nodesIn := map[*holding]float64{}, map[*holding]float64{} // By group, without those that shed.
	for _, h := range nodes {
		if sheds(h) {
			shed += mean.leaders - h.leaders
		} else {
			leadersIn[h.group] += h.leaders
			nodesIn[h.group]++
		}
	}
	off := func(has, share, oneRange float64) bool {
		return math.Abs(has-share) > max(0.05*share, oneRange)+1e-6
	}
	part := func(h *holding) float64 { return leadersIn[h.group] / nodesIn[h.group] }
	couldGive := func(from, to *holding) bool {
		return from.reaches[to] && from.leaders > part(to) && off(from.leaders, part(to), 1)
	}
	for _, h := range nodes {
		leaders := h.leaders - mean.leaders
		couldEvenOut := func(other *holding) bool {
			return couldGive(h, other) || leaders < 0 && other.group != h.group && couldGive(other, h)
		}
		hasEqualPart := (shed > 0 || someExcused) && !off(h.leaders, part(h), 1) && !slices.ContainsFunc(nodes, couldEvenOut)
		forLoad := sheds(h) || hasEqualPart || leaders > 0 && h.requests < mean.requests && leaders <= shed+1e-6
		switch bytes := mean.bytes * h.share / mean.replicas; {
		case off(h.replicas, h.share, 1):
			return fmt.Sprintf("%v has %.0f replicas for a share of %.0f", h.ID, h.replicas, h.share)
		case off(h.bytes, bytes, largestRange):
			return fmt.Sprintf("%v has %.0f MB for a share of %.0f", h.ID, h.bytes/1e6, bytes/1e6)
		case off(h.leaders, mean.leaders, 1) && !forLoad:
			return fmt.Sprintf("%v has %.0f leaders for a share of %.0f", h.ID, h.leaders, mean.leaders)
		}
	}
	return ""
}
