package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func (r *rig) unavailable() []ranges.Report {
	r.t.Helper()
	list, err := r.Ranges(r.t.Context(), api.RangeQuery{Unavailable: true})
	r.must(err)
	return list
}

func TestASilentNodeShowsNoWork(t *testing.T) {
	r := newRig(t)
	r.reports[2].Loads = []report.Load{{Range: ranges.FirstRange, Leads: true, Bytes: 9, WritesPerS: 100, ReadsPerS: 200}}
	r.reports[2].Vitals.CPU, r.reports[2].Vitals.Write[0], r.reports[2].Vitals.Read[0] = 3, 100, 200
	r.pass(time.Second)
	if n := r.status().Nodes[1]; n.Leaders != 1 || n.WritesPerS != 100 || n.CPU != 3 || len(r.unavailable()) != 0 {
		t.Fatalf("while it reports: %+v, and %+v are unavailable", n, r.unavailable())
	}
	delete(r.reports, 2)
	r.pass(suspectAfter + time.Second)
	if n := r.status().Nodes[1]; n.Leaders != 0 || n.WritesPerS+n.ReadsPerS+n.CPU != 0 || n.Replicas != 1 || n.Bytes != 9 {
		t.Errorf("once it is silent: %+v", n)
	}
	list := r.unavailable()
	if len(list) != 1 || api.RangeOf(list[0]).Unavailable != "no leader that commits" {
		t.Fatalf("unavailable: %+v", list)
	}
	if band := Heat(slices.Values(list), len(list), 1)[0]; band.Unavailable != 1 || band.WritesPerS != 0 {
		t.Errorf("its band is %+v", band)
	}
}

func TestARangeWithALiveLeaderButNoMajorityIsListed(t *testing.T) {
	r := newRig(t)
	r.reports[2].Routes = []ranges.Route{{Desc: ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3), Leader: 1, Term: 2}}
	r.pass(time.Second)
	delete(r.reports, 2)
	delete(r.reports, 3)
	r.pass(suspectAfter + time.Second)
	if list := r.unavailable(); len(list) != 1 || api.RangeOf(list[0]).Unavailable != "no majority" {
		t.Errorf("unavailable: %+v", list)
	}
}

func TestASampleSumsTheNodesFailures(t *testing.T) {
	r := newRig(t)
	r.reports[1].Vitals.Failures = api.Failures{Unavailable: 2, Redis: 1}
	r.reports[3].Vitals.Failures = api.Failures{Unavailable: 5}
	r.pass(time.Second)
	r.Sample()
	r.Sample()
	if got := r.History.Timeline(); got[0].Failures != (api.Failures{Unavailable: 7, Redis: 1}) || got[1].Failures != (api.Failures{}) {
		t.Errorf("the samples are %+v", got)
	}
}

func TestAnEvenClusterNamesTheNodeThatItExcuses(t *testing.T) {
	r := newRig(t)
	if s := r.status(); !s.Even || s.Excused != nil {
		t.Fatalf("at first: %q, with %q excused", s.Uneven, s.Excused)
	}
	for id, report := range r.reports {
		report.Peers = ranges.PeerView{Peers: 2, Live: 2}
		if id != 3 {
			report.Peers.Slow = []ranges.NodeID{3}
		}
	}
	r.pass(time.Second)
	if s := r.status(); !s.Even || len(s.Excused) != 1 || s.Excused[0] != "slow: n3" {
		t.Errorf("with a slow node: %q, with %q excused", s.Uneven, s.Excused)
	}
}

// The ranges' rates are smoothed for the planner, and so add up to more than was served while a job sweeps the keys.
func TestRequestsASecondAreThoseThatTheNodesCounted(t *testing.T) {
	r := newRig(t)
	r.reports[2].Loads = []report.Load{{Range: ranges.FirstRange, Leads: true, WritesPerS: 260, ReadsPerS: 520}}
	r.reports[2].Vitals.Write[5], r.reports[2].Vitals.Read[5], r.reports[3].Vitals.Read[9] = 100, 150, 50
	r.pass(time.Second)
	r.Sample()
	if n := r.status().Nodes; n[1].WritesPerS != 100 || n[1].ReadsPerS != 150 || n[2].ReadsPerS != 50 {
		t.Errorf("the nodes are %+v", n)
	}
	if s := r.History.Timeline()[0]; s.WritesPerS != 100 || s.ReadsPerS != 200 {
		t.Errorf("the sample is %+v", s)
	}
}
