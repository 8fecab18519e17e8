package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// Zone a has grown to five nodes of seven. The planner changes just as a replica has moved there from zone b.
func TestTheZoneLimitOutlastsAPlanner(t *testing.T) {
	r := newRig(t)
	for i, zone := range []string{"a", "b", "c", "a", "a", "a", "a"} {
		id, addr := ranges.NodeID(i+1), fmt.Sprint("addr", i+1)
		r.listeners[addr] = Hello{Token: membership.Token(id), Run: 1}
		_, err := r.Register(t.Context(), JoinRequest{Token: membership.Token(id), Contact: membership.Contact{Addr: addr, Zone: zone}})
		r.must(err)
		if r.reports[id] == nil {
			r.reports[id] = &report.Report{Node: id, Run: 1}
		}
	}
	r.must(r.Pause(t.Context(), true))
	r.pass(3 * time.Second)

	r.succeed()
	r.reports[2].Routes = nil
	r.reports[3].Routes = []ranges.Route{{Desc: ranges.InitialDescriptor(ranges.FirstRange, 1, 3, 4), Leader: 3, Term: 2}}
	r.pass(3 * time.Second)
	r.must(r.Pause(t.Context(), false))
	for _, o := range r.Plan()[3] {
		if o.To == 2 && o.Reason == "too many replicas in one zone" {
			return
		}
	}
	t.Errorf("the crowded range is not put right: %v", r.planner.Problems(maxProblems))
}
