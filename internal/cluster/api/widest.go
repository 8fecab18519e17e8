package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// othersTimeout is how long the other addresses have to give a better status. One with a planner
// answers at once, and one without takes a second to find which nodes are silent.
const othersTimeout = 2 * time.Second

// mostOthers bounds the addresses that are asked. Without a planner, each of them asks every member.
const mostOthers = 12

// widestView takes the status of a node that has no planner, and so may be cut off. It asks the
// other addresses, returns the status that shows the most, and stays with the node that gave it.
func (c *Client) widestView(ctx context.Context, best Status) Status {
	ctx, cancel := context.WithTimeout(ctx, othersTimeout)
	defer cancel()
	type view struct {
		at     int
		status Status
	}
	asked, views := int(c.current.Load()), make(chan view, mostOthers)
	others := rand.Perm(len(c.addrs))[:min(len(c.addrs), mostOthers)]
	for _, at := range others {
		go func() {
			v := view{at: at}
			if at != asked && c.callWhileAlive(ctx, http.MethodGet, c.addrs[at], "status", nil, &v.status) != nil {
				v.status = Status{}
			}
			views <- v
		}()
	}
	for range others {
		if v := <-views; v.status.showsMoreThan(best) {
			best = v.status
			c.current.Store(int32(v.at))
		}
		if best.Planner != 0 {
			break
		}
	}
	return best
}

// lookAroundAfter is how long a call may take before its node is suspected of being cut off.
const lookAroundAfter = 2 * time.Second

// awaitWiderView returns the index of an address that shows more than the current one, or -1 when ctx ends.
func (c *Client) awaitWiderView(ctx context.Context) int {
	for len(c.addrs) > 1 && clock.Sleep(ctx, lookAroundAfter) {
		s, err := get[Status](ctx, c, "status", nil)
		if err == nil && s.Planner == 0 && c.widestView(ctx, s).showsMoreThan(s) {
			return int(c.current.Load())
		}
	}
	<-ctx.Done()
	return -1
}

// showsMoreThan compares s with a status that has no planner. Nodes that have missed a recovery may have one of their own.
func (s Status) showsMoreThan(other Status) bool {
	if s.Cluster != other.Cluster || len(s.Recoveries) < len(other.Recoveries) {
		return false
	}
	return s.Planner != 0 || s.nodesUp() > other.nodesUp()
}

func (s Status) nodesUp() (up int) {
	for _, n := range s.Nodes {
		if n.State == Live || n.State == Draining {
			up++
		}
	}
	return up
}
