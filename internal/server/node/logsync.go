package node

import (
	"errors"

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
			e.token.Advance(uint64(batch.Through())) // First, since any loop may then send what waited for the sync.
		}
		done()
	}
	write := func() {
		ended(batch.Write())
		e.loop.inbox.note(syncFinished)
	}
	started := e.loop.startSync(batch, func(err error) {
		if errors.Is(err, uring.ErrAbandoned) {
			e.syncs.add(write)
		} else {
			ended(err)
		}
	})
	if !started {
		e.syncs.add(write)
	}
}

func (l *loop) startSync(batch *raftlog.Batch, ended func(error)) (started bool) {
	l.ringing.Lock()
	defer l.ringing.Unlock()
	return batch.Start(l.ring, func(err error) { l.reaped = func() { ended(err) } })
}

// reap takes the end of a sync from the ring. The store holds its own locks when it starts one, so it is told without the ring's.
func (l *loop) reap() {
	if l.ring == nil {
		return
	}
	l.ringing.Lock()
	l.ring.Reap()
	reaped := l.reaped
	l.reaped = nil
	l.ringing.Unlock()
	if reaped != nil {
		reaped()
	}
}
