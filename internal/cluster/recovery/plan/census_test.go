package plan

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

func TestASurvivorThatHasLostItsListGivesUpNoStoreUnasked(t *testing.T) {
	c := Census{Members: membership.Alone(7, membership.Member{ID: 3}), Named: []ranges.NodeID{1, 2, 3}, Answer: []ranges.NodeID{3}}
	if survivors, lost, err := Classify(c, nil); api.CodeOf(err) != api.Refused {
		t.Errorf("with two silent stores that are not named: %v, %v, %v", survivors, lost, err)
	}
	if _, lost, err := Classify(c, []api.NodeName{{ID: 1}, {ID: 2}}); err != nil || len(lost) != 2 {
		t.Errorf("with both named: %v, %v", lost, err)
	}
}
