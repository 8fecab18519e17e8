package recovery

// A collection is a head and its pages, which lie together in the order of keys. Each range is rebuilt as of a moment of its own,
// so a collection can be torn wherever a bound of a rebuilt range, or of keys that are lost, runs through it.

import (
	"context"
	"fmt"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// noteCollections names those that may be torn.
func (r *run) noteCollections(ctx context.Context, s *diagnosis, nodes []nodeInfo) error {
	splits, logs := make([][]string, len(nodes)), byRange(s.Logs)
	err := r.eachHolder(s, nodes, func(*plan.Copy) bool { return true }, func(i int, j job, own []*plan.Stretch) error {
		for _, stretch := range own {
			c := stretch.From
			keys, err := j.splitKeys(ctx, r.env, c.Desc.ID, plan.Replay(c.Desc, c.Applied, logs[c.Desc.ID]))
			if err != nil && r.req.Yes { // Until the fence, a working range may drop the entries that a plan lists.
				return err
			}
			splits[i] = append(splits[i], keys...)
		}
		return nil
	})
	bounds := slices.Concat(append(splits, s.laterBounds)...)
	bounds = slices.DeleteFunc(bounds, func(key string) bool { return !s.dead.Spans.Contains(key) })
	for _, stretch := range s.stretches {
		bounds = append(bounds, stretch.Start, stretch.End)
	}
	s.Notes = append(s.Notes, tornAt(bounds)...)
	return err
}

// splitKeys returns those at which some entries split their range.
func (j *job) splitKeys(ctx context.Context, env Env, id ranges.RangeID, segments []plan.Segment) (keys []string, _ error) {
	for e, err := range j.fetch(ctx, env, id, segments) {
		if err != nil {
			return keys, err
		}
		if split, ok := e.command().(statemachine.Split); ok {
			keys = append(keys, split.Keys...)
		}
	}
	return keys, nil
}

// tornAt returns a note for each collection that one of the bounds may divide.
func tornAt(bounds []string) (notes []string) {
	for _, bound := range bounds {
		switch owner, may := wire.DividedBy(bound); {
		case owner != nil:
			notes = append(notes, fmt.Sprintf(tornPrefix+"on the collection %q may be torn, since a rebuilt range has only a part of that: write it again from your own records", owner))
		case may:
			notes = append(notes, tornPrefix+"on a collection may be torn too, if a bound of a rebuilt range begins with that one's key and a zero byte")
		}
	}
	slices.Sort(notes)
	return slices.Compact(notes)
}
