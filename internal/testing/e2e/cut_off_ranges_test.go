package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// The other two nodes serve every range, and the command has their addresses too.
func TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff(t *testing.T) {
	long(t)
	if knownbug.Expect(t, "cut-off-node-lists-sound-ranges", "a range that serves is listed") {
		return
	}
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
}
