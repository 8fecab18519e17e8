package control

import (
	"context"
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

// restoring reads the records of restores from this node's replica of the system range, which should lead.
func (a *Agent) restoring(ctx context.Context) (whole membership.RestoreCopy, ofPrefix string) {
	ctx, cancel := context.WithTimeout(ctx, restoringTimeout)
	defer cancel()
	read := func(key string) (api.RestoreRecord, error) {
		resp, err := coordinatorEnv{a}.Submit(ctx, &wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte(key)})
		return api.DecodeRestore(resp.Value), err
	}
	prefix := make(chan string, 1)
	go func() { // Both reads share one round of confirmation.
		record, _ := read(api.PrefixRestoreKey)
		prefix <- record.Backup
	}()
	record, err := read(api.RestoreKey)
	if err != nil {
		return a.heldRestore(context.WithoutCancel(ctx)), ""
	}
	return membership.RestoreCopy{Backup: record.Backup, Uncertain: record.Uncertain, Gate: record.Gate}, <-prefix
}

func showRestore(s *api.Status, r membership.RestoreCopy) {
	s.Restoring, s.RestoreUncertain = r.Backup, r.Uncertain
	s.RestoreEnding = r.Backup != "" && r.Gate != 0 && !r.Gate.Closed()
	if s.RestoreEnding {
		s.Closed = "perhaps still closed by a restore"
	} else if r.Backup != "" && r.Gate.Closed() {
		s.Closed = "closed by a restore"
	}
}

// shareRestore copies the record of a restore to the member list if it has begun or ended, so that it outlasts the system range's nodes.
func (a *Agent) shareRestore(ctx context.Context, co *coordinator.Coordinator) {
	held, listed := a.heldRestore(ctx), a.MemberList().Restore
	if held.Applied != 0 && (held.Backup != listed.Backup || held.Uncertain != listed.Uncertain || held.Gate != listed.Gate) {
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
				record := api.DecodeRestore(value)
				held.Backup, held.Uncertain, held.Gate = record.Backup, record.Uncertain, record.Gate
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
