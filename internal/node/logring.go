package node

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/poll"
	"github.com/drover-kv/drover/internal/raftlog"
	"github.com/drover-kv/drover/internal/uring"
)

// logSyncWay selects one of the ways to the disk that are being compared: "goroutine", "ring",
// "direct", or by default the syncer. The two that use io_uring ignore injected delays of the disk.
var logSyncWay = os.Getenv("DROVER_LOG_SYNC")

// A logRing syncs the Raft log through io_uring. A nil logRing declines every batch.
type logRing struct {
	ring  *uring.Ring
	ended func(error)

	// For direct I/O.
	pages  []byte // Aligned in memory.
	fd     int    // The file of the latest write.
	direct int    // The same file, opened for direct I/O.
	last   []byte // The last page of the latest write, if that was direct.
}

func newLogRing(wake *poll.Signal) *logRing {
	if logSyncWay != "ring" && logSyncWay != "direct" {
		return nil
	}
	ring, err := uring.New(wake.FD())
	if err != nil {
		return nil
	}
	pages, err := unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		ring.Close()
		return nil
	}
	return &logRing{ring: ring, pages: pages}
}

// start reports whether it has taken the batch. If so, a later reap calls done or fail.
func (r *logRing) start(batch *raftlog.Batch, done func(), fail func(error)) bool {
	if r == nil {
		return false
	}
	frame, mark, ok := batch.Writes()
	direct := logSyncWay == "direct"
	if !ok || (direct && !r.makeDirect(&frame)) {
		r.last = nil
		return false
	}
	r.ended = func(err error) {
		if err == nil && direct { // This may block the loop. It shows the most that direct I/O can gain.
			_, err = unix.Pwrite(mark.FD, mark.Bytes, 0)
		}
		if err != nil {
			fail(fmt.Errorf("writing the raft log: %w", err))
			return
		}
		batch.Wrote()
		done()
	}
	if direct {
		return r.ring.Start(frame)
	}
	return r.ring.Start(frame, mark)
}

// makeDirect widens w to whole pages, by repeating what its first page already holds.
func (r *logRing) makeDirect(w *uring.Write) bool {
	const page = 4096
	kept := int(w.Offset % page)
	if kept+len(w.Bytes) > len(r.pages) {
		return false
	}
	if r.last == nil || r.fd != w.FD {
		r.closeDirect()
		var err error
		if r.direct, err = unix.Open(fmt.Sprint("/proc/self/fd/", w.FD), unix.O_RDWR|uring.OpenDirect|unix.O_CLOEXEC, 0); err != nil {
			return false
		}
		if _, err := unix.Pread(r.direct, r.pages[:page], w.Offset-int64(kept)); err != nil {
			return false
		}
	} else {
		copy(r.pages, r.last)
	}
	bytes := r.pages[:kept+copy(r.pages[kept:], w.Bytes)]
	r.fd, r.last = w.FD, bytes[len(bytes)-page:]
	*w = uring.Write{FD: r.direct, Bytes: bytes, Offset: w.Offset - int64(kept), Durable: true, Inline: true}
	return true
}

func (r *logRing) closeDirect() {
	if r.direct > 0 {
		_ = unix.Close(r.direct)
	}
	r.direct, r.last = 0, nil
}

// reap finishes the sync that is under way, if it has ended.
func (r *logRing) reap() {
	if r == nil {
		return
	}
	if ended, err := r.ring.Ended(); ended {
		r.ended(err)
	}
}

func (r *logRing) close() {
	if r != nil {
		r.ring.Close()
		r.closeDirect()
		_ = unix.Munmap(r.pages)
	}
}
