package membership

import (
	"cmp"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// Impose retires every store that a recovery has barred, and gives out none of their IDs again.
func (r *List) Impose(bar ranges.Bar) {
	if bar.Recovery < r.Bar.Recovery {
		return
	}
	r.Bar, r.NextNode = bar, max(r.NextNode, bar.Below)
	for _, m := range r.Members {
		if bar.Bars(m.ID) {
			r.Retire(m.ID)
		}
	}
}

// Restart returns the list with which a rebuilt system range starts. r is the newest that has survived,
// and the lost stores may have had newer ones, so the version jumps to where none of those can be.
func (r *List) Restart(bar ranges.Bar, survivors []Member) *List {
	n := r.Next()
	n.Version = max(n.Version, uint64(bar.Recovery.FirstGeneration()))
	for _, m := range survivors {
		n.Insert(m)
	}
	n.Impose(bar)
	return n
}

// Insert lists m, unless its ID is listed.
func (r *List) Insert(m Member) {
	if i, found := slices.BinarySearchFunc(r.Members, m.ID, func(m Member, id ranges.NodeID) int { return cmp.Compare(m.ID, id) }); !found {
		r.Members, r.NextNode = slices.Insert(r.Members, i, m), max(r.NextNode, m.ID+1)
	}
}

// Record adds a recovery to those that the list remembers, unless it has that one or a later one.
func (r *List) Record(record api.RecoveryRecord) {
	if record.Number > r.LastRecovery() {
		r.Recoveries = append(slices.Clip(r.Recoveries), record)
	}
}

// LastRecovery returns the last recovery that ran to its end, or zero.
func (r *List) LastRecovery() ranges.Recovery {
	if len(r.Recoveries) == 0 {
		return 0
	}
	return r.Recoveries[len(r.Recoveries)-1].Number
}
