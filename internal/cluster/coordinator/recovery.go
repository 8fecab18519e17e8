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
}

// RecordRecovery retires the stores that a recovery has barred, so that their replicas are replaced at
// once, and adds its record. It returns when every node that answers has heard. Repeating it changes nothing.
func (c *Coordinator) RecordRecovery(ctx context.Context, end RecoveryEnd) error {
	err := c.updateMemberList(ctx, func(r *membership.List) error {
		r.Impose(end.Bar)
		r.Record(end.Record)
		return nil
	})
	if err == nil {
		c.Env.Announce(ctx, end.Bar.Survivors, c.currentMemberList())
	}
	return err
}
