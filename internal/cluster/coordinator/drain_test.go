package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestSeveralNodesAreDrainedInOneChangeOrNotAtAll(t *testing.T) {
	r := newRig(t)
	for id := ranges.NodeID(4); id <= 5; id++ {
		r.join(membership.Token(id), fmt.Sprint("addr", id))
		r.reports[id] = &report.Report{Node: id, Run: 1}
	}
	r.pass(2 * time.Second)
	before := r.memberList.Version
	if err := r.Drain(t.Context(), api.DrainRequest{Node: 1, With: []ranges.NodeID{2, 3}}); api.CodeOf(err) != api.Refused || r.memberList.Version != before {
		t.Errorf("draining three of five: %v, and the members are %+v", err, r.memberList.Members)
	}
	r.must(r.Drain(t.Context(), api.DrainRequest{Node: 1, With: []ranges.NodeID{2}}))
	if m := r.memberList.Members; !m[0].Draining || !m[1].Draining || r.memberList.Version != before+1 {
		t.Errorf("after %d changes, the members are %+v", r.memberList.Version-before, m)
	}
}

func TestADrainThatCannotFitIsRefused(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		spare, onDisk int64
		refused       bool
	}{
		"too little room":         {45, 1000, true},
		"enough room":             {300, 1000, false},
		"the data has compressed": {45, 40, false},
	} {
		r := newRig(t)
		r.join(4, "addr4")
		r.reports[4] = &report.Report{Node: 4, Run: 1}
		for id, rep := range r.reports {
			disk := report.Disk{Room: ranges.Room{Free: 512 * mib, Margin: 512 * mib}, Total: (512 + c.onDisk) * mib}
			if id == 4 {
				disk.Free += c.spare * mib
			}
			rep.Vitals = &report.Vitals{Disk: disk}
		}
		r.reports[2].Loads = []report.Load{{Range: ranges.FirstRange, Leads: true, Bytes: 225 * mib}}
		r.pass(2 * time.Second)
		err := r.Drain(t.Context(), api.DrainRequest{Node: 3})
		if (err != nil) != c.refused || c.refused && !(strings.Contains(err.Error(), "225") && strings.Contains(err.Error(), "45")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADrainToOneNeedsNoRoomForWhatTheOtherNodeHas(t *testing.T) {
	const mib = 1 << 20
	r := newRig(t)
	for _, rep := range r.reports {
		rep.Vitals = &report.Vitals{Disk: report.Disk{Room: ranges.Room{Free: 557 * mib, Margin: 512 * mib}, Total: 1512 * mib}}
	}
	r.reports[2].Loads = []report.Load{{Range: ranges.FirstRange, Leads: true, Bytes: 225 * mib}}
	r.pass(2 * time.Second)
	two := *r.memberList
	two.Members = slices.Clone(two.Members[:2])
	two.Members[1].Draining = true
	if err := r.checkRoom(&two, []ranges.NodeID{2}); err != nil {
		t.Error(err)
	}
}
