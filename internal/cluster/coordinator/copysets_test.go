package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestTheListOfCopysetsOutlastsAPlanner(t *testing.T) {
	r := newRig(t)
	for id := ranges.NodeID(4); id <= 20; id++ {
		r.join(membership.Token(id), fmt.Sprint("addr", id))
		r.reports[id] = &report.Report{Node: id, Run: 1}
	}
	r.pass(2 * time.Second)
	if peers := r.status().Nodes[0].Peers; peers != 2 {
		t.Errorf("the status gives n1 %d peers", peers)
	}
	r.succeed()
	if list, _ := r.planner.Copysets(0); fmt.Sprint(list) != "[[n1 n2 n3]]" {
		t.Errorf("before any report, the new planner lists %v", list)
	}
}
