package coordinator

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// withRemovedNode returns a rig whose n4 has been drained, and still runs.
func withRemovedNode(t *testing.T) *rig {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "5s"))
	r.must(r.Set(t.Context(), "forget-after", "160s"))
	r.join(4, "addr4")
	r.reports[4] = &report.Report{Node: 4, Run: 1}
	r.pass(2 * time.Second)
	r.must(r.Drain(t.Context(), api.DrainRequest{Node: 4}))
	r.pass(2 * time.Second)
	return r
}

func (r *rig) expectState(id ranges.NodeID, want api.NodeState) {
	r.t.Helper()
	var got api.NodeState
	for _, n := range r.status().Nodes {
		if n.ID == id {
			got = n.State
		}
	}
	if got != want {
		r.t.Fatalf("%v is %q, not %q", id, got, want)
	}
}

const unlisted api.NodeState = ""

func TestARemovedNodeIsForgottenOnceItHasLongBeenDead(t *testing.T) {
	r := withRemovedNode(t)
	r.pass(5 * time.Minute)
	r.expectState(4, api.Removed)

	delete(r.reports, 4)
	for range 4 { // No one planner lasts for forget-after.
		r.pass(35 * time.Second)
		r.expectState(4, api.Removed)
		r.succeed()
	}
	r.pass(70 * time.Second)
	r.expectState(4, unlisted)
}

func TestARemovedNodeWarnsForAsLongAsItRuns(t *testing.T) {
	r := withRemovedNode(t)
	r.reports[4].Vitals = &report.Vitals{Damage: api.Damage{Warning: "lost"}}
	for _, want := range []string{"lost", ""} {
		r.pass(5 * time.Second)
		r.expectState(4, api.Removed)
		if got := r.status().Nodes[3].Damage.Warning; got != want {
			t.Errorf("the warning is %q, want %q", got, want)
		}
		delete(r.reports, 4)
	}
}

func TestADeadNodeThatWasNotRemovedIsNotForgotten(t *testing.T) {
	r := withRemovedNode(t)
	delete(r.reports, 3)
	r.pass(5 * time.Minute)
	r.expectState(3, api.Dead)
}

func TestAForgottenStoreCannotReturn(t *testing.T) {
	r := withRemovedNode(t)
	delete(r.reports, 4)
	r.pass(3 * time.Minute)
	list, err := r.Register(t.Context(), JoinRequest{Token: 4, Node: 4, Contact: membership.Contact{Addr: "addr4"}})
	r.must(err)
	if !list.Forgotten(4) || len(list.Members) != 3 {
		t.Fatalf("after it tried: %+v", list.Members)
	}
	r.join(5, "addr4")
	if m, _ := r.currentMemberList().ByToken(5); m.ID != 5 {
		t.Errorf("a new store at its address is %v", m.ID)
	}
}

// withOldDescriptor gives the rig a new planner, whose only news of a range is from a voter that is behind.
// The range may have moved to any node since.
func (r *rig) withOldDescriptor() {
	r.reports[2].Routes[0].Leader = 0
	r.succeed()
}

func (r *rig) withLeaderAgain() {
	r.reports[2].Routes[0].Leader, r.reports[2].Routes[0].Term = 2, 2
	r.reports[2].Loads = []report.Load{{Range: ranges.FirstRange, Leads: true}}
}

func TestADisplacedNodeIsNotCalledEmptyWhileARangeIsDown(t *testing.T) {
	r := newRig(t)
	r.join(4, "addr4")
	r.withOldDescriptor()
	r.join(5, "addr4")
	r.reports[5] = &report.Report{Node: 5, Run: 1}
	r.pass(2 * time.Hour)
	r.expectState(4, api.Dead)

	r.withLeaderAgain()
	r.pass(5 * time.Second)
	r.expectState(4, api.Removed)
}

func TestADamagedNodeIsNotCalledEmptyWhileARangeIsDown(t *testing.T) {
	for name, damaged := range map[string]report.Report{
		"a replica waits for a copy":  {Node: 4, Run: 1, Counts: report.Counts{Waiting: 1}, Vitals: &report.Vitals{}},
		"its vitals have yet to come": {Node: 4, Run: 1},
		"it has kept files":           {Node: 4, Run: 1, Vitals: &report.Vitals{Damage: api.Damage{Count: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.join(4, "addr4")
			r.reports[4] = &damaged
			r.withOldDescriptor()
			r.pass(5 * time.Second)
			r.must(r.Drain(t.Context(), api.DrainRequest{Node: 4}))
			r.pass(time.Minute)
			r.expectState(4, api.Draining)

			r.withLeaderAgain()
			r.pass(5 * time.Second)
			r.expectState(4, api.Removed)
		})
	}
}

func TestASoundNodeIsCalledEmptyOnceItsGarbageIsGone(t *testing.T) {
	r := newRig(t)
	r.join(4, "addr4")
	r.reports[4] = &report.Report{Node: 4, Run: 1, Counts: report.Counts{Garbage: 1}, Vitals: &report.Vitals{}}
	r.withOldDescriptor()
	r.pass(5 * time.Second)
	r.must(r.Drain(t.Context(), api.DrainRequest{Node: 4}))
	r.pass(time.Minute)
	r.expectState(4, api.Draining)

	r.reports[4].Counts.Garbage = 0 // The range is still down.
	r.pass(5 * time.Second)
	r.expectState(4, api.Removed)
}

func TestARemovedNodeIsNotForgottenWhileARangeIsDown(t *testing.T) {
	r := withRemovedNode(t)
	delete(r.reports, 4)
	r.withOldDescriptor()
	r.pass(5 * time.Minute)
	r.expectState(4, api.Removed)

	r.withLeaderAgain()
	r.pass(5 * time.Second)
	r.expectState(4, unlisted)
}

// A node that was displaced counts as empty without its own word, so it may hold a replica after all.
func TestAReplicaOnAForgottenNodeIsReplaced(t *testing.T) {
	r := withRemovedNode(t)
	delete(r.reports, 4)
	r.pass(3 * time.Minute)
	r.reports[2].Routes = []ranges.Route{{Desc: ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 4), Leader: 2, Term: 1}}
	r.succeed()
	r.pass(3 * time.Second)
	moves := r.planner.Moves()
	if len(moves) != 1 || moves[0] != (placement.Running{Range: ranges.FirstRange, From: 4, To: 3, Priority: ranges.Repair, Step: ranges.AddLearner, Since: moves[0].Since}) {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestANodeThatMayKeepASpareCopyIsNotCalledEmptyUntilRebuiltRangesHaveThreeVoters(t *testing.T) {
	for name, test := range map[string]struct {
		report *report.Report
		state  api.NodeState
	}{
		"it is silent":      {nil, api.Suspect},
		"it has kept files": {&report.Report{Node: 4, Run: 1, Vitals: &report.Vitals{Damage: api.Damage{Count: 1}}}, api.Draining},
		"it keeps nothing":  {&report.Report{Node: 4, Run: 1, Vitals: &report.Vitals{}}, api.Removed},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.must(r.Set(t.Context(), "dead-after", "1h"))
			r.join(4, "addr4")
			if test.report != nil {
				r.reports[4] = test.report
			}
			rebuilt := func(after ranges.Generation, voters ...ranges.NodeID) {
				d := ranges.InitialDescriptor(9, voters...)
				d.Generation = ranges.Recovery(1).FirstGeneration() + after
				r.reports[2].Routes = []ranges.Route{{Desc: d, Leader: 2, Term: 1}}
			}
			rebuilt(0, 2)
			r.succeed()
			r.pass(5 * time.Second)
			r.must(r.Drain(t.Context(), api.DrainRequest{Node: 4}))
			r.pass(10 * time.Second)
			r.expectState(4, test.state)
			if s := r.status(); s.Unavailable != 0 || s.Unhealed != 1 {
				t.Errorf("%d ranges are unavailable, and %d unhealed", s.Unavailable, s.Unhealed)
			}

			rebuilt(9, 2, 1, 3)
			r.pass(time.Minute)
			r.expectState(4, api.Removed)
		})
	}
}
