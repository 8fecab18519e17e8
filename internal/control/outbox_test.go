package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/control/report"
	"github.com/drover-kv/drover/internal/ranges"
)

func TestASurveyCountsOnlyOnceAllOfItIsDelivered(t *testing.T) {
	var o outbox
	o.init()
	survey := parcel{surveyed: 7}
	for id := range ranges.RangeID(routesPerReport + 1) {
		survey.routes = append(survey.routes, ranges.Route{Desc: ranges.Founding(id+1, 1)})
		survey.loads = append(survey.loads, report.Load{Range: id + 1, Bytes: 1})
	}
	number := o.add(survey)

	first, through := o.take()
	if o.done(&first, through); first.Surveyed != 0 || !first.Backlog || len(first.Loads) > 0 || o.hasDelivered(number) {
		t.Fatal("the first part passes for the whole, or has loads ahead of their routes")
	}
	lost, _ := o.take()
	o.add(parcel{loads: []report.Load{{Range: 1, Bytes: 2}}})
	o.putBack(&lost)
	last, through := o.take()
	if o.done(&last, through); last.Surveyed != 7 || len(last.Routes) != 1 || !o.hasDelivered(number) {
		t.Errorf("the last part has %d routes, and says it surveyed for %d", len(last.Routes), last.Surveyed)
	}
	if !slices.Contains(last.Loads, report.Load{Range: 1, Bytes: 2}) {
		t.Error("a load that was put back replaced a newer one")
	}
}

func TestEachStageOfASplitRefinesTheLastIntoEqualParts(t *testing.T) {
	var keys []string
	for i := 1; i < 90_000; i++ {
		keys = append(keys, fmt.Sprintf("%05d", i))
	}
	coarse, fine := dividers(keys, stages(500)[0]), dividers(keys, stages(500)[1])
	for _, key := range coarse {
		if _, found := slices.BinarySearch(fine, key); !found {
			t.Errorf("%s would leave a sliver", key)
		}
	}
	last := -1
	for _, key := range fine {
		at, _ := slices.BinarySearch(keys, key)
		if size := at - last; size != 3 && size != 4 {
			t.Errorf("a part of %d ranges ends at %s", size, key)
		}
		last = at
	}
	if few := keys[:3]; !slices.Equal(dividers(few, 257), few) {
		t.Error("a few keys are not all used")
	}
}
