package coordinator

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// A planner that wakes from a pause has heard from no node for as long as that lasted. Any of them may have died.
func TestAWokenPlannerDoesNotVouchForWhatItKnewBefore(t *testing.T) {
	r := newRig(t)
	if s := r.status(); !s.Settled() {
		t.Fatalf("before the pause: %+v", s)
	}
	delete(r.reports, 3)
	r.now = r.now.Add(time.Minute)
	if s := r.status(); s.Settled() || s.Even {
		t.Errorf("with no report for a minute, the cluster is called healthy (%v) and even (%v)", s.Settled(), s.Even)
	}
}

func TestAWokenPlannerListsUnavailableRangesOnlyOnceItKnows(t *testing.T) {
	r := newRig(t)
	delete(r.reports, 2) // The user range's leader.
	r.now = r.now.Add(time.Minute)
	for range 10 {
		list, err := r.Ranges(t.Context(), api.RangeQuery{Unavailable: true})
		if err == nil {
			if len(list) != 1 {
				t.Errorf("%d ranges are listed, although the leader of one has been dead for a minute", len(list))
			}
			return
		}
		r.pass(time.Second)
	}
	t.Error("the planner never answers")
}
