package e2e

import (
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// "A drain that would leave too few nodes is refused." The last node that another drain can use is no
// exception, although it holds nothing yet.
func TestADrainOfAnEmptyNodeThatLeavesTooFewIsRefused(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.pauseMoves()
	added, err := c.Add(testContext(t), 1)
	check(t, err)
	eventually(t, func() error {
		_, err := c.Run(testContext(t), "drain", c.Node(0).ID().String())
		return err
	})
	if _, err := c.Run(testContext(t), "drain", added[0].ID().String()); err == nil {
		c.run("moves", "resume")
		t.Errorf("two of four nodes may be drained, so the first drain never ends:\n%s", c.run("status"))
	}
}
