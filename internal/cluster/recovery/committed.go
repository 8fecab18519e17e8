package recovery

// A surviving log may end in entries that a later leader has overruled. To replay those would apply writes that
// never were, and follow a dead split of 0.3.0 into the logs of the one that took its place. The entries
// that did commit may be gone, but any replica of the range may know where their terms began and ended.

import (
	"context"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/store"
)

// addApplied adds what a replica's data knows of that.
func (inv *inventory) addApplied(place plan.Place, state *statemachine.State) {
	known := []plan.Position{{Index: state.Applied, Term: state.AppliedTerm}}
	for _, o := range state.Openings() {
		known = append(known, plan.Position{Index: o.First, Term: o.Term})
	}
	inv.addKnown(place, state.Desc.ID, known)
}

// addCommitted adds what a replica's log knows of it.
func (inv *inventory) addCommitted(place plan.Place, g *raftlog.Group) {
	id, copied := store.RangeOfLog(g)
	if copied {
		return
	}
	var known []plan.Position
	commit := min(g.State().Commit, g.Last())
	for i := g.Truncated(); i <= commit; i++ {
		term, _ := g.Term(i)
		next, _ := g.Term(i + 1)
		if term != 0 && (len(known) == 0 || term != known[len(known)-1].Term || term != next || i == commit) {
			known = append(known, plan.Position{Index: i, Term: term})
		}
	}
	inv.addKnown(place, id, known)
}

// addKnown leaves out the system range, whose log each recovery starts afresh.
func (inv *inventory) addKnown(place plan.Place, id ranges.RangeID, committed []plan.Position) {
	if id != ranges.SystemRange && len(committed) > 0 {
		inv.Logs = append(inv.Logs, plan.Log{Place: place, Range: id, Committed: committed})
	}
}

// isDeadSplit reports whether e, which is to be applied to desc, is a split of 0.3.0 that a later leader has tried again.
// A leader proposes none until it has applied all that earlier terms committed, and so would have named a later generation.
func (b *builder) isDeadSplit(ctx context.Context, desc *ranges.Descriptor, e fetched) (bool, error) {
	split, ok := e.command().(statemachine.Split)
	if !ok || split.FirstID == ranges.FirstPartID(desc, e.at.Term, e.at.First, split.Keys) {
		return false, nil // With today's IDs it leads to no other split's logs.
	} else if plan.HasCommitted(plan.Position{Index: e.at.First, Term: e.at.Term}, b.logs[desc.ID]) {
		return false, nil
	}
	for _, log := range b.logs[desc.ID] {
		later := slices.DeleteFunc(log.Readable(), func(s plan.Segment) bool { return s.Term <= e.at.Term })
		for other, err := range b.job.fetch(ctx, b.env, desc.ID, later) {
			if api.CodeOf(err) == api.Unavailable && log.IsLive() {
				break // A working range goes on truncating its log, and keeps the splits in a history.
			} else if err != nil {
				return false, err
			}
			if again, ok := other.command().(statemachine.Split); ok && again.Generation == split.Generation {
				return true, nil
			}
		}
	}
	return false, nil
}
