package plan

import (
	"slices"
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

func TestAListFromBeforeARecoveryGivesUpNoneOfItsSurvivorsUnasked(t *testing.T) {
	list := membership.Alone(7, membership.Member{ID: 1}).Next()
	list.Impose(ranges.Bar{Recovery: 1, Survivors: []ranges.NodeID{1, 2, 3}, Below: 5})
	c := Census{Members: list, Bar: list.Bar, Named: []ranges.NodeID{2, 3, 4}, Retired: []ranges.NodeID{1}}
	if survivors, lost, err := Classify(c, []api.NodeName{{ID: 2}}); api.CodeOf(err) != api.Refused {
		t.Errorf("with a silent survivor that is not named: %v, %v, %v", survivors, lost, err)
	}
	if _, lost, err := Classify(c, []api.NodeName{{ID: 2}, {ID: 3}}); err != nil || !slices.Equal(lost, []ranges.NodeID{1, 2, 3}) {
		t.Errorf("with both named: %v, %v", lost, err)
	}
	list.Record(api.RecoveryRecord{Number: 1})
	if _, _, err := Classify(c, nil); err != nil {
		t.Errorf("with a later list, which has forgotten both: %v", err)
	}
}
