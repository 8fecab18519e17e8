package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// withoutZoneC returns six nodes in three zones, of which n3 and n6 have just fallen silent.
func withoutZoneC(t *testing.T) *rig {
	r := newRig(t)
	for id := ranges.NodeID(4); id <= 6; id++ {
		r.join(membership.Token(id), fmt.Sprint("addr", id))
		r.reports[id] = &report.Report{Node: id, Run: 1}
	}
	r.listZones("a", "b", "c", "a", "b", "c")
	r.must(r.Set(t.Context(), "dead-after", "10s"))
	r.pass(2 * time.Second)
	delete(r.reports, 3)
	delete(r.reports, 6)
	return r
}

func (r *rig) wantDead(when string, want ...ranges.NodeID) {
	r.t.Helper()
	for _, m := range r.memberList.Members {
		if m.Dead != slices.Contains(want, m.ID) {
			r.t.Fatalf("%s, %v is dead: %v", when, m.ID, m.Dead)
		}
	}
}

func TestAWholeZoneIsWaitedForLongerAcrossPlanners(t *testing.T) {
	r := withoutZoneC(t)
	r.pass(time.Minute)
	if s := r.status(); !slices.Equal(s.LostZones, []string{"c"}) || !r.warns(`degraded: zone "c"`) {
		t.Errorf("the status is %+v", s)
	}
	r.succeed()
	r.pass(55 * time.Second)
	r.wantDead("before zone-dead-after")
	r.pass(10 * time.Second)
	r.wantDead("after it", 3, 6)
	if r.warns("degraded") {
		t.Error("the zone is still waited for")
	}
}

func TestTheWaitForAZoneCanBeCutShort(t *testing.T) {
	r := withoutZoneC(t)
	r.pass(time.Minute)
	r.must(r.Set(t.Context(), "zone-dead-after", "1s"))
	r.pass(time.Second)
	r.wantDead("after the setting", 3, 6)
}

func TestTheLastNodeOfAZoneHasDeadAfterToFollowTheFirst(t *testing.T) {
	r := withoutZoneC(t)
	r.pass(time.Minute)
	r.reports[6] = &report.Report{Node: 6, Run: 2}
	r.pass(8 * time.Second)
	r.wantDead("just after n6 is back")
	r.pass(4 * time.Second)
	r.wantDead("dead-after later", 3)
}
