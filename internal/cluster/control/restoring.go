package control

import (
	"context"
	"encoding/json"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/kv/store"
)

// restoringTimeout is short, because the status is needed most when the system range is in trouble.
const restoringTimeout = 250 * time.Millisecond

// restoring returns api.Status.Restoring, from this node's replica of the system range, which should lead.
func (a *Agent) restoring(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, restoringTimeout)
	defer cancel()
	resp, err := coordinatorEnv{a}.Submit(ctx, &wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte(api.RestoreKey)})
	if err != nil {
		return a.heldRestore(context.WithoutCancel(ctx)).Backup
	}
	return unfinishedBackup(resp.Value)
}

// shareRestore copies the record of a restore to the member list if it has begun or ended, so that it outlasts the system range's nodes.
func (a *Agent) shareRestore(ctx context.Context, co *coordinator.Coordinator) {
	if held := a.heldRestore(ctx); held.Applied != 0 && held.Backup != a.MemberList().Restore.Backup {
		_ = co.NoteRestore(ctx, held) // The next round tries again.
	}
}

// heldRestore reads this node's replica of the system range, which need not work.
func (a *Agent) heldRestore(ctx context.Context) membership.RestoreCopy {
	ctx, cancel := context.WithTimeout(ctx, restoringTimeout)
	defer cancel()
	found := make(chan membership.RestoreCopy, 1)
	a.host.Do(func(s *store.Store) {
		state, _ := s.Holding(ranges.SystemRange)
		if state == nil {
			found <- membership.RestoreCopy{}
			return
		}
		db, space, held := s.Engine(), state.Home.Space, membership.RestoreCopy{Generation: state.Desc.Generation, Applied: state.Applied}
		go func() { // The disk may have stalled.
			if value, _, err := db.Get(space, []byte(api.RestoreKey), nil); err == nil {
				held.Backup = unfinishedBackup(value)
				found <- held
			}
		}()
	})
	select {
	case held := <-found:
		return held
	case <-ctx.Done():
		return membership.RestoreCopy{}
	}
}

func unfinishedBackup(value []byte) string {
	var record struct {
		Backup string `json:"backup"`
	}
	if json.Unmarshal(value, &record) != nil {
		return ""
	}
	return record.Backup
}
