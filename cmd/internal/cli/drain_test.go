package cli

import (
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestADrainDoesNotVouchForAMachineThatHasJoinedAgain(t *testing.T) {
	for state, want := range map[api.NodeState]string{api.Live: "fails", api.Draining: "waits", api.Removed: "ends", api.Dead: "ends"} {
		s := api.Status{Nodes: []api.Node{{ID: 1, Addr: "b", State: api.Live}, {ID: 2, Addr: "a", State: api.Removed}, {ID: 5, Addr: "a", State: state}}}
		got := "ends"
		if waiting, err := drained(2)(s); err != nil {
			got = "fails"
		} else if waiting != "" {
			got = "waits"
		}
		if got != want {
			t.Errorf("with a successor that is %v, the drain %s", state, got)
		}
	}
}
