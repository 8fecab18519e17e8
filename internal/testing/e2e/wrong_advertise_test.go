package e2e

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// While there is no planner, a node runs for a few seconds with a mistyped --advertise. The operator corrects
// the flag. A peer that heard the wrong address, and does not have the node on its --join list, must not keep it.
func TestAMistypedAddressIsForgottenOnceItIsCorrected(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	added, err := c.Add(testContext(t), 1)
	check(t, err)
	c.fill(1, 1)
	mistyped := added[0]
	check(t, mistyped.Stop(testContext(t)))
	c.Node(1).Pause()
	c.Node(2).Pause()
	mistyped.Advertise = "127.0.0.1:1"
	check(t, mistyped.Start())
	time.Sleep(8 * time.Second)
	check(t, mistyped.Stop(testContext(t)))

	c.Node(1).Resume()
	c.Node(2).Resume()
	eventually(t, func() error { _, err := c.Run(testContext(t), "moves", "resume"); return err }) // There is a planner.
	mistyped.Advertise = ""
	c.startNodes(mistyped)
	if _, err := c.Run(testContext(t), "wait", "--even", "--timeout", "45s"); err != nil {
		t.Errorf("%v\n%s", err, c.run("status"))
	}
}
