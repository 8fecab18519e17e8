package coordinator

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// surveys returns the encoded surveys of nodes that share ranges evenly, and a map of those ranges.
func surveys(nodes, count int) ([][]byte, *rangemap.Map) {
	reports, all := make([]report.Report, nodes), rangemap.New(1)
	for i := range count {
		on := []ranges.NodeID{ranges.NodeID(1 + i%nodes), ranges.NodeID(1 + (i+1)%nodes), ranges.NodeID(1 + (i+3)%nodes)}
		d := ranges.InitialDescriptor(ranges.FirstRange+ranges.RangeID(i), on...)
		if i > 0 {
			d.Span.Start = fmt.Sprintf("shipment/%011d", i)
		}
		if i < count-1 {
			d.Span.End = fmt.Sprintf("shipment/%011d", i+1)
		}
		for _, id := range on {
			route, load := ranges.Route{Desc: d}, report.Load{Range: d.ID}
			if id == on[0] {
				route.Leader, route.Term = id, 2
				load = report.Load{Range: d.ID, Leads: true, Bytes: 10_000, WritesPerS: 0.4, ReadsPerS: 1.5}
			}
			all.Merge(route)
			r := &reports[id-1]
			r.Routes, r.Loads = append(r.Routes, route), append(r.Loads, load)
		}
	}
	encoded := make([][]byte, nodes)
	for i, r := range reports {
		r.Node, r.Run, r.MemberList, r.RangeMap, r.Vitals = ranges.NodeID(i+1), 1, 1<<60, rangemap.SystemOnly(), new(report.Vitals)
		encoded[i] = r.Append(nil)
	}
	return encoded, all
}

// BenchmarkNewPlannerOfAThousandNodes reports how long a new coordinator takes to start, to absorb
// every node's survey, and then for one pass and one status.
func BenchmarkNewPlannerOfAThousandNodes(b *testing.B) {
	const nodes, count = 1000, 1_000_000
	encoded, all := surveys(nodes, count)
	list := membership.Alone(7, membership.Member{ID: 1, Token: 1})
	for id := 2; id <= nodes; id++ {
		list.Register(membership.Token(id), membership.Contact{Addr: fmt.Sprint(id)})
	}
	for b.Loop() {
		r := &rig{now: clock.Time(time.Hour), stored: map[string][]byte{}}
		timed := func(unit string, f func()) {
			began := time.Now()
			f()
			b.ReportMetric(float64(time.Since(began).Milliseconds()), unit)
		}
		var err error
		timed("ms/start", func() {
			r.Coordinator, err = Start(b.Context(), Config{Self: 1, Env: env{r}, RangeMap: all, History: new(History), Log: slog.New(slog.DiscardHandler), MemberList: list})
		})
		if err != nil {
			b.Fatal(err)
		}
		timed("ms/surveys", func() {
			for _, survey := range encoded {
				var in report.Report
				in.Read(codec.NewReader(survey))
				in.Surveyed = r.tenure
				r.Report(in)
			}
		})
		timed("ms/plan", func() { r.Plan() })
		timed("ms/status", func() { _, err = r.Status(b.Context()) })
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestANewPlannerTakesSurveysInTurnsAndMovesMeanwhile(t *testing.T) {
	const nodes, count = 30, 3000
	encoded, all := surveys(nodes, count)
	list := membership.Alone(7, membership.Member{ID: 1, Token: 1})
	for id := 2; id <= nodes+10; id++ { // The last ten have just joined.
		list.Register(membership.Token(id), membership.Contact{Addr: fmt.Sprint(id)})
	}
	r := &rig{t: t, now: clock.Time(time.Hour), stored: map[string][]byte{}}
	var err error
	r.Coordinator, err = Start(t.Context(), Config{Self: 1, Env: env{r}, RangeMap: all, History: new(History), Log: slog.New(slog.DiscardHandler), MemberList: list})
	r.must(err)
	told, firstMove := map[int]report.Tenure{}, time.Duration(0)
	for second := 1; !r.warm; second++ {
		r.now = r.now.Add(report.Interval)
		before := len(told)
		for i := range nodes + 10 {
			in := report.Report{Node: ranges.NodeID(i + 1), Run: 1, RangeMap: rangemap.SystemOnly()}
			if told[i] != 0 && i < nodes {
				in.Read(codec.NewReader(encoded[i]))
			}
			in.Surveyed, in.Counts.Replicas = told[i], surveyReplicas/3+1
			if tenure := r.Report(in).Tenure; tenure != 0 {
				told[i] = tenure
			}
		}
		if len(told)-before > 3 || second > 20 {
			t.Fatalf("%d nodes were asked for their surveys in second %d", len(told)-before, second)
		}
		if len(r.Plan()) > 0 && firstMove == 0 {
			firstMove = time.Duration(second) * time.Second
		}
	}
	if len(told) != nodes+10 || firstMove == 0 || firstMove > suspectAfter+report.Interval {
		t.Errorf("the planner was warm after asking %d nodes, and ordered its first move after %v", len(told), firstMove)
	}
}
