package coordinator

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/replica/merge"
)

const (
	// Each Plan looks at so many neighbouring ranges, and orders at most so many merges among them.
	rangesPerPlan, mergesPerPlan = 128, 16

	// A range that does not merge when asked is left alone for a quarter longer each time, up to this.
	longestMergePause = 10 * time.Minute
)

// merges is the search for small neighbours, which goes round the keys. The ranges themselves have the last word.
type merges struct {
	next  string     // The first key of the range at which it goes on.
	after clock.Time // It rests between two rounds.
	asked map[ranges.RangeID]mergePause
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
		if route, holds := c.RangeMap.Lookup([]byte(gone.Span.Start)); holds {
			if _, known := c.planner.Report(route.Desc.ID); !known {
				c.setRoute(now, route)
			}
		}
	}
}

// planMerges returns the merges to order now.
func (c *Coordinator) planMerges(now clock.Time) (ops []placement.Operation) {
	m, planner := &c.merges, (*placement.Merges)(c.planner)
	room := planner.Room(mergesPerPlan)
	if room <= 0 || now < m.after || c.memberList.ClusterVersion < version.Merges {
		return nil
	}
	settings := c.memberList.Settings()
	if !settings.Merge || clock.Today() < c.memberList.KeptUntil {
		return nil
	}
	routes, i := c.RangeMap.From([]byte(m.next), rangesPerPlan), 0
	for ; i+1 < len(routes) && len(ops) < room; i++ {
		left, leftRests := planner.AtRest(routes[i].Desc.ID)
		right, rightRests := planner.AtRest(routes[i+1].Desc.ID)
		if !leftRests || !rightRests || left.Desc.Span.End != right.Desc.Span.Start || left.Bytes+right.Bytes > merge.MaxWeight(settings.RangeBytes) {
			continue
		}
		if last := m.asked[right.Desc.ID]; now >= last.until {
			m.pause(right.Desc.ID, now, min(max(last.length+last.length/4, 4*report.Interval), longestMergePause))
			ops = append(ops, placement.Operation{Kind: placement.Merge, Range: right.Desc.ID, Via: right.Leader, Reason: "it is small"})
			i++ // Each takes part in one.
		}
	}
	if i+1 >= len(routes) && len(routes) < rangesPerPlan {
		m.next, m.after = "", now.Add(report.Interval)
	} else {
		m.next = routes[min(i, len(routes)-1)].Desc.Span.Start
	}
	return ops
}

func (m *merges) pause(id ranges.RangeID, now clock.Time, length time.Duration) {
	if m.asked == nil {
		m.asked = map[ranges.RangeID]mergePause{}
	}
	m.asked[id] = mergePause{now.Add(length), length}
}

// refused takes the refusal of any operation.
func (m *merges) refused(now clock.Time, o placement.Operation, why string) {
	if o.Kind == placement.Merge && why == merge.ErrKept.Error() {
		m.pause(o.Range, now, longestMergePause)
	}
}
