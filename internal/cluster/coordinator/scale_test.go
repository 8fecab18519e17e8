package coordinator

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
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

// BenchmarkNewPlannerOfAThousandNodes has a coordinator take over as 600 nodes with a million ranges grow to 1,000. It
// works on one core, and its clock goes by the time that it takes. Each node reports once a second, and sends its survey when asked.
func BenchmarkNewPlannerOfAThousandNodes(b *testing.B) {
	const old, nodes, count = 600, 1000, 1_000_000
	encoded, all := surveys(old, count)
	list := membership.Alone(7, membership.Member{ID: 1, Token: 1})
	for id := 2; id <= nodes; id++ {
		list.Register(membership.Token(id), membership.Contact{Addr: fmt.Sprint(id)})
	}
	for b.Loop() {
		r, began := &rig{stored: map[string][]byte{}}, time.Now()
		var err error
		r.Coordinator, err = Start(b.Context(), Config{Self: 1, Env: realTime{env{r}}, RangeMap: all, History: new(History), Log: slog.New(slog.DiscardHandler), MemberList: list})
		if err != nil {
			b.Fatal(err)
		}
		started, told := time.Now(), make([]report.Tenure, nodes)
		type survey struct {
			node int
			at   time.Time
		}
		var asked []survey
		var longestWait, firstMove time.Duration
		for turn := 0; !r.warm; turn++ {
			due := started.Add(time.Duration(turn) * report.Interval / nodes)
			longestWait = max(longestWait, time.Since(due))
			time.Sleep(time.Until(due))
			senders := []int{turn % nodes}
			for ; len(asked) > 0 && asked[0].at.Before(due); asked = asked[1:] {
				senders = append(senders, asked[0].node)
			}
			for k, i := range senders {
				in := report.Report{Node: ranges.NodeID(i + 1), Run: 1, MemberList: 1 << 60, RangeMap: rangemap.SystemOnly()}
				if k > 0 && i < old {
					in.Read(codec.NewReader(encoded[i]))
				}
				if k > 0 || r.nodes[in.Node].surveyed {
					in.Surveyed = told[i]
				}
				in.Counts.Replicas = r.planner.Totals(in.Node).Replicas
				if tenure := r.Report(in).Tenure; tenure != told[i] {
					told[i], asked = tenure, append(asked, survey{i, time.Now().Add(50 * time.Millisecond)})
				}
			}
			if turn%100 == 0 && len(r.Plan()) > 0 && firstMove == 0 {
				firstMove = time.Since(began)
			}
		}
		b.ReportMetric(started.Sub(began).Seconds(), "s/start")
		b.ReportMetric(firstMove.Seconds(), "s/first-move")
		b.ReportMetric(longestWait.Seconds(), "s/longest-wait")
	}
}

type realTime struct{ env }

func (realTime) Now() clock.Time { return clock.Now() }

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

func TestANewPlannerAnswersWhileItReadsALargeMap(t *testing.T) {
	const count = surveyReplicas + 1000
	_, all := surveys(4, count)
	list := membership.Alone(7, membership.Member{ID: 1, Token: 1})
	r := &rig{t: t, now: clock.Time(time.Hour), stored: map[string][]byte{}}
	var err error
	r.Coordinator, err = Start(t.Context(), Config{Self: 1, Env: env{r}, RangeMap: all, History: new(History), Log: slog.New(slog.DiscardHandler), MemberList: list})
	r.must(err)
	in := report.Report{Node: 1, Run: 1, RangeMap: rangemap.SystemOnly()}
	if told := r.Report(in).Tenure; told != 0 || r.planner.Complete() {
		t.Errorf("at its start it has read %d ranges, and asks for a survey: %v", r.planner.Summary().Ranges, told != 0)
	}
	r.now = r.now.Add(2 * surveyTime)
	r.Plan()
	if told := r.Report(in).Tenure; r.warm || told == 0 || !r.planner.Complete() {
		t.Errorf("after a pass it has read %d ranges, asks for a survey: %v, and is warm: %v", r.planner.Summary().Ranges, told != 0, r.warm)
	}
}

func TestNodesThatJoinTogetherShareOneChange(t *testing.T) {
	const nodes = 20
	var (
		js      joins
		joining sync.WaitGroup
		list    membership.List
		updates int
	)
	refused := errors.New("refused")
	js.turn.Lock() // An earlier change is under way.
	for i := range nodes {
		joining.Go(func() {
			err := js.enter(func(r *membership.List) error {
				if i == 0 {
					return refused
				}
				r.NextNode++
				return nil
			}, func(all listChange) error { updates++; return all(&list) })
			if (err == refused) != (i == 0) {
				t.Errorf("node %d: %v", i, err)
			}
		})
	}
	for waiting := 0; waiting < nodes; runtime.Gosched() {
		js.mu.Lock()
		waiting = len(js.waiting)
		js.mu.Unlock()
	}
	js.turn.Unlock()
	joining.Wait()
	if updates != 1 || list.NextNode != nodes-1 {
		t.Errorf("%d changes entered %d nodes", updates, list.NextNode)
	}
}

func TestASurveyKeepsItsTurnWhileItsReportsWait(t *testing.T) {
	r := newRig(t)
	turns, next := surveyTurns{}, &node{}
	for _, n := range r.nodes {
		n.invited, n.surveyed, n.counts.Replicas = false, false, surveyReplicas
		turns.admit(r.now, n)
	}
	for began := r.now; !turns.admit(r.now, next); r.now = r.now.Add(report.Interval) {
		for id := range r.nodes {
			r.Hear(id, 1)
		}
		r.Plan()
		if r.Silent(2) || r.now.Sub(began) > 2*surveyTime {
			t.Fatalf("after %v, a node whose report waits is silent: %v", r.now.Sub(began), r.Silent(2))
		}
	}
	if waited := r.now.Sub(r.nodes[2].reportedAt); waited < surveyTime {
		t.Errorf("the next survey began after %v", waited)
	}
}
