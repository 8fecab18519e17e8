package api

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A node has stopped if it misses this many pings in a row, each of which has pingGap to itself. They are
// counted, and not timed, so that a caller who was paused does not blame the node.
const (
	pingGap     = 2 * time.Second
	missedPings = 8
)

// WhileAlive makes a call that may take any time, and ends it as Unavailable if the node at addr stops answering ping.
func WhileAlive(ctx context.Context, addr string, ping func(context.Context) bool, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopped := Errorf(Unavailable, "%s has stopped answering, and may yet do what it was asked", addr)
	go func() {
		for missed, wait := 0, pingGap; clock.Sleep(ctx, wait); {
			began := time.Now()
			pinging, done := context.WithTimeout(ctx, pingGap)
			missed++
			if ping(pinging) {
				missed = 0
			} else if missed == missedPings {
				cancel(stopped)
			}
			done()
			wait = pingGap - time.Since(began)
		}
	}()
	err := call(ctx)
	if err != nil && context.Cause(ctx) == stopped {
		return stopped
	}
	return err
}
