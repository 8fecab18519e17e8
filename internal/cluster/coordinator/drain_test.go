package coordinator

import (
	"fmt"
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
