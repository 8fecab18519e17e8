package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/replica/merge"
)

const (
	// Each Plan looks at so many neighbouring ranges, and orders at most so many merges among them.
	rangesPerPlan, mergesPerPlan = 128, 16

	// A range that does not merge when asked is left alone for a quarter longer each time, up to this.
	longestMergePause = 10 * time.Minute

	// mergeTime is how long a merge counts as under way, unless it is known to have ended. If its range is still
	// frozen by then, it is unavailable, and no other merge begins.
	mergeTime = health.Limit + 2*report.Interval
)

// merges is the search for small neighbours, which goes round the keys. The ranges themselves have the last word.
type merges struct {
	next  string     // The first key of the range at which it goes on.
	after clock.Time // It rests between two rounds.
	asked map[ranges.RangeID]mergePause

	underWay map[ranges.RangeID]orderedMerge // By their right ranges.
	passed   *ranges.Descriptor              // The first of this round that had to wait for those. The next round begins there, so that all get a turn.
}

// An orderedMerge sends the pairs of two ranges between some nodes, and nothing paces that: the ranges serve nothing meanwhile.
type orderedMerge struct {
	nodes []ranges.NodeID
	bytes int64
	until clock.Time
}

func orderMerge(left, right ranges.Report, now clock.Time) orderedMerge {
	o := orderedMerge{nodes: []ranges.NodeID{right.Leader}, bytes: left.Bytes + right.Bytes, until: now.Add(mergeTime)}
	for _, r := range left.Desc.Replicas {
		if r.Node != right.Leader {
			o.nodes = append(o.nodes, r.Node)
		}
	}
	return o
}

// mergeBytes is how much the merges under way take through each node.
type mergeBytes map[ranges.NodeID]int64

func (b mergeBytes) add(o orderedMerge) {
	for _, n := range o.nodes {
		b[n] += o.bytes
	}
}

func (b mergeBytes) fits(o orderedMerge, most int64) bool {
	return !slices.ContainsFunc(o.nodes, func(n ranges.NodeID) bool { return b[n]+o.bytes > most })
}

func (m *merges) bytesUnderWay(now clock.Time) mergeBytes {
	maps.DeleteFunc(m.underWay, func(_ ranges.RangeID, o orderedMerge) bool { return now >= o.until })
	bytes := mergeBytes{}
	for _, o := range m.underWay {
		bytes.add(o)
	}
	return bytes
}

type mergePause struct {
	until  clock.Time
	length time.Duration
}

// forgetMergedRanges tells the planner of the ranges that merges have ended, and of those that have their keys.
func (c *Coordinator) forgetMergedRanges(now clock.Time) {
	for _, gone := range c.RangeMap.TakeMerged() {
		(*placement.Merges)(c.planner).Forget(gone.ID)
		c.outages.end(gone.ID)
		delete(c.reasons, gone.ID)
		delete(c.merges.asked, gone.ID)
		delete(c.merges.underWay, gone.ID)
		if route, holds := c.RangeMap.Lookup([]byte(gone.Span.Start)); holds {
			if _, known := c.planner.Report(route.Desc.ID); !known {
				c.setRoute(now, route)
			}
		}
	}
}

// planMerges returns the merges to order now. All those under way at a node carry no more than the largest one may,
// so on a slow link they take turns, and none waits behind the others while it is frozen.
func (c *Coordinator) planMerges(now clock.Time) (ops []placement.Operation) {
	m, planner := &c.merges, (*placement.Merges)(c.planner)
	room := planner.Room(mergesPerPlan)
	if room <= 0 || now < m.after {
		return nil
	}
	settings := c.memberList.Settings()
	if !settings.Merge || !c.memberList.RecordsKeeps() || clock.Today() < c.memberList.KeptUntil {
		return nil
	}
	busy, most := m.bytesUnderWay(now), merge.MaxWeight(settings.RangeBytes)
	routes, i := c.RangeMap.From([]byte(m.next), rangesPerPlan), 0
	for ; i+1 < len(routes) && len(ops) < room; i++ {
		left, leftRests := planner.AtRest(routes[i].Desc.ID)
		right, rightRests := planner.AtRest(routes[i+1].Desc.ID)
		if !leftRests || !rightRests || left.Desc.Span.End != right.Desc.Span.Start || left.Bytes+right.Bytes > most {
			continue
		}
		switch last, order := m.asked[right.Desc.ID], orderMerge(left, right, now); {
		case now < last.until:
		case !busy.fits(order, most):
			m.passed = cmp.Or(m.passed, left.Desc)
		default:
			m.pause(right.Desc.ID, now, min(max(last.length+last.length/4, 4*report.Interval), longestMergePause))
			m.underWay[right.Desc.ID] = order
			busy.add(order)
			ops = append(ops, placement.Operation{Kind: placement.Merge, Range: right.Desc.ID, Via: right.Leader, Reason: "it is small"})
			i++ // Each takes part in one.
		}
	}
	if i+1 >= len(routes) && len(routes) < rangesPerPlan {
		m.next, m.after = "", now.Add(report.Interval)
		if m.passed != nil {
			m.next, m.passed = m.passed.Span.Start, nil
		}
	} else {
		m.next = routes[min(i, len(routes)-1)].Desc.Span.Start
	}
	return ops
}

func (m *merges) pause(id ranges.RangeID, now clock.Time, length time.Duration) {
	if m.asked == nil {
		m.asked, m.underWay = map[ranges.RangeID]mergePause{}, map[ranges.RangeID]orderedMerge{}
	}
	m.asked[id] = mergePause{now.Add(length), length}
}

// refused takes the refusal of any operation.
func (m *merges) refused(now clock.Time, o placement.Operation, why string) {
	if o.Kind != placement.Merge {
		return
	}
	delete(m.underWay, o.Range)
	if why == merge.ErrKept.Error() {
		m.pause(o.Range, now, longestMergePause)
	}
}
