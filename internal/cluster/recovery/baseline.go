package recovery

// The entries that lead from an old copy to a part's first write may be gone, although the part's logs have all its writes.
// Those follow from the copy if nothing in between changed its keys. So they are replayed over it on trial, from the part's
// statemachine.Origin, and kept if that comes to just what one of its Seals tells.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

type seals map[ranges.RangeID][]statemachine.Seal

// A baseline is a state from which a replay may go on. Like a seal, it is of one that a leader had applied, and so is true even if its entry never committed.
type baseline struct {
	statemachine.Baseline
	IsOrigin, OmitsLocks bool // An origin has no Sum.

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
			if err == nil {
				err = s.noteBaseline(log.Range, e.command())
			}
			if err != nil {
				return err
			}
		}
	}
	compare := func(a, b baseline) int { return cmp.Or(a.compare(b), cmp.Compare(a.Desc.ID, b.Desc.ID)) }
	slices.SortFunc(s.baselines, compare)
	s.baselines = slices.CompactFunc(s.baselines, func(a, b baseline) bool { return compare(a, b) == 0 })
	return nil
}

func (s *diagnosis) noteBaseline(id ranges.RangeID, command statemachine.Command) error {
	var base baseline
	switch c := command.(type) {
	case statemachine.Baseline:
		base.Baseline = c
	case statemachine.Origin:
		base.Records, base.IsOrigin, base.OmitsLocks = c.Records, true, c.OmitsLocks
	case statemachine.Split:
		s.laterBounds = append(s.laterBounds, c.Keys...)
		return nil
	case statemachine.Seal:
		if !slices.Contains(s.seals[id], c) {
			s.seals = with(s.seals, id, append(s.seals[id], c))
		}
		return nil
	default:
		return nil
	}
	state, err := statemachine.Load(engine.Home{Range: id}, base.Records)
	if err == nil {
		base.Desc, base.Applied = state.Desc, state.Applied
		s.baselines, s.laterBounds = append(s.baselines, base), append(s.laterBounds, base.Desc.Span.Start, base.Desc.Span.End)
	}
	return err
}

// A trial is a replay from a baseline. It finishes only keys of which a hash has shown that it has them just as their range had.
type trial struct{ proven ranges.Spans }

// doubts reports whether a replay of span is on trial. A split only narrows a span, so none is proven in part. t may be nil.
func (t *trial) doubts(span ranges.Span) bool { return t != nil && len(t.proven.Within(span)) == 0 }

// resume follows the last entry that can be applied to state. It tries each later baseline, and finishes the rest of span.
func (b *builder) resume(ctx context.Context, state *statemachine.State, span ranges.Span) error {
	var resumed ranges.Spans
	for _, base := range b.job.Baselines {
		within, overlaps := span.Intersect(base.Desc.Span)
		if !overlaps || len(resumed.Within(within)) > 0 || base.compare(baseline{Desc: state.Desc, Applied: state.Applied}) <= 0 {
			continue
		}
		proven, err := b.try(ctx, state, base, within)
		if err != nil {
			return err
		}
		resumed = ranges.Union(append(resumed, proven...)...)
	}
	for _, rest := range resumed.Complement().Within(span) {
		if err := b.finish(ctx, state, rest); err != nil {
			return err
		}
	}
	return nil
}

// try replays from base over the keys that state has, and returns what it has finished of span. It leaves the keys as they were.
func (b *builder) try(ctx context.Context, state *statemachine.State, base baseline, span ranges.Span) (ranges.Spans, error) {
	whole := base.Desc.Span
	if held, _ := whole.Intersect(state.Desc.Span); held != whole || b.from == nil || b.system != nil || len(b.from.Unreadable.Within(whole)) > 0 {
		return nil, nil
	}
	later, err := statemachine.Load(engine.Home{Range: base.Desc.ID}, base.Records)
	if err != nil {
		return nil, err
	}
	if base.OmitsLocks {
		later.BorrowLocks(state)
	}
	changes, outer := b.changes, b.trial
	defer func() { b.changes, b.trial = changes, outer }()
	b.changes, b.trial = maps.Clone(changes), &trial{}

	// The later state may know of nothing left to sweep, and after a merge it would take a deadline for part of a value.
	sum, err := statemachine.Hash(base.Records, func(visit func(key, value []byte) bool) error {
		return b.merge(whole, func(key, value []byte) error {
			if hasExpired(value, state.Decoder(), later.Decoder()) {
				b.changes[string(key)] = change{deleted: true}
			} else {
				visit(key, value)
			}
			return ctx.Err()
		})
	})
	if err != nil || !base.IsOrigin && sum != base.Sum {
		return nil, err
	} else if !base.IsOrigin {
		b.trial.proven = ranges.Union(span)
	}
	err = b.replay(ctx, later, span)
	return b.trial.proven, err
}

// testSeal ends the trial of span if a seal was taken of just this state.
func (b *builder) testSeal(ctx context.Context, state *statemachine.State, span ranges.Span) error {
	if !b.trial.doubts(span) {
		return nil
	}
	seals := b.job.Seals[state.Desc.ID]
	if !slices.ContainsFunc(seals, func(s statemachine.Seal) bool { return s.At == state.Applied }) {
		return nil
	}
	sum, err := statemachine.SealSum(state.Records(), state.Decoder(), func(visit func(key, value []byte) bool) error {
		return b.merge(state.Desc.Span, func(key, value []byte) error { visit(key, value); return ctx.Err() })
	})
	if slices.Contains(seals, statemachine.Seal{At: state.Applied, Sum: sum}) || mutant.On("replay-trusts-any-seal") {
		b.trial.proven = ranges.Union(append(b.trial.proven, span)...)
	}
	return err
}

// hasExpired reports whether a value that was stored under one decoder is gone by a later one.
func hasExpired(stored []byte, then, later statemachine.Decoder) bool {
	if then.Marker != later.Marker { // Only a merge drops a marker, and it waits until no key has a deadline.
		later = statemachine.Decoder{Marker: then.Marker, Clock: math.MaxInt64}
	}
	_, _, live := later.Decode(stored)
	return !live
}
