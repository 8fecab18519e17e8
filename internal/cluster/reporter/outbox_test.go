package reporter

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/store"
)

func TestASurveyCountsOnlyOnceAllOfItIsDelivered(t *testing.T) {
	var o outbox
	o.init(func() {})
	survey := update{surveyed: 7}
	for id := range ranges.RangeID(routesPerReport + 1) {
		survey.routes = append(survey.routes, ranges.Route{Desc: ranges.InitialDescriptor(id+1, 1)})
		survey.loads = append(survey.loads, report.Load{Range: id + 1, Bytes: 1})
	}
	number := o.add(survey)

	first, through := o.take()
	o.done(&first, through)
	if first.Surveyed != 0 || !first.Backlog || len(first.Loads) > 0 || o.hasDelivered(number) {
		t.Fatal("the first part passes for the whole, or has loads ahead of their routes")
	}
	lost, _ := o.take()
	o.add(update{loads: []report.Load{{Range: 1, Bytes: 2}}})
	o.putBack(&lost)
	last, through := o.take()
	o.done(&last, through)
	if last.Surveyed != 7 || len(last.Routes) != 1 || !o.hasDelivered(number) {
		t.Errorf("the last part has %d routes, and says it surveyed for %d", len(last.Routes), last.Surveyed)
	}
	if !slices.ContainsFunc(last.Loads, func(l report.Load) bool { return l.Range == 1 && l.Bytes == 2 }) {
		t.Error("a load that was put back replaced a newer one")
	}
}

func TestASurveyThatWasRefusedIsMadeAgain(t *testing.T) {
	nothing := func() {}
	rp := New(Config{
		Self: func() ranges.NodeID { return 1 }, Now: clock.Now, WakeCollector: nothing, WakeSender: nothing,
		OnLoop: func(context.Context, int, func(*store.Store, int)) error { return nil },
	})
	reply := &report.Reply{Tenure: 7}
	rp.Delivered(t.Context(), rp.Draft(0), reply)
	rp.news.survey = 0
	rp.outbox.add(update{surveyed: 7, routes: []ranges.Route{{Desc: ranges.InitialDescriptor(2, 1)}}})
	rp.Refused(rp.Draft(0))

	next := rp.Draft(0)
	if len(next.Routes) > 0 || next.Surveyed != 0 {
		t.Errorf("the next report has %d routes, and says it surveyed for %d", len(next.Routes), next.Surveyed)
	}
	rp.Delivered(t.Context(), next, reply)
	if rp.news.survey != 7 {
		t.Error("no new survey follows")
	}
}

// The link carries 100 KB in the time that a report has, and routes, loads and events are each more than that.
func TestReportsShrinkUntilTheyArrive(t *testing.T) {
	const count, carried = 2000, 100 << 10
	now, nothing, long := clock.Time(time.Hour), func() {}, strings.Repeat("k", 200)
	rp := New(Config{
		Self: func() ranges.NodeID { return 1 }, Now: func() clock.Time { return now }, WakeCollector: nothing, WakeSender: nothing,
		OnLoop: func(context.Context, int, func(*store.Store, int)) error { return nil },
	})
	var survey update
	for id := range ranges.RangeID(count) {
		d := ranges.InitialDescriptor(id+ranges.FirstRange, 1)
		d.Span.End = long
		survey.routes = append(survey.routes, ranges.Route{Desc: d})
		survey.loads = append(survey.loads, report.Load{Range: d.ID, Leads: true, Stuck: long})
		survey.events = append(survey.events, api.Event{Range: d.ID, Reason: long})
	}
	ticket, items, lost := rp.outbox.add(survey), 0, 0
	for !rp.HasDelivered(ticket) {
		d := rp.Draft(0)
		size := len(d.Append(nil))
		now = now.Add(ReportTimeout * time.Duration(min(size, carried)) / carried)
		if size < carried {
			items += len(d.Routes) + len(d.Loads) + len(d.Events)
			rp.Delivered(t.Context(), d, &report.Reply{})
			continue
		}
		rp.Failed(d)
		lost++
		if lost > 1 {
			t.Fatalf("a second report is too large, with %d bytes", size)
		}
	}
	if items != 3*count {
		t.Errorf("%d items of %d arrived", items, 3*count)
	}
}

// Every answer takes 600 ms, whatever the report's size, and each of 1,000 ranges has a new load every second.
func TestReportsGrowAgainWhenEveryAnswerIsSlow(t *testing.T) {
	now, nothing := clock.Time(time.Hour), func() {}
	rp := New(Config{
		Self: func() ranges.NodeID { return 1 }, Now: func() clock.Time { return now }, WakeCollector: nothing, WakeSender: nothing,
		OnLoop: func(context.Context, int, func(*store.Store, int)) error { return nil },
	})
	for range 3 { // The planner is paused.
		d := rp.Draft(0)
		now = now.Add(ReportTimeout)
		rp.Failed(d)
	}
	var busy update
	for id := range ranges.RangeID(1000) {
		busy.loads = append(busy.loads, report.Load{Range: id + ranges.FirstRange, Leads: true})
	}
	ticket := rp.outbox.add(busy)
	for seconds := 0; !rp.HasDelivered(ticket); seconds++ {
		if seconds > 30 {
			t.Fatal("the loads of the last ranges never arrive")
		}
		rp.outbox.add(busy)
		for range 2 {
			d := rp.Draft(0)
			now = now.Add(600 * time.Millisecond)
			rp.Delivered(t.Context(), d, &report.Reply{})
		}
	}
}

func TestWhatIsSentAgainKeepsItsNumber(t *testing.T) {
	var o outbox
	o.init(func() {})
	o.add(update{events: make([]api.Event, 2), vitals: new(report.Vitals)})
	lost, _ := o.take()
	o.add(update{events: make([]api.Event, 1)})
	o.putBack(&lost)
	again, through := o.take()
	o.done(&again, through)
	o.add(update{events: make([]api.Event, 1), vitals: new(report.Vitals)})
	if next, _ := o.take(); again.Numbers != lost.Numbers || next.Numbers != (report.Numbers{FirstEvent: 4, Vitals: 2}) {
		t.Errorf("the numbers are %v, %v and %v", lost.Numbers, again.Numbers, next.Numbers)
	}
}
