package coordinator

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// A stopwatch adds up the times of some calls.
type stopwatch struct{ total, longest time.Duration }

func (w *stopwatch) time(f func()) {
	began := time.Now()
	f()
	w.total, w.longest = w.total+time.Since(began), max(w.longest, time.Since(began))
}

func liveMB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

// A herd is nodes that take one step of each operation in each of the coordinator's passes, and report it.
type herd struct {
	*rig
	outboxes []report.Report
	working  []placement.Operation

	planning, absorbing stopwatch
}

// step returns false once o has ended.
func (h *herd) step(o placement.Operation) bool {
	r, _ := h.planner.Report(o.Range)
	switch step := r.Desc.NextStep(); {
	case o.Kind == placement.TransferLeader:
		r.Leader, r.Term = o.To, r.Term+1
	case !r.Desc.Move.Active():
		r.Desc, _ = r.Desc.BeginMove(o.From, o.To, o.Priority)
	case step == ranges.LeaveJoint && r.Leader == o.From:
		r.Desc, r.Leader, r.Term = r.Desc.After(step), o.To, r.Term+1
	default:
		r.Desc = r.Desc.After(step)
	}
	out := &h.outboxes[r.Leader-1]
	out.Routes = append(out.Routes, r.Route)
	out.Loads = append(out.Loads, report.Load{Range: o.Range, Leads: true, Bytes: r.Bytes, WritesPerS: r.WritesPerS, ReadsPerS: r.ReadsPerS})
	if o.Kind == placement.Move && !r.Desc.Move.Active() {
		out.Events = append(out.Events, api.Event{Kind: api.EventMoveDone, Range: o.Range})
		out.Counts.Moves.Done++
	}
	return r.Desc.Move.Active()
}

// turn takes PlanInterval, or as long as the coordinator's work does.
func (h *herd) turn() {
	before := h.planning.total + h.absorbing.total
	h.working = slices.DeleteFunc(h.working, func(o placement.Operation) bool { return !h.step(o) })
	for i := range h.outboxes {
		out := &h.outboxes[i]
		out.Node, out.Run, out.MemberList, out.RangeMap, out.Surveyed = ranges.NodeID(i+1), 1, 1<<60, rangemap.SystemOnly(), h.tenure
		out.Counts.Replicas = h.planner.Totals(out.Node).Replicas
		h.absorbing.time(func() { h.Report(*out) })
		out.Routes, out.Loads, out.Events = nil, nil, nil
	}
	h.planning.time(func() {
		for _, ops := range h.Plan() {
			h.working = append(h.working, ops...)
		}
	})
	h.now = h.now.Add(min(max(PlanInterval, h.planning.total+h.absorbing.total-before), report.Interval))
}

// BenchmarkGrowthToAThousandNodes measures what 600 → 1,000 nodes with a million ranges cost the coordinator, and one node that
// follows its map. It leaves out the calls between them.
func BenchmarkGrowthToAThousandNodes(b *testing.B) {
	const old, nodes, count = 600, 1000, 1_000_000
	for b.Loop() {
		empty := liveMB()
		_, follower := surveys(old, count)
		b.ReportMetric(liveMB()-empty, "MB/map")
		encoded, all := surveys(old, count)
		list := membership.Alone(7, membership.Member{ID: 1, Token: 1})
		for id := 2; id <= nodes; id++ {
			list.Register(membership.Token(id), membership.Contact{Addr: fmt.Sprint(id)})
		}
		h, unplanned := &herd{rig: &rig{now: clock.Time(time.Hour), stored: map[string][]byte{}}, outboxes: make([]report.Report, nodes)}, liveMB()
		var err error
		h.Coordinator, err = Start(b.Context(), Config{Self: 1, Env: env{h.rig}, RangeMap: all, History: new(History), Log: slog.New(slog.DiscardHandler), MemberList: list})
		if err != nil {
			b.Fatal(err)
		}
		for i := range encoded {
			h.outboxes[i].Read(codec.NewReader(encoded[i]))
		}
		for !h.warm {
			h.turn()
		}
		b.ReportMetric(liveMB()-unplanned, "MB/planner")
		runtime.KeepAlive(encoded)
		h.planning, h.absorbing = stopwatch{}, stopwatch{}

		var feeding, following, status stopwatch
		cursor, began, fed := all.Changes(rangemap.Cursor{}, 1<<30).Next, h.now, 0
		for turn, even := 0, false; !even; turn++ {
			h.turn()
			for d, more := (rangemap.Delta{}), turn%3 == 0; more; cursor, more = d.Next, d.More() {
				feeding.time(func() { d = all.Changes(cursor, FeedBytes) })
				following.time(func() {
					for route := range d.Routes {
						follower.Merge(route)
					}
				})
				fed += len(d.Append(nil))
			}
			if turn%10 == 0 {
				status.time(func() {
					s, _ := h.Status(b.Context())
					even = s.Even
				})
			}
			if h.now.Sub(began) > 20*time.Minute {
				b.Fatalf("not even: %+v", h.planner.Summary())
			}
		}
		for unit, figure := range map[string]float64{
			"moves": float64(h.ledger.Total.Done), "s/even": h.now.Sub(began).Seconds(), "s/planning": h.planning.total.Seconds(),
			"s/longest-plan": h.planning.longest.Seconds(), "s/reports": h.absorbing.total.Seconds(), "s/longest-status": status.longest.Seconds(),
			"s/feeding": feeding.total.Seconds(), "s/following": following.total.Seconds(), "MB/fed": float64(fed) / 1e6,
		} {
			b.ReportMetric(figure, unit)
		}
	}
}
