package coordinator

import (
	"context"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// A RecoveryEnd is what a recovery leaves in the member list. It sends one without a Record before it rebuilds anything.
type RecoveryEnd struct {
	Bar    ranges.Bar
	Record api.RecoveryRecord
	Filled []ranges.NodeID `json:",omitempty"` // The survivors on which it has rebuilt ranges.
}

// RecordRecovery retires the stores that a recovery has barred, so that their replicas are replaced at
// once, and adds its record. It returns when every node that answers has heard. It is safe to repeat.
func (c *Coordinator) RecordRecovery(ctx context.Context, end RecoveryEnd) error {
	err := c.updateMemberList(ctx, func(r *membership.List) error {
		r.Impose(end.Bar)
		r.Record(end.Record)
		c.refill(r, end.Filled)
		return nil
	})
	if err == nil {
		c.Env.Announce(ctx, end.Bar.Survivors, c.currentMemberList())
	}
	return err
}

// refill takes back that nodes are empty, without waiting for their reports. What they have said so far no longer counts.
func (c *Coordinator) refill(r *membership.List, nodes []ranges.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range nodes {
		if m, n := r.Edit(id), c.nodes[id]; m != nil && n != nil && m.Leaving() && !m.Dead {
			m.Removed, n.leavingAt = false, c.Env.Now()
		}
	}
}
