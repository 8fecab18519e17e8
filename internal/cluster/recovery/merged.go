package recovery

// The entry that makes a merged range carries all of its pairs. So it is a copy of that range at its birth, from which
// the range's own logs can be replayed. Any such log proves that the entry has committed, since no other names that ID.
// But 0.3.0 gave one ID to a merge that never committed and to the next, which is of a later term.

import (
	"context"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// mergeWithin is how near a Merge is to the end of its log. Only new leaders and probes add entries behind one.
const mergeWithin = 64

// addMerges adds those copies for the ranges that have a log from their birth on, and no sound copy.
func (r *run) addMerges(ctx context.Context, s *diagnosis, nodes []nodeInfo) error {
	dead, sound, orphans := s.deadLogs(), s.soundCopies(), map[ranges.RangeID]bool{}
	for _, log := range dead {
		if log.Base.Index == statemachine.BirthIndex && !sound[log.Range] {
			orphans[log.Range] = true
		}
	}
	j, logs := &job{Survivors: membersOf(nodes)}, byRange(dead)
	latest := map[ranges.RangeID]plan.Copy{}
	for _, log := range dead {
		if len(orphans) == 0 || mutant.On("replay-ends-at-a-merge") {
			break
		}
		for e, err := range j.fetch(ctx, r.env, log.Range, log.End(mergeWithin)) {
			if err != nil {
				return err
			}
			merge, ok := e.command().(statemachine.Merge)
			if !ok || !orphans[merge.Merged.Desc.ID] || plan.Overruled(plan.Position{Index: e.at.First, Term: e.at.Term}, logs[log.Range]) {
				continue
			}
			if other, found := latest[merge.Merged.Desc.ID]; !found || other.Merge.Term < e.at.Term {
				c := copyOf(log.Place, statemachine.New(0, merge.Merged.Desc))
				c.Merge, c.MergedFrom, c.Bytes, c.Leftover = &e.at, log.Range, int64(len(merge.Pairs)), true
				latest[c.Desc.ID] = c
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(latest)) {
		s.Copies = append(s.Copies, latest[id])
	}
	return nil
}

// openMerge is open for such a copy.
func (b *builder) openMerge(ctx context.Context) (*statemachine.State, error) {
	for e, err := range b.job.fetch(ctx, b.env, b.from.MergedFrom, []plan.Segment{*b.from.Merge}) {
		if err != nil {
			return nil, err
		}
		if merge, ok := e.command().(statemachine.Merge); ok {
			b.data = noData{}
			for key, value := range merge.Pairs.All() {
				b.changes[string(key)] = change{value: value}
			}
			return new(statemachine.State).Merged(merge, 0, new(engine.Batch)), nil
		}
	}
	return nil, errChanged(b.from.MergedFrom)
}

type noData struct{}

func (noData) Get(engine.Space, []byte, []byte) ([]byte, bool, error) { return nil, false, nil }

func (noData) Scan(engine.Space, ranges.Span, func(key, value []byte) bool) error { return nil }
