package api

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// The wait for new ranges to spread ends if no move finishes for spreadStall, and spreadStallPerNode for each node. A
// large cluster is given longer, through a change of planner too: further ranges would be more than a few nodes can hold.
const (
	spreadTime         = time.Minute     // It lasts this long at most,
	spreadTimePerNode  = 5 * time.Second // or this long for each node.
	spreadStall        = 4 * time.Second
	spreadStallPerNode = 250 * time.Millisecond
	spreadPollPerNode  = 5 * time.Millisecond
	spreadPoll         = 50 * time.Millisecond
)

// AwaitSpread waits for the cluster to even out after a split, as long as it is getting there.
func AwaitSpread(ctx context.Context, c Cluster) {
	var nodes time.Duration
	began := time.Now()
	for left, advanced := -1, began; time.Since(began) < max(spreadTime, nodes*spreadTimePerNode) && clock.Sleep(ctx, max(spreadPoll, nodes*spreadPollPerNode)); {
		deadline := advanced.Add(spreadStall)
		if left != 0 {
			deadline = deadline.Add(nodes * spreadStallPerNode)
		}
		s, err := c.Status(ctx)
		nodes = max(nodes, time.Duration(len(s.Nodes)))
		if now := s.Moves.Running + s.Moves.Remaining; err == nil && s.Planner != 0 && now != left {
			if now < left {
				advanced = time.Now()
			}
			left = now
		} else if time.Now().After(deadline) {
			return
		}
		if s.Even || s.Moves.Paused {
			return
		}
	}
}
