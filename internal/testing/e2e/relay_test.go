package e2e

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Seventeen nodes are the fewest among which one has a relay.
func TestANodeGetsItsNewsFromItsRelayOrElseFromThePlanner(t *testing.T) {
	c := start(t, localcluster.Options{Nodes: 17})
	c.wait()
	relay, reader := c.ByID(16), c.ByID(17)
	// The planner announces a setting to every node, but not a pause.
	hearsOf := func(command string) {
		c.run("moves", command)
		eventually(t, func() error {
			list, err := membership.Load(reader.Dir)
			if err == nil && list.Paused != (command == "pause") {
				err = fmt.Errorf("%v has not heard of the %s", reader, command)
			}
			return err
		})
	}
	hearsOf("pause")
	if clients := metric(t, c.ByID(c.status().Planner), "drover_client_connections"); clients > 8 {
		t.Errorf("the planner's node takes %v connections for clients'", clients)
	}

	const count = 100
	relayed := func() float64 { return metric(t, relay, `drover_control_sent_bytes_total{kind="news"}`) }
	before, split := relayed(), []string{"split"}
	for i := range count {
		split = append(split, fmt.Sprintf("%0500d", i))
	}
	c.run(split...)
	eventually(t, func() error {
		if sent := relayed() - before; sent < count*900 {
			return fmt.Errorf("the relay has sent %v bytes, which cannot be all the new routes", sent)
		}
		return nil
	})

	relay.Kill()
	hearsOf("resume")
}
