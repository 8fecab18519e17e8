package clock

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx ended. It uses Go's own timers, which
// stop while the machine is suspended, so no lease may rest on it.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

var started = time.Now()

// Aligned returns about d: the time until the multiple of d, since the process started, that is nearest to d
// from now. Periodic tasks that sleep for this long wake together, and waking is most of what an idle node does.
func Aligned(d time.Duration) time.Duration {
	now := time.Since(started)
	return (now + d).Round(d) - now
}
