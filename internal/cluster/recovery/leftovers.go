package recovery

// A leftover may be of any age, and so as old as its range's birth. If it yields no key of a stretch, even with the
// surviving logs, then to rebuild from it is to recreate the keys as empty, which only the operator may decide.
// Nor does an older copy take its place, since the keys may also have been deleted. If the operator does decide so, the empty
// range is still made from that leftover, since its intents and commit records say what became of transactions.

import (
	"context"
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/store"
)

func (s *diagnosis) markLeftovers(fences ranges.Fences) {
	for i, c := range s.Copies {
		s.Copies[i].Leftover = c.Leftover || fences.Cover(c.Desc)
	}
}

// outdating returns the fences whose keys may have been rebuilt, have taken writes for any time, and have been lost again.
// That cannot be so after interrupted recoveries if all who could rebuild for them are still here, and no range has died since.
func (r *run) outdating(s *diagnosis) ranges.Fences {
	survivors := r.survivorIDs()
	gone := func(id ranges.NodeID) bool { return !slices.Contains(survivors, id) }
	if slices.ContainsFunc(r.survivors, func(node nodeInfo) bool { return slices.ContainsFunc(node.TookPart, gone) }) {
		return s.fences
	}
	return slices.DeleteFunc(slices.Clone(s.fences), func(f ranges.Fence) bool {
		diedSince := slices.ContainsFunc(s.dead.Ranges, func(id ranges.RangeID) bool { return !ranges.Fences{f}.Lists(id) })
		return f.Recovery > r.Members.LastRecovery() && !diedSince
	})
}

// markEmptyLeftovers marks the stretches whose copy is such a leftover.
func (r *run) markEmptyLeftovers(ctx context.Context, s *diagnosis, nodes []nodeInfo) error {
	return r.eachHolder(s, nodes, func(c *plan.Copy) bool { return c.Leftover }, func(i int, j job, held []*plan.Stretch) error {
		yields, err := methodYields.call(ctx, r.env, nodes[i].Self.Addr, j)
		if err != nil {
			return err
		}
		for k, stretch := range held {
			stretch.EmptyLeftover = !yields[k]
		}
		return nil
	})
}

// eachHolder calls f with the place of each node that holds a wanted copy of some stretches, and a job that has those.
func (r *run) eachHolder(s *diagnosis, nodes []nodeInfo, wanted func(*plan.Copy) bool, f func(int, job, []*plan.Stretch) error) error {
	base := job{Logs: s.Logs, Baselines: s.baselines, Seals: s.seals, Survivors: membersOf(nodes)}
	held := map[string][]*plan.Stretch{}
	for i, stretch := range s.stretches {
		if stretch.From != nil && wanted(stretch.From) {
			addr := base.addressOf(stretch.From.Place)
			held[addr] = append(held[addr], &s.stretches[i])
		}
	}
	return r.env.Each(len(nodes), func(i int) error {
		own, j := held[nodes[i].Self.Addr], base
		for _, stretch := range own {
			j.Stretches = append(j.Stretches, *stretch)
		}
		if len(own) == 0 {
			return nil
		}
		return f(i, j, own)
	})
}

var errHasKey = errors.New("there is a key")

// yields reports for each of the job's stretches whether its copy has a key there, or gets one from the logs. It changes nothing.
func (s *Survivor) yields(ctx context.Context, j job) ([]bool, error) {
	logs, yields := byRange(j.Logs), make([]bool, len(j.Stretches))
	for i, stretch := range j.Stretches {
		b := &builder{Survivor: s, job: &j, logs: logs, from: stretch.From, changes: map[string]change{}}
		err := b.findKey(ctx, stretch.Span)
		yields[i] = errors.Is(err, errHasKey)
		if err != nil && !yields[i] {
			return nil, api.Errorf(api.CodeOf(err), "%s cannot read its leftover of %v: %v", s.host.Self().Addr, stretch.Span, err)
		}
	}
	return yields, nil
}

// findKey returns errHasKey at the first key in span.
func (b *builder) findKey(ctx context.Context, span ranges.Span) error {
	b.finish = func(_ context.Context, _ *statemachine.State, span ranges.Span) error {
		return b.merge(span, func(_, _ []byte) error { return errHasKey })
	}
	state, err := b.openToRead(ctx)
	if err != nil {
		return err
	}
	if err := b.finish(ctx, state, span); err != nil { // Most copies have one, and need no replay.
		return err
	}
	return b.replay(ctx, state, span)
}

// openToRead is open for a replay that installs nothing, and so needs no bar.
func (b *builder) openToRead(ctx context.Context) (*statemachine.State, error) {
	if b.from.Dir == "" {
		var result error
		if err := b.host.OnLoop(ctx, func(st *store.Store) { result = b.openStore(st) }); err != nil {
			return nil, err
		} else if result != nil {
			return nil, result
		}
	}
	return b.open(ctx)
}
