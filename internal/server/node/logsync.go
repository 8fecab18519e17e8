package node

import (
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/uring"
	"github.com/drover-kv/drover/internal/kv/store"
)

// openRing lets the loop sync the log through io_uring, where the system allows that.
func (h *storeHost) openRing() {
	ring, err := uring.New(h.loop.inbox.wake.FD())
	if err != nil {
		h.cfg.Log.Info("syncing the raft log without io_uring, which takes a little more CPU", "reason", err)
		return
	}
	h.loop.ring = ring
	h.onClose(ring.Close)
}

// WriteLog starts a sync of the log, whose end starts the loop's next round. The usual batch
// goes through io_uring, and any other to a goroutine. See journal/decisions/log-sync.md.
func (e env) WriteLog(job store.Job, batch *raftlog.Batch, done func()) {
	began := sinceStart()
	ended := func(err error) {
		if err != nil {
			e.fail(err)
			return
		}
		if job == store.SyncLog {
			e.meter.sync.record(sinceStart() - began)
		}
		e.loop.syncing = false
		done()
		if job == store.SyncLog { // What waited for the sync leaves in the next turn.
			e.token.Advance(uint64(e.raftLog.Synced()))
		}
	}
	e.loop.syncing = true
	if batch.Start(e.loop.ring, ended) {
		return
	}
	e.syncs.add(func() {
		err := batch.Write()
		e.loop.inbox.post(func() { ended(err) }, syncFinished)
	})
}
