package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/net/poll"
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
	syncFinished                    // It also ends the rest after a round.
)

// An inbox keeps track of the work that other goroutines have left in the store since the last round began.
// Noting it never blocks, and costs a system call only if the first loop has to be woken.
//
// The node's admission.Ledger bounds clients' calls, and functions are bounded by their senders.
type inbox struct {
	wake  *poll.Signal
	items atomic.Int32 // Calls and notes, since the first loop last counted them.

	mu      sync.Mutex
	calls   int
	since   time.Duration // When the first of them came.
	highest urgency       // Of the items; zero if there are none.
	awaited urgency       // The least that must wake the loop; zero while it is awake.
	closed  bool
}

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

// admit counts all of batch, or none if the inbox is closed.
func (in *inbox) admit(batch []submission) (taken bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	taken = !in.closed
	if taken {
		if in.calls == 0 {
			in.since = batch[0].arrived
		}
		in.calls += len(batch)
		in.items.Add(int32(len(batch) - 1)) // A note follows.
	}
	return taken
}

func (in *inbox) unlockAndWake(u urgency) {
	in.items.Add(1)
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
	in.calls = 0
	if first {
		in.highest, in.awaited = 0, 0
	}
	return waited
}

// close has later items dropped or refused.
func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}
