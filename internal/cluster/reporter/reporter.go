// Package reporter is a node's side of its exchange with the coordinator: it gathers changes from
// the store, makes reports of them, takes in the replies, and executes the planner's operations.
//
// The latest state of each range reaches a coordinator in the end: a report that fails is put back,
// and a new coordinator is sent a survey, which is a report of every replica. What waits to be sent
// stays bounded however long there is no coordinator.
//
// The package starts no goroutine, sets no timer and makes no network call. Package control drives
// it on a real node and package sim in the simulator. Both must pass every replica.Event to Notify,
// and run two loops:
//
//   - The collector calls Survey once, and then Collect whenever it is woken or UntilVitals has
//     passed, at least CollectGap apart.
//   - The sender calls Draft, sends the report to the node that Planner names, and passes the
//     outcome to Delivered, Failed or Refused, which say when the next report is due.
package reporter

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/store"
)

const (
	// CollectGap is the least time between two visits to the store for news.
	CollectGap = 25 * time.Millisecond

	// ReportGap is the least time between reports, unless there is a backlog.
	// It also paces a whole copy of the range map.
	ReportGap = 40 * time.Millisecond

	// ReportTimeout is how long the sender waits for a reply.
	ReportTimeout = 1500 * time.Millisecond

	// RetryGap is the least time between two tries at a planner that does not answer.
	RetryGap = 100 * time.Millisecond

	// GossipAfter is how long a node goes without a planner before it asks its peers
	// for news. It leaves time for an ordinary election.
	GossipAfter = 2 * time.Second
)

// Config is what a Reporter needs of its node.
type Config struct {
	Self     func() ranges.NodeID
	Run      report.Run
	RangeMap *rangemap.Map
	Now      func() clock.Time

	// Vitals returns how the node has fared since the last call.
	Vitals func() *report.Vitals

	// OnLoop runs f(s, 0) to f(s, n-1) on the store's loop, and waits for them.
	// After an error f may still run.
	OnLoop func(ctx context.Context, n int, f func(s *store.Store, i int)) error

	// These must not block, nor call the Reporter.
	WakeCollector, WakeSender, SystemTermChanged func()
}

// A Reporter serves one run of a node's process. It is safe for concurrent use by one
// collector, one sender and any number of other callers.
type Reporter struct {
	Config
	news   news   // From the loop, for the collector.
	outbox outbox // From the collector, for the planner.

	systemTerm atomic.Uint64
	lost       atomic.Int64 // The clock.Time of the first of a series of failed reports; zero if none.

	// Only the collector uses these.
	vitalsDue   clock.Time
	systemSince clock.Time // When systemTerm last changed.

	// Only the sender uses these.
	cursor rangemap.Cursor
	tenure report.Tenure
}

// New returns a Reporter with nothing to report.
func New(cfg Config) *Reporter {
	rp := &Reporter{Config: cfg}
	rp.news.urgent = map[ranges.RangeID]struct{}{}
	rp.outbox.init(cfg.WakeSender)
	return rp
}

// Planner returns the node that was last heard to lead the system range, or zero.
func (rp *Reporter) Planner() ranges.NodeID {
	system, _ := rp.RangeMap.System()
	return system.Leader
}

// A Draft is a report that has left the outbox and is not yet acknowledged.
type Draft struct {
	report.Report
	Began   clock.Time
	through uint64
}

// Draft returns the next report, for a node whose member list has the given version.
func (rp *Reporter) Draft(memberList uint64) Draft {
	d := Draft{Began: rp.Now()}
	d.Report, d.through = rp.outbox.take()
	d.Node, d.Run, d.MemberList, d.RangeMap = rp.Self(), rp.Run, memberList, rp.cursor
	return d
}

// Relayed has d ask for no changes of the member list or the range map, because the node reads
// those from its relay.
func (d *Draft) Relayed() { d.MemberList, d.RangeMap = math.MaxUint64, rangemap.SystemOnly() }

// Delivered takes in the reply to d, except for its member list. The sender then waits for
// pause and, if idle, until it is woken. Only the collector starts a report, and it
// needs the store's loop: so a node whose loop is stuck falls silent, as it should.
func (rp *Reporter) Delivered(ctx context.Context, d Draft, reply *report.Reply) (pause time.Duration, idle bool) {
	rp.outbox.done(&d.Report, d.through)
	rp.outbox.noteTime(rp.Now().Sub(d.Began), true)
	rp.lost.Store(0)
	if d.RangeMap != rangemap.SystemOnly() {
		rp.cursor = reply.RangeMap.Next
	}
	if reply.Survey || (reply.Tenure != rp.tenure && !(mutant.On("new-planner-not-told") && rp.tenure != 0)) {
		rp.tenure = reply.Tenure
		rp.requestSurvey(rp.tenure)
	}
	rp.Learn(ctx, reply.RangeMap.Routes)
	if d.Backlog {
		return 0, false
	}
	return ReportGap, !reply.RangeMap.More()
}

// Failed puts d back in the outbox. The sender then asks its peers who the planner is,
// and unless that names another, waits for pause, which grows with the outage.
func (rp *Reporter) Failed(d Draft) (pause time.Duration) {
	if !mutant.On("failed-report-dropped") {
		rp.outbox.putBack(&d.Report)
	}
	rp.lost.CompareAndSwap(0, int64(d.Began))
	rp.WakeCollector() // A replica of the system range here knows best.
	rp.outbox.noteTime(rp.Now().Sub(d.Began), false)
	return min(RetryGap+rp.LostFor()/10, report.Interval/2)
}

// Refused gives up d, which the planner could not read. Put back, it would spoil every later
// report, and the node would pass for dead. Once the planner has taken a report without it, a
// new survey makes up for what is lost. The sender first waits for pause.
func (rp *Reporter) Refused(d Draft) (pause time.Duration) {
	rp.outbox.forgetSurvey()
	rp.tenure = 0
	rp.lost.CompareAndSwap(0, int64(d.Began))
	return report.Interval / 2
}

// LostFor returns how long reports have been failing, or zero if the last one was delivered.
func (rp *Reporter) LostFor() time.Duration {
	if since := rp.lost.Load(); since != 0 {
		return rp.Now().Sub(clock.Time(since))
	}
	return 0
}

// Publish adds routes to a coming report, and returns a ticket for HasDelivered.
func (rp *Reporter) Publish(routes []ranges.Route) (ticket uint64) {
	return rp.outbox.add(update{routes: routes})
}

// HasDelivered reports whether a planner has acknowledged what was published under ticket.
func (rp *Reporter) HasDelivered(ticket uint64) bool { return rp.outbox.hasDelivered(ticket) }
