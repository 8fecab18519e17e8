package api

import (
	"context"
	"time"
)

// The wait for new ranges to spread only saves moves. So it lasts for spreadTime at most, or
// for spreadTimePerNode for each node if that is longer. It also ends if no move finishes for spreadStall.
const (
	spreadTime        = time.Minute
	spreadTimePerNode = 500 * time.Millisecond
	spreadStall       = 4 * time.Second
	spreadPoll        = 50 * time.Millisecond
)

// AwaitSpread waits for the cluster to even out after a split, as long as it is getting there.
func AwaitSpread(ctx context.Context, c Cluster) {
	began, limit := time.Now(), spreadTime
	for done, advanced := -1, began; time.Since(advanced) < spreadStall; {
		time.Sleep(spreadPoll)
		attempt, cancel := context.WithDeadline(ctx, began.Add(limit))
		s, err := c.Status(attempt)
		cancel()
		limit = max(spreadTime, time.Duration(len(s.Nodes))*spreadTimePerNode)
		if err != nil || ctx.Err() != nil || time.Since(began) > limit || s.Even || s.Planner == 0 || s.Moves.Paused {
			return
		}
		if s.Moves.Done != done {
			done, advanced = s.Moves.Done, time.Now()
		}
	}
}
