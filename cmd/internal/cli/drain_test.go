package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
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

// Its files may be the last copy of a range that is down, or the only spare one of a rebuilt range.
func TestADrainWaitsWhileADeadSuccessorMayKeepACopy(t *testing.T) {
	for _, s := range []api.Status{{Unavailable: 1}, {Unhealed: 1}} {
		s.Nodes = []api.Node{{ID: 2, Addr: "a", State: api.Removed}, {ID: 5, Addr: "a", State: api.Dead}}
		if waiting, err := drained(2)(s); waiting == "" || err != nil {
			t.Errorf("with %d ranges unavailable and %d unhealed, the drain ends: %v", s.Unavailable, s.Unhealed, err)
		}
	}
}

// The machine once started without its disk, and joined as n4.
func TestADrainDoesNotVouchForAMachineWhoseOldDiskIsBack(t *testing.T) {
	for _, state := range []api.NodeState{api.Live, api.Dead} {
		s := api.Status{Nodes: []api.Node{{ID: 3, Addr: "a", State: state, Replicas: 5}, {ID: 4, Addr: "a", State: api.Removed}}}
		if id, err := (&nodeFlag{addr: "a"}).among(s.Nodes); id != 3 {
			t.Errorf("the address of n3, which is %v, names %v: %v", state, id, err)
		}
		if waiting, err := drained(4)(s); waiting == "" && err == nil {
			t.Errorf("the drain of n4 ends while n3 is %v", state)
		}
	}
}

type blockedCluster struct{ api.Cluster }

func (blockedCluster) Moves(context.Context) (api.Moves, error) {
	return api.Moves{Blocked: []string{"no room"}}, nil
}

func TestAWaitForADrainSaysOnceWhyItIsBlocked(t *testing.T) {
	out, err := os.Create(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer func(real *os.File) { os.Stdout = real }(os.Stdout)
	os.Stdout = out
	virtual.Test(t, func(t *testing.T) {
		pending := tellingWhyBlocked(t.Context(), blockedCluster{}, drained(1))
		for range 60 {
			_, _ = pending(api.Status{})
			time.Sleep(time.Second)
		}
	})
	if got, _ := os.ReadFile(out.Name()); string(got) != "Blocked: no room\n" {
		t.Errorf("it printed %q", got)
	}
}
