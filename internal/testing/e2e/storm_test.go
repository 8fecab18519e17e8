package e2e

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Without a planner every node calls others at random, and each call to a paused node times out. A node may then
// dial each member once, and a paused one again whenever a handshake has timed out. It also tries some ports.
func TestLateAnswersMakeFewDials(t *testing.T) {
	needsCores(t, 2)
	const nodes, pause = 9, 10 * time.Second
	c := start(t, localcluster.Options{Nodes: nodes})
	c.pauseMoves()
	c.wait()
	paused, _ := c.systemNodes(3)
	others := c.others(paused...)
	dials := func() (sum float64) {
		for _, n := range others {
			sum += metric(t, n, "drover_dials_total")
		}
		return sum / float64(len(others))
	}
	before, began := dials(), time.Now()
	for _, n := range paused {
		n.Pause()
	}
	time.Sleep(pause)
	during, seconds := dials()-before, time.Since(began).Seconds()
	for _, n := range paused {
		n.Resume()
	}
	t.Logf("a node dialed %.0f times in %.0f s", during, seconds)
	if most := nodes + seconds; during > most {
		t.Errorf("that is more than %.0f", most)
	}
	c.wait()
}
