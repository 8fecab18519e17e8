package transport

import (
	"sync/atomic"
	"time"
)

// maxLinger bounds a pacer's wait, for when the answer is slow after all.
const maxLinger = time.Millisecond

// A pacer holds a client's next write until the node has been heard from since
// the last, if that one held a Get. A node answers a Get at once, so the wait is
// under one round trip, and there is none at all on a quiet connection. It grows
// by itself where the network or the node is slow, which is where batches pay.
//
// Without it, an idle core picks up each request as it is queued, and every one
// costs a send and several wake-ups at both ends.
type pacer struct {
	queuedGet atomic.Bool
	heard     chan struct{}

	// For the writing goroutine only.
	holdUntil time.Time
	timer     *time.Timer
}

func newPacer() *pacer { return &pacer{heard: make(chan struct{}, 1), timer: time.NewTimer(0)} }

func (p *pacer) expectAnswer() { p.queuedGet.Store(true) }

func (p *pacer) answered() { signal(p.heard) }

// linger is called before each write.
func (p *pacer) linger() {
	if wait := time.Until(p.holdUntil); !drain(p.heard) && wait > 0 {
		p.timer.Reset(wait)
		select {
		case <-p.heard:
			p.timer.Stop()
		case <-p.timer.C:
		}
	}
	if p.holdUntil = (time.Time{}); p.queuedGet.Swap(false) {
		p.holdUntil = time.Now().Add(maxLinger)
	}
}
