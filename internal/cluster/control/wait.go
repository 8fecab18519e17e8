package control

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/kv/store"
)

const (
	// pollInterval is how often an operator's call looks for what it awaits.
	pollInterval = 25 * time.Millisecond

	// sliceTime is how long this package holds the store's loop at a stretch.
	// Every write on the node waits behind it. See sliceAfter.
	sliceTime = 100 * time.Microsecond
)

// every calls f once in each interval, until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f()
		}
	}
}

// onLoop runs f on the store's loop. After an error f may still run, so the
// caller must then leave alone whatever f touches.
func (a *Agent) onLoop(ctx context.Context, f func(*store.Store)) error {
	done := make(chan struct{})
	a.host.Do(func(s *store.Store) {
		f(s)
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// eachOnLoop is onLoop for f(s, 0) to f(s, n-1), in slices between which the
// loop does its other work.
func (a *Agent) eachOnLoop(ctx context.Context, n int, f func(s *store.Store, i int)) error {
	const perClockReading = 8
	ended := time.Now()
	for i := 0; i < n; {
		err := a.onLoop(ctx, func(s *store.Store) {
			defer func() { ended = time.Now() }()
			for began := time.Now(); i < n; {
				f(s, i)
				i++
				if i%perClockReading == 0 && time.Since(began) > sliceAfter(began.Sub(ended)) {
					return
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sliceAfter returns the length of a slice that begins so long after the last. On a node that is behind, each waits for a
// long round and for a core. With slices of one length, a survey would then take so long that the node passed for silent.
func sliceAfter(gap time.Duration) time.Duration { return min(max(gap/8, sliceTime), 100*sliceTime) }
