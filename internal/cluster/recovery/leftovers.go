package recovery

// A leftover may be of any age, and so as old as its range's birth. If it yields no key of a stretch, even with the
// surviving logs, then to rebuild from it is to recreate the keys as empty, which only the operator may decide.
// Nor does an older copy take its place, since the keys may also have been deleted.

import (
	"context"
	"errors"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/store"
)

// dropEmptyLeftovers leaves the stretches whose copy is such a leftover without one.
func (r *run) dropEmptyLeftovers(ctx context.Context, s *diagnosis, nodes []nodeInfo) error {
	base := job{Logs: s.Logs, Survivors: membersOf(nodes)}
	held := map[string][]*plan.Stretch{}
	for i, stretch := range s.stretches {
		if stretch.From != nil && stretch.From.Leftover {
			addr := base.addressOf(stretch.From.Place)
			held[addr] = append(held[addr], &s.stretches[i])
		}
	}
	return r.env.Each(len(nodes), func(i int) error {
		addr, j := nodes[i].Self.Addr, base
		for _, stretch := range held[addr] {
			j.Stretches = append(j.Stretches, *stretch)
		}
		if len(j.Stretches) == 0 {
			return nil
		}
		yields, err := methodYields.call(ctx, r.env, addr, j)
		if api.CodeOf(err) == api.NotFound {
			yields, err = guessYields(j), nil
		}
		if err != nil {
			return err
		}
		for k, stretch := range held[addr] {
			if !yields[k] {
				stretch.From, stretch.EmptyLeftover = nil, true
			}
		}
		return nil
	})
}

// guessYields stands in for a node of 0.2.0, which cannot be asked. It goes by the estimate of the copy's size.
func guessYields(j job) (yields []bool) {
	logs := byRange(j.Logs)
	for _, stretch := range j.Stretches {
		c := stretch.From
		yields = append(yields, c.Bytes > 0 || len(plan.Replay(c.Desc, c.Applied, logs[c.Desc.ID])) > 0)
	}
	return yields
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
	if b.from.Dir == "" {
		var result error
		if err := b.host.OnLoop(ctx, func(st *store.Store) { result = b.openStore(st) }); err != nil {
			return err
		} else if result != nil {
			return result
		}
	}
	state, err := b.open()
	if err != nil {
		return err
	}
	if err := b.finish(ctx, state, span); err != nil { // Most copies have one, and need no replay.
		return err
	}
	return b.replay(ctx, state, span)
}
