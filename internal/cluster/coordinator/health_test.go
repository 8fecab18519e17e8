package coordinator

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// accuse has a node, which has two peers, find some of them unreachable.
func (r *rig) accuse(by ranges.NodeID, accused ...ranges.NodeID) {
	view := ranges.PeerView{Peers: 2, Live: 2 - len(accused)}
	for _, id := range accused {
		view.Verdicts = append(view.Verdicts, ranges.NodeVerdict{Node: id, Verdict: health.Unreachable})
	}
	r.reports[by].Peers = view
}

// lead makes a node the leader of the user range, with verdicts on itself and on n3.
func (r *rig) lead(by ranges.NodeID, term ranges.Term, commits, third health.Verdict) {
	rep := r.reports[by]
	rep.Routes = append(rep.Routes, ranges.Route{Desc: ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3), Leader: by, Term: term})
	rep.Loads = []report.Load{{Range: ranges.FirstRange, Leads: true, Commits: commits, Voters: ranges.NodeVerdicts{{Node: 3, Verdict: third}}}}
}

func (r *rig) expectStates(want ...api.NodeState) {
	r.t.Helper()
	for i, n := range r.status().Nodes[:len(want)] {
		if n.State != want[i] {
			r.t.Fatalf("%v is %s, not %s", n.ID, n.State, want[i])
		}
	}
}

func TestANodeThatItsPeersCannotReachIsDeadWhateverItSays(t *testing.T) {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "10s"))
	r.accuse(1, 3)
	r.accuse(2, 3)
	r.accuse(3, 1, 2)
	r.pass(2 * time.Second)
	r.expectStates(api.Live, api.Live, api.Suspect)
	if s := r.status(); s.UnderReplicated != 2 || s.Nodes[2].MissingReason != "unreachable" || s.Nodes[0].Missing != 0 {
		t.Errorf("got %+v", s)
	}
	r.pass(10 * time.Second)
	r.expectStates(api.Live, api.Live, api.Dead)
	if _, err := r.Register(t.Context(), JoinRequest{Token: 3, Contact: membership.Contact{Addr: "addr3"}}); api.CodeOf(err) != api.Refused {
		t.Errorf("it came back by asking: %v", err)
	}
	for id := range r.reports {
		r.accuse(id)
	}
	r.pass(time.Second)
	r.join(3, "addr3")
	r.pass(time.Second)
	r.expectStates(api.Live, api.Live, api.Live)
}

func TestBrokenLinksGetNoSoundNodeDeclaredDead(t *testing.T) {
	for name, breakLinks := range map[string]func(*rig){
		"one link":       func(r *rig) { r.accuse(2, 3); r.accuse(3, 2) },
		"two deaf nodes": func(r *rig) { r.accuse(2, 1, 3); r.accuse(3, 1, 2); r.accuse(1) },
	} {
		r := newRig(t)
		breakLinks(r)
		r.pass(time.Hour)
		r.expectStates(api.Live, api.Live, api.Live)
		if r.status().Settled() {
			t.Errorf("with %s, the leader on n2 lacks a voter", name)
		}
	}
}

func TestDeadAfterOutlastsPlanners(t *testing.T) {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "30s"))
	delete(r.reports, 3)
	for range 5 {
		r.pass(5 * time.Second)
		r.expectStates(api.Live, api.Live, api.Suspect)
		r.now = r.now.Add(-time.Minute) // Each planner has its own clock.
		r.succeed()
	}
	r.pass(6 * time.Second)
	r.expectStates(api.Live, api.Live, api.Dead)
}

func TestOneMissingVoterIsReplacedAcrossLeadersAndPlanners(t *testing.T) {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "30s"))
	r.must(r.Pause(t.Context(), true))
	r.join(4, "addr4")
	r.reports[4] = &report.Report{Node: 4, Run: 1, Vitals: r.reports[3].Vitals}
	for term := ranges.Term(2); term < 7; term++ {
		leader := ranges.NodeID(1 + term%2)
		r.lead(leader, term, health.OK, health.Unproven)
		r.pass(time.Second)
		if s := r.status(); term == 4 && s.UnderReplicated != 1 {
			t.Fatalf("a new leader, which cannot know yet, made the voter count again: %+v", s)
		}
		r.lead(leader, term, health.OK, health.Lagging)
		r.pass(5 * time.Second)
		if s := r.status(); s.UnderReplicated != 1 || s.Nodes[2].MissingReason != "lagging" || s.Moves.Running > 0 {
			t.Fatalf("in term %d: %+v", term, s)
		}
		if term != 3 {
			r.succeed()
		}
	}
	r.pass(5 * time.Second)
	if moves := r.planner.Moves(); len(moves) != 1 || moves[0].From != 3 || moves[0].To != 4 || moves[0].Priority != ranges.Repair {
		t.Errorf("the moves are %+v", moves)
	}
	r.expectStates(api.Live, api.Live, api.Live, api.Live)
}

func TestARangeIsUnavailableUntilALeaderCommits(t *testing.T) {
	r := newRig(t)
	for term := ranges.Term(2); term < 10; term++ {
		r.lead(ranges.NodeID(1+term%2), term, health.Unproven, health.Unproven)
		r.pass(time.Second)
		if got, want := r.status().Unavailable == 1, term >= 5; got != want {
			t.Fatalf("after %d leaders that committed nothing, unavailable is %v", term-1, got)
		}
	}
	for commits, want := range map[health.Verdict]int{health.OK: 0, health.Silent: 1} {
		r.lead(2, 10, commits, health.OK)
		r.pass(time.Second)
		if got := r.status().Unavailable; got != want {
			t.Errorf("%d ranges are unavailable, with commits %v", got, commits)
		}
	}
}

func TestAnElectionDoesNotMakeALeaderlessRangeAvailable(t *testing.T) {
	r := newRig(t)
	r.pass(time.Second)
	delete(r.reports, 2)
	r.pass(suspectAfter + time.Second)
	r.lead(1, 2, health.Unproven, health.OK)
	r.pass(time.Second)
	if s := r.status(); s.Unavailable != 1 {
		t.Errorf("got %+v", s)
	}
}

func TestANewPlannerDoesNotVouchForALeaderThatHasCommittedNothing(t *testing.T) {
	r := newRig(t)
	r.succeed()
	r.lead(1, 2, health.Unproven, health.OK)
	r.pass(time.Second)
	if s := r.status(); s.Settled() {
		t.Errorf("got %+v", s)
	}
}

// A replica that waits for a snapshot is in no report.
func TestARestartedNodeLeadsNothing(t *testing.T) {
	r := newRig(t)
	r.reports[2].Run++
	r.pass(time.Minute)
	if s := r.status(); s.Unavailable != 1 {
		t.Errorf("got %+v", s)
	}
}

// A report that its sender had given up on arrives after a newer one, and says that the sender does not lead
// a range. The range is idle, so only a survey would mention it again.
func TestALateReportLeavesNoRangeUnavailable(t *testing.T) {
	r := newRig(t)
	late, survey := *r.reports[2], *r.reports[2]
	late.Loads = []report.Load{{Range: ranges.FirstRange}}
	survey.Loads = []report.Load{{Range: ranges.FirstRange, Leads: true}}
	r.Report(late)
	r.pass(2 * time.Second)
	if s := r.status(); s.Unavailable != 1 {
		t.Fatalf("the late report was not believed, so this test shows nothing: %+v", s)
	}
	for range 10 {
		r.now = r.now.Add(report.Interval)
		for _, rep := range r.reports {
			if r.Report(*rep).Survey && rep.Node == 2 {
				r.Report(survey)
			}
		}
		r.Plan()
	}
	if s := r.status(); s.Unavailable != 0 {
		t.Errorf("got %+v", s)
	}
}

func TestARestartedNodeIsNotCountedOnUntilItsPeersHaveSpoken(t *testing.T) {
	r := newRig(t)
	r.reports[3].Run++
	for range 2 {
		r.pass(time.Second)
		if r.status().Settled() {
			t.Fatal("`wait` would return")
		}
	}
	r.pass(health.Limit)
	if !r.status().Settled() {
		t.Errorf("got %+v", r.status())
	}
}

func TestAnUnprovenVoterIsTimedAcrossPlanners(t *testing.T) {
	r := newRig(t)
	r.must(r.Pause(t.Context(), true))
	term := ranges.Term(2)
	changeBoth := func(third health.Verdict) (underReplicated int) {
		term++
		r.succeed()
		r.lead(ranges.NodeID(1+term%2), term, health.OK, third)
		r.pass(2 * time.Second)
		return r.status().UnderReplicated
	}
	for range 2 {
		if changeBoth(health.Unproven) != 0 {
			t.Fatalf("in term %d the voter is missing too soon", term)
		}
		changeBoth(health.Unproven)
		changeBoth(health.Unproven)
		for _, third := range []health.Verdict{health.Unproven, health.Lagging, health.Unproven} {
			if changeBoth(third) != 1 {
				t.Fatalf("in term %d the voter is not missing", term)
			}
		}
		if changeBoth(health.OK) != 0 {
			t.Fatalf("in term %d the voter is missing although it has proved itself", term)
		}
	}
}

// n3 was away, and comes back as the planner and the leader change. No planner has heard that it needs a snapshot.
func TestANewPlannerDoesNotVouchForAnUnprovenVoter(t *testing.T) {
	r := newRig(t)
	r.succeed()
	r.lead(1, 2, health.OK, health.Unproven)
	for range 2 {
		r.pass(time.Second)
		if r.status().Settled() {
			t.Fatal("`wait` would return")
		}
	}
	r.lead(1, 2, health.OK, health.NeedsSnapshot)
	r.pass(time.Second)
	if s := r.status(); s.Stale != "" || s.UnderReplicated != 1 {
		t.Errorf("with a verdict: %+v", s)
	}
	// Once the voter has proved itself, another election changes nothing.
	for i, third := range []health.Verdict{health.OK, health.Unproven} {
		r.lead(2, ranges.Term(3+i), health.OK, third)
		r.pass(time.Second)
		if s := r.status(); !s.Settled() {
			t.Errorf("with the voter %v: %+v", third, s)
		}
	}
}

func TestANodeThatItsPeersHearIsNotGivenUp(t *testing.T) {
	r := newRig(t)
	r.reports[1].Peers, r.reports[2].Peers = ranges.PeerView{Peers: 2, Live: 2}, ranges.PeerView{Peers: 2, Live: 2}
	delete(r.reports, 3)
	r.pass(r.deadAfter() + 2*time.Second)
	if s := r.status(); s.Nodes[2].State != api.Suspect || !r.warns("n3 sends no reports") {
		t.Fatalf("while its peers hear it: %+v", s)
	}
	r.reports[2].Peers = ranges.PeerView{Peers: 2, Live: 1, Verdicts: ranges.NodeVerdicts{{Node: 3, Verdict: health.Unreachable}}}
	r.pass(time.Second)
	if s := r.status(); s.Nodes[2].State != api.Dead {
		t.Errorf("once one does not: %+v", s)
	}
}

func TestAnOutageIsFiledUnderItsRangesLatestLeader(t *testing.T) {
	r := newRig(t)
	for term, leader := range []ranges.NodeID{2, 3} {
		r.reports[2].Loads = nil
		r.lead(leader, ranges.Term(10+term), health.Unreachable, health.OK)
		if leader == 3 {
			r.reports[3].Loads = nil // Its route alone must move the outage.
		}
		r.pass(time.Second)
		for id := ranges.NodeID(1); id <= 3; id++ {
			if leads := r.leadsOutage(r.Env.Now(), id); leads != (id == leader) {
				t.Errorf("%v leads the range, and %v leads an outage: %v", leader, id, leads)
			}
		}
	}
	r.lead(3, 11, health.OK, health.OK)
	r.pass(time.Second)
	if len(r.outages.byRange)+len(r.outages.byLeader) != 0 {
		t.Errorf("the outage has ended, and %+v is left", r.outages)
	}
}
