package node

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// longRound is how long input may wait for a round before a spare loop takes it.
	longRound = time.Millisecond

	// maxLoops is where what they share becomes the limit: the log, and the engine's queue.
	maxLoops = 4
)

// loopsFor returns how many loops so many processors have room for. It leaves half of them to reads and storage.
func loopsFor(processors int) int { return min(max(processors/2, 1), maxLoops) }

// spares decides when the loops after the first make a round: whenever the first is in one, and none has begun for longRound.
// Nobody stays awake to see that. It is noticed by whoever hands the store a write, and by each loop between its steps.
// So a node whose first loop keeps up makes no more rounds, sends or wake-ups than if it had no other. One that falls
// behind, or whose thread loses its core, soon has another at work. See journal/decisions/staying-awake.md.
type spares struct {
	wanted  chan struct{} // Has one make a round.
	room    atomic.Int32  // How many loops the process has cores for.
	working atomic.Int32  // Spares that are in a round.

	firstBusy atomic.Bool  // It is in a round, or keeps a beat.
	began     atomic.Int64 // When the latest round did, or when the next beat is due. See sinceStart.
}

// call wakes a spare, if one is due and free. It never blocks.
func (s *spares) call() {
	if s.working.Load()+1 < s.room.Load() && s.claim(sinceStart()) {
		select {
		case s.wanted <- struct{}{}:
		default:
		}
	}
}

// claim reports whether the caller is to see that a round begins now.
func (s *spares) claim(now time.Duration) bool {
	began := s.began.Load()
	return now-time.Duration(began) >= longRound && s.firstBusy.Load() && s.began.CompareAndSwap(began, int64(now))
}

// serve is a spare loop. It returns when ctx ends.
func (s *spares) serve(ctx context.Context, round func()) {
	for {
		select {
		case <-s.wanted:
		case <-ctx.Done():
			return
		}
		s.working.Add(1)
		for due := true; due && ctx.Err() == nil; due = s.working.Load() < s.room.Load() && s.claim(sinceStart()) {
			round()
		}
		s.working.Add(-1)
	}
}
