package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestTheClusterIsNotEvenWhileADeadNodeIsAboutToReturn(t *testing.T) {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "5s"))
	r.join(4, "addr4")
	r.pass(10 * time.Second)
	if s := r.status(); !s.Even {
		t.Fatalf("with n4 dead and silent: %s", s.Uneven)
	}
	r.reports[4] = &report.Report{Node: 4, Run: 1}
	r.pass(time.Second)
	if s := r.status(); s.Even || !strings.Contains(s.Uneven, "n4") {
		t.Errorf("n4 reports again, and the cluster is called even (%v): %s", s.Even, s.Uneven)
	}
	r.pass(10 * time.Second)
	if s := r.status(); !s.Even {
		t.Errorf("n4 has not come back after all, and the cluster stays uneven: %s", s.Uneven)
	}
}

func TestADeadNodeThatItsPeersCannotReachStaysDeadUnderANewPlanner(t *testing.T) {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "5s"))
	for _, observer := range []ranges.NodeID{1, 2} {
		r.reports[observer].Peers = ranges.PeerView{Peers: 2, Live: 1, Verdicts: ranges.NodeVerdicts{{Node: 3, Verdict: health.Unreachable}}}
	}
	r.pass(10 * time.Second)
	r.succeed()
	for range 3 {
		if _, err := r.Register(t.Context(), JoinRequest{Token: 3, Node: 3, Contact: membership.Contact{Addr: "addr3"}}); err == nil {
			t.Fatal("n3 is taken back")
		}
		r.pass(time.Second)
	}
}
