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
