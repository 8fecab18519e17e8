package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// An Announcement is a member list, and the members that may run and may lack it.
type Announcement struct {
	List    *membership.List
	Unheard []ranges.NodeID
}

// Set changes a setting.
func (c *Coordinator) Set(ctx context.Context, name, value string) error {
	return c.change(ctx, func(r *membership.List) error { return r.Set(name, value) })
}

// Grant changes a grant.
func (c *Coordinator) Grant(ctx context.Context, g api.Grant) error {
	return c.change(ctx, func(r *membership.List) error { return r.Grant(g) })
}

// Pause stops or resumes balancing.
func (c *Coordinator) Pause(ctx context.Context, paused bool) error {
	return c.change(ctx, func(r *membership.List) error {
		r.Paused = paused
		return nil
	})
}

// Announce sends the member list now, even to the nodes that seem to be down: one that has just come back serves before it is
// judged live. Those that miss it get it with their next report.
func (c *Coordinator) Announce(ctx context.Context) Announcement {
	r := c.currentMemberList()
	return Announcement{r, c.Env.Announce(ctx, r.Listening(), r)}
}

// change is updateMemberList for an operator. Even a change that alters nothing is counted, so that it rules out earlier ones.
func (c *Coordinator) change(ctx context.Context, change listChange) error {
	return c.updateMemberList(ctx, func(r *membership.List) error {
		if after, noted := api.After(ctx); noted && after != r.Changes {
			return api.Errorf(api.Overtaken, "another change has been made since this one was sent: send it again if you still want it")
		}
		if r.ClusterVersion >= version.CountedChanges {
			r.Changes++
		}
		return change(r)
	})
}

// ConfirmAge is how long one read of the system range serves Confirm.
const ConfirmAge = 250 * time.Millisecond

type confirmation struct {
	mu    sync.Mutex
	until clock.Time
}

// Confirm returns a member list with every change that was made more than ConfirmAge before the call. A reply to a report
// does not prove that, since a coordinator learns late that it has been replaced.
func (c *Coordinator) Confirm(ctx context.Context) (*membership.List, error) {
	asked := c.Env.Now()
	c.confirmed.mu.Lock()
	defer c.confirmed.mu.Unlock()
	if began := c.Env.Now(); asked >= c.confirmed.until {
		if _, _, err := c.readMemberList(ctx); err != nil {
			return nil, err
		}
		c.confirmed.until = began.Add(ConfirmAge)
	}
	return c.currentMemberList(), nil
}
