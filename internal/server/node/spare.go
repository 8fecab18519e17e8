package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/net/poll"
)

const (
	// longRound is how long input may wait for a round before a spare loop takes it.
	longRound = 500 * time.Microsecond

	// standBy is how long a spare loop keeps watch after it was last of use.
	standBy = 20 * time.Millisecond

	// maxLoops is where what they share becomes the limit: the log, and the engine's queue.
	maxLoops = 4
)

// loopsFor returns how many loops so many processors have room for. It leaves half of them to reads and storage.
func loopsFor(processors int) int { return min(max(processors/2, 1), maxLoops) }

// spares decides when the loops after the first make a round: whenever the first is in one, and none has begun for longRound.
// So a node whose first loop keeps up makes no more rounds, sends or wake-ups than if it had no other. One that falls
// behind, or whose thread loses its core, has another at work within that time.
type spares struct {
	wanted  chan struct{} // Ends one's rest.
	room    atomic.Int32  // How many loops the process has cores for.
	awake   atomic.Int32  // Spares that do not rest,
	working atomic.Int32  // and those of them that are in a round.

	firstBusy atomic.Bool
	began     atomic.Int64 // When the latest round did. See sinceStart.
}

// ended follows each round. After a long one, it sees that some spare keeps watch.
func (s *spares) ended(took time.Duration) {
	if awake := s.awake.Load(); took > longRound && awake == s.working.Load() && awake+1 < s.room.Load() {
		select {
		case s.wanted <- struct{}{}:
		default:
		}
	}
}

// claim reports whether the caller is to begin a round now, or else how long it should wait to ask again.
func (s *spares) claim(now time.Duration) (wait time.Duration, ok bool) {
	began := s.began.Load()
	if left := time.Duration(began) + longRound - now; left > 0 {
		return max(left, longRound/4), false
	}
	return longRound, s.firstBusy.Load() && s.began.CompareAndSwap(began, int64(now))
}

// serve is a spare loop. It returns when ctx ends.
func (s *spares) serve(ctx context.Context, round func()) {
	var timer poll.Timer
	for {
		select {
		case <-s.wanted:
		case <-ctx.Done():
			return
		}
		s.awake.Add(1)
		for used := sinceStart(); ctx.Err() == nil && sinceStart()-used < standBy && s.awake.Load() < s.room.Load(); {
			if wait, ok := s.claim(sinceStart()); !ok {
				timer.Sleep(wait)
				continue
			}
			s.working.Add(1)
			round()
			s.working.Add(-1)
			used = sinceStart()
		}
		s.awake.Add(-1)
	}
}
