package reporter

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/control/report"
	"github.com/drover-kv/drover/internal/ranges"
)

func TestASurveyCountsOnlyOnceAllOfItIsDelivered(t *testing.T) {
	var o outbox
	o.init(func() {})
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
	if !slices.ContainsFunc(last.Loads, func(l report.Load) bool { return l.Range == 1 && l.Bytes == 2 }) {
		t.Error("a load that was put back replaced a newer one")
	}
}
