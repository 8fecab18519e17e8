package e2e

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A leader that only tried its snapshot again would hold up the move for good, although
// its followers have sound copies.
func TestALeaderThatCannotReadItsDataDoesNotHoldUpAMove(t *testing.T) {
	c := startFaulty(t, 4)
	c.pauseMoves()
	c.putRandom(64, 16<<10)
	for _, n := range c.Nodes() { // This leaves the values on disk, and in no cache.
		check(t, n.Restart(testContext(t)))
	}
	c.wait()
	r := c.ranges("--key", "zz0")[0]
	holds := func(n *localcluster.Node) bool {
		return slices.ContainsFunc(c.ranges("--key", "zz0")[0].Replicas, func(r api.Replica) bool { return r.Node == n.ID() && r.Role == "voter" })
	}
	leader, target := c.leaderOf("zz0"), slices.DeleteFunc(c.Nodes(), holds)[0]
	source := c.others(leader, target)[0]

	c.proxies[leader.Index].SetDisk(faultinject.Disk{FailedReads: 1})
	// The move stops the leader's node, which may be the one that owes the command its answer.
	// That the move was made is shown below, by the target's taking the source's place.
	out, err := c.Run(testContext(t), "move", r.ID.String(), "--from", source.ID().String(), "--to", target.ID().String())
	if err != nil && !strings.Contains(err.Error(), "EOF") && !strings.Contains(err.Error(), "connection reset") {
		t.Fatalf("%v\n%s", err, out)
	}
	eventually(t, func() error {
		if log, _ := os.ReadFile(leader.LogFile); !bytes.Contains(log, []byte("is damaged: input/output error")) {
			return errors.New("the leader has reported no damage")
		}
		return nil
	})
	c.proxies[leader.Index].SetDisk(faultinject.Disk{})

	eventually(t, func() error {
		if !holds(target) || holds(source) {
			return errors.New("the target has not taken the source's place")
		}
		return nil
	})
	c.sound()
	if value, _, err := c.dial(c.others(source)...).Get(testContext(t), []byte("zz0")); err != nil || len(value) != 16<<10 {
		t.Errorf("afterwards a read gives %d bytes and %v", len(value), err)
	}
}
