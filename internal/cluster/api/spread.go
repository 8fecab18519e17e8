package api

import (
	"context"
	"time"
)

// The wait for new ranges to spread only saves moves. So it lasts for spreadTime at most, and
// also ends if no move finishes for spreadStall.
const (
	spreadTime  = time.Minute
	spreadStall = 4 * time.Second
	spreadPoll  = 50 * time.Millisecond
)

// AwaitSpread waits for the cluster to even out after a split, as long as it is getting there.
func AwaitSpread(ctx context.Context, c Cluster) {
	ctx, cancel := context.WithTimeout(ctx, spreadTime)
	defer cancel()
	for done, advanced := -1, time.Now(); time.Since(advanced) < spreadStall; {
		time.Sleep(spreadPoll)
		s, err := c.Status(ctx)
		if err != nil || ctx.Err() != nil || s.Even || s.Planner == 0 || s.Moves.Paused {
			return
		}
		if s.Moves.Done != done {
			done, advanced = s.Moves.Done, time.Now()
		}
	}
}
