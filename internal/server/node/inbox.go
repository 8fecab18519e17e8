package node

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/poll"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/transport"
)

// A submission is a client's call on its way to the store.
type submission struct {
	call    *transport.Call
	arrived time.Duration // See sinceStart.
}

// An urgency says which of the loop's waits an item ends. Higher ones end more.
type urgency uint8

const (
	ordinary     urgency = iota + 1 // It ends only a wait for anything at all.
	syncFinished                    // It also ends a wait for the disk.
)

// An inbox keeps track of the work that other goroutines have left in the store since the last round began.
// Noting it never blocks, and costs a system call only if the first loop has to be woken.
//
// Clients' calls are refused beyond a limit. Small and large calls are counted separately, so that
// a few of the largest values cannot get everyone's small writes refused. Functions are
// bounded by their senders.
type inbox struct {
	limit int // Bytes of clients' calls.
	wake  *poll.Signal

	mu      sync.Mutex
	calls   int
	since   time.Duration // When the first of them came.
	bytes   struct{ small, large int }
	highest urgency // Of the items; zero if there are none.
	awaited urgency // The least that must wake the loop; zero while it is awake.
	closed  bool
}

// itemBytes is what a call costs besides its payload.
const itemBytes = 256

// note says that there is work.
func (in *inbox) note(u urgency) {
	in.mu.Lock()
	in.unlockAndWake(u)
}

// post calls leave to hand over some work, unless the inbox is closed.
func (in *inbox) post(leave func()) {
	in.mu.Lock()
	if !in.closed {
		leave()
	}
	in.unlockAndWake(ordinary)
}

// admit counts all of batch, or none if the loops are too far behind.
func (in *inbox) admit(batch []submission) (taken bool) {
	size := 0
	for _, s := range batch {
		size += itemBytes + s.call.Request.Size()
	}
	queued := &in.bytes.small
	if size > len(batch)*quota.AllowanceBytes {
		queued = &in.bytes.large
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	taken = *queued < in.limit && !in.closed
	if taken {
		if in.calls == 0 {
			in.since = batch[0].arrived
		}
		in.calls += len(batch)
		*queued += size
	}
	return taken
}

func (in *inbox) unlockAndWake(u urgency) {
	in.highest = max(in.highest, u)
	wakes := in.awaited != 0 && u >= in.awaited
	if wakes {
		in.awaited = 0
	}
	in.mu.Unlock()
	if wakes {
		in.wake.Raise()
	}
}

// mayWait reports whether the inbox has no item of urgency u or higher. If so, the next
// such item raises the signal.
func (in *inbox) mayWait(u urgency) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.highest >= u {
		return false
	}
	in.awaited = u
	return true
}

// take says that a loop begins a round, and returns for how long calls have waited for that.
func (in *inbox) take(first bool) (waited time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.calls > 0 {
		waited = sinceStart() - in.since
	}
	in.calls, in.bytes.small, in.bytes.large = 0, 0, 0
	if first {
		in.highest, in.awaited = 0, 0
	}
	return waited
}

// countingOverdue adds to a transport.Services.Served. Each time that the loop is found to have left
// calls in the inbox for too long, those count as served late. A loop that is starved answers nothing
// for seconds, and its clients must lose their credit before that, since their calls are what starves it.
func (in *inbox) countingOverdue(served func() (all, late admission.Cost)) func() (all, late admission.Cost) {
	var overdue admission.Cost
	return func() (all, late admission.Cost) {
		in.mu.Lock()
		if sinceStart()-in.since > admission.Late {
			overdue += admission.Cost(in.calls) * admission.WriteCost
		}
		in.mu.Unlock()
		all, late = served()
		return all + overdue, late + overdue
	}
}

// close has later items dropped or refused.
func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}
