package e2e

import (
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The member list is one value of the system range, and nothing keeps it under the limit for a value. Beyond
// that no snapshot of the system range is accepted, so it can be neither drained nor repaired.
func TestALongSettingDoesNotPinTheSystemRange(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 4})
	admin := c.Admin()
	defer admin.Close()
	if _, err := admin.Set(testContext(t), "keep-whole", strings.Repeat("1000000001,", 100_000)+"2"); err != nil {
		return // Refusing it is right.
	}
	holders, _ := c.systemNodes(1)
	c.run("drain", holders[0].Listen)
	if _, err := c.Run(testContext(t), "wait", "--even", "--timeout", "30s"); err != nil {
		t.Errorf("%v\n%s", err, c.run("moves"))
	}
}
