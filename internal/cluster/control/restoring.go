package control

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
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

// A restoreCopy is what one replica of the system range has applied of the record of a restore. It is zero for a node that has none.
type restoreCopy struct {
	Backup     string            `json:"backup"`
	Generation ranges.Generation `json:"generation"`
	Applied    ranges.Index      `json:"applied"`
}

func (c restoreCopy) newerThan(other restoreCopy) bool {
	return cmp.Or(cmp.Compare(c.Generation, other.Generation), cmp.Compare(c.Applied, other.Applied)) > 0
}

// heldRestore reads this node's replica of the system range, which need not work.
func (a *Agent) heldRestore(ctx context.Context) restoreCopy {
	ctx, cancel := context.WithTimeout(ctx, restoringTimeout)
	defer cancel()
	found := make(chan restoreCopy, 1)
	a.host.Do(func(s *store.Store) {
		state, _ := s.Holding(ranges.SystemRange)
		if state == nil {
			found <- restoreCopy{}
			return
		}
		db, space, held := s.Engine(), state.Home.Space, restoreCopy{Generation: state.Desc.Generation, Applied: state.Applied}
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
		return restoreCopy{}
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
