package recovery

// The entries that lead from an old copy to a part's first write may be gone, although the part's logs have all its writes.
// Those follow from the copy just if nothing in between changed its keys, which the part's statemachine.Baseline tells.

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A baseline is of a state that its leader had applied. So it is true even if its entry never committed.
type baseline struct {
	statemachine.Baseline
	Desc    *ranges.Descriptor
	Applied ranges.Index
}

// compare puts first the one that is earlier in the history of a key that both hold.
func (b baseline) compare(other baseline) int {
	return cmp.Or(cmp.Compare(b.Desc.Generation, other.Desc.Generation), cmp.Compare(b.Applied, other.Applied))
}

// findBaselines searches the logs of the ranges that have no sound copy. Of a working range it needs only the entries that lead to a split.
func (r *run) findBaselines(ctx context.Context, s *diagnosis, nodes []nodeInfo) error {
	if len(s.dead.Spans) == 0 {
		return nil
	}
	j, sound := &job{Survivors: membersOf(nodes)}, s.soundCopies()
	for _, log := range s.Logs {
		_, dead := slices.BinarySearch(s.dead.Ranges, log.Range)
		mayLeadToDeadKeys := dead || log.Copied != 0 || log.Dir != "" && s.working[log.Range] == nil
		if !mayLeadToDeadKeys || sound[log.Range] || mutant.On("replay-ignores-baselines") {
			continue
		}
		for e, err := range j.fetch(ctx, r.env, log.Range, log.Readable()) {
			if err != nil {
				return err
			}
			if c, ok := e.command().(statemachine.Baseline); ok {
				state, err := statemachine.Load(engine.Home{Range: log.Range}, c.Records)
				if err != nil {
					return err
				}
				s.baselines = append(s.baselines, baseline{c, state.Desc, state.Applied})
			}
		}
	}
	compare := func(a, b baseline) int { return cmp.Or(a.compare(b), cmp.Compare(a.Desc.ID, b.Desc.ID)) }
	slices.SortFunc(s.baselines, compare)
	s.baselines = slices.CompactFunc(s.baselines, func(a, b baseline) bool { return compare(a, b) == 0 })
	return nil
}

// resume follows the last entry that can be applied to state. It replays on from each later baseline that
// the data matches, and finishes the rest of span.
func (b *builder) resume(ctx context.Context, state *statemachine.State, span ranges.Span) error {
	var resumed ranges.Spans
	for _, base := range b.job.Baselines {
		within, overlaps := span.Intersect(base.Desc.Span)
		if !overlaps || len(resumed.Within(within)) > 0 || base.compare(baseline{Desc: state.Desc, Applied: state.Applied}) <= 0 {
			continue
		}
		later, err := b.skipTo(ctx, state, base)
		if err != nil {
			return err
		} else if later == nil {
			continue
		}
		if err := b.replay(ctx, later, within); err != nil {
			return err
		}
		resumed = ranges.Union(append(resumed, within)...)
	}
	for _, rest := range resumed.Complement().Within(span) {
		if err := b.finish(ctx, state, rest); err != nil {
			return err
		}
	}
	return nil
}

// skipTo returns a baseline's state if the replay that has led to state has all of its live keys, just as they were then.
// It then deletes those that had expired, since that state may know of nothing left to sweep. Otherwise it returns nil.
func (b *builder) skipTo(ctx context.Context, state *statemachine.State, base baseline) (*statemachine.State, error) {
	span := base.Desc.Span
	if held, _ := span.Intersect(state.Desc.Span); held != span || b.from == nil || b.system != nil || len(b.from.Unreadable.Within(span)) > 0 {
		return nil, nil
	}
	later, err := statemachine.Load(engine.Home{Range: base.Desc.ID}, base.Records)
	if err != nil {
		return nil, err
	}
	var expired []string
	sum, err := statemachine.Hash(base.Records, func(visit func(key, value []byte) bool) error {
		return b.merge(span, func(key, value []byte) error {
			if hasExpired(value, state.Decoder(), later.Decoder()) {
				expired = append(expired, string(key))
			} else {
				visit(key, value)
			}
			return ctx.Err()
		})
	})
	if err != nil || sum != base.Sum {
		return nil, err
	}
	for _, key := range expired {
		b.changes[key] = change{deleted: true}
	}
	return later, nil
}

// hasExpired reports whether a value that was stored under one decoder is gone by a later one.
func hasExpired(stored []byte, then, later statemachine.Decoder) bool {
	if then.Marker != later.Marker { // Only a merge drops a marker, and it waits until no key has a deadline.
		later = statemachine.Decoder{Marker: then.Marker, Clock: math.MaxInt64}
	}
	_, _, live := later.Decode(stored)
	return !live
}
