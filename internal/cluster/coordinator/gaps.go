package coordinator

import (
	"context"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// A splitOff is the keys that a range gave up in a recent split. Their new ranges may not have been reported yet.
type splitOff struct {
	span ranges.Span
	at   clock.Time
}

// noteSplit must precede the planner's learning of d.
func (c *Coordinator) noteSplit(now clock.Time, d *ranges.Descriptor) {
	if was, known := c.planner.Report(d.ID); known && was.Desc.Generation < d.Generation && was.Desc.Span != d.Span {
		for len(c.splits) > 0 && now.Sub(c.splits[0].at) >= health.Limit {
			c.splits = c.splits[1:]
		}
		c.splits = append(c.splits, splitOff{ranges.Span{Start: d.Span.End, End: was.Desc.Span.End}, now})
	}
}

// gaps returns the keys of which no node reports a range, as when its only copy is damaged, or a recovery has not ended.
func (c *Coordinator) gaps(now clock.Time) ranges.Spans {
	if c.planner.Complete() {
		return nil
	}
	for _, m := range c.memberList.Members {
		if n := c.nodes[m.ID]; !n.surveyed && !n.silent && !m.Dead && !m.Removed {
			return nil // It may yet report them.
		}
	}
	c.forgetMergedRanges(now) // The range map may be ahead of the planner.
	held := c.planner.Covered()
	for _, split := range c.splits {
		if now.Sub(split.at) < health.Limit {
			held = append(held, split.span)
		}
	}
	return ranges.Union(held...).Complement()
}

// Gaps returns those of the keys without a range that q picks.
func (c *Coordinator) Gaps(ctx context.Context, q api.RangeQuery) (spans []api.KeySpan, err error) {
	if err := c.awaitWarm(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	gaps := slices.DeleteFunc(c.gaps(c.Env.Now()), func(gap ranges.Span) bool {
		return q.ID != 0 || q.Key != nil && !gap.Contains([]byte(*q.Key))
	})
	for _, gap := range gaps {
		spans = append(spans, api.KeySpanOf(gap))
	}
	return spans, nil
}
