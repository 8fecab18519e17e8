package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// The other two nodes serve every range, and the command has their addresses too.
func TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff(t *testing.T) {
	needsCores(t, 2)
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

// The first two nodes in --addr reach only each other. The other three are a majority of every range.
func TestASplitPassesOverTwoNodesThatAreCutOffTogether(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.wait()
	c.pauseMoves()
	pair, err := c.Add(testContext(t), 2)
	check(t, err)
	c.wait()
	for _, n := range pair {
		c.apart.Store(n.Listen, true)
	}
	defer c.apart.Clear()
	sound := c.Node(0)
	eventually(t, func() error {
		_, err := sound.Run(testContext(t), "split", "c")
		return err
	})
	awaitOutput(t, pair[0], "If that node is cut off", "status")

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := c.Run(ctx, "split", "m", "--addr", pair[0].Listen+","+pair[1].Listen+","+sound.Listen); err != nil {
		t.Errorf("the split stays with a node that is cut off: %v", err)
	}
}
