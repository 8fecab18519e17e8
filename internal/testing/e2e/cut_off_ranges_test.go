package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// The other two nodes serve every range, and the command has their addresses too.
func TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff(t *testing.T) {
	long(t)
	c := startFaulty(t, 3)
	c.run("put", "k", "v")
	defer c.isolate(c.Node(0))()
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
		if _, err := c.Node(1).Run(testContext(t), "put", "k", "v"); err != nil {
			continue
		}
		if out, err := c.Run(testContext(t), "ranges", "--unavailable"); err == nil && strings.Contains(out, "no majority") {
			t.Fatalf("a range that serves is listed: %s", out)
		}
	}
	eventually(t, func() error {
		if listed := c.ranges("--unavailable"); len(listed) > 0 {
			return fmt.Errorf("the command does not ask the others, and lists %+v", listed)
		}
		return nil
	})

	// Alone, the node cannot tell this from the loss of the others.
	awaitOutput(t, c.Node(0), "UNKNOWN", "ranges", "--unavailable")
	awaitOutput(t, c.Node(0), "If that node is cut off", "status")
	out, err := c.Node(0).Run(testContext(t), "ranges", "--json")
	check(t, err)
	var listed []api.Range
	if json.Unmarshal([]byte(out), &listed) != nil || len(listed) != 1 || !listed[0].Unconfirmed {
		t.Errorf("the node is sure of what it cannot know: %s", out)
	}

	c.run("split", "m") // That node could never carry it out.
}
