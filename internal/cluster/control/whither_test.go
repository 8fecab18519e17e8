package control

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
)

func TestARequestIsPointedOnlyToAnotherLeaderOfItsOwnRange(t *testing.T) {
	a := &Agent{rangeMap: rangemap.New(1)}
	a.identity.Store(&Identity{Node: 1})
	req, desc := &wire.Request{Range: ranges.FirstRange, Key: []byte("k")}, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	for _, route := range []ranges.Route{{Desc: desc}, {Desc: desc, Leader: 1, Term: 1}} {
		a.rangeMap.Merge(route)
		if got := a.Whither(req); got != nil {
			t.Errorf("it is pointed to %v", got.Leader)
		}
	}
	a.rangeMap.Merge(ranges.Route{Desc: desc, Leader: 2, Term: 2})
	if got := a.Whither(req); got == nil || got.Leader != 2 {
		t.Errorf("it is given %v, though n2 leads", got)
	}
	req.Range = ranges.SystemRange
	if got := a.Whither(req); got != nil {
		t.Errorf("a request for another range is given the route of %v", got.Desc.ID)
	}
}
