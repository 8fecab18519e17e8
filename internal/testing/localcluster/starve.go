package localcluster

import (
	"context"
	"time"
)

// starvePeriod is the length of one cycle of Starve.
const starvePeriod = 20 * time.Millisecond

// Starve stops the node for a share of every 20 ms, as a host that is short of CPU would,
// until the result is called.
func (n *Node) Starve(share float64) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done, stopped := make(chan struct{}), time.Duration(share*float64(starvePeriod))
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			n.Pause()
			sleepExactly(stopped)
			n.Resume()
			sleepExactly(starvePeriod - stopped)
		}
	}()
	return func() { cancel(); <-done }
}
