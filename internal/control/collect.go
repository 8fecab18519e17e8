package control

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/control/report"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/store"
)

const (
	// collectGap is the least time between two visits to the store for news.
	collectGap = 25 * time.Millisecond

	// maxEvents bounds the events that wait for a planner. The rest are dropped.
	maxEvents = 4096
)

// news is what waits for the collector.
type news struct {
	wake signal

	mu      sync.Mutex
	deposed map[ranges.RangeID]struct{}
	events  []api.Event
	moves   report.Tally
	survey  report.Tenure // Not zero: this planner wants every replica reported.
}

func (n *news) init() { n.wake, n.deposed = newSignal(), map[ranges.RangeID]struct{}{} }

func (n *news) requestSurvey(by report.Tenure) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.survey = by
	n.wake.raise()
}

// Notify tells c of an event in the store, so that it need not poll. It is
// called on the loop, and does not block.
func (c *Control) Notify(e replica.Event) {
	n := &c.news
	n.mu.Lock()
	defer n.mu.Unlock()
	entry := api.Event{From: e.From, To: e.To, Reason: e.Reason}
	switch {
	case e.Kind == replica.SteppedDown:
		n.deposed[e.Desc.ID] = struct{}{}
	case e.Kind == replica.Elected, e.Kind == replica.Removed:
	case !e.Leader && e.Desc.ID != ranges.SystemRange:
		return
	case !e.Leader:
	case e.Kind == replica.MoveDone:
		n.moves.Done++
		entry.Kind = api.EventMoveDone
	case e.Kind == replica.MoveAbandoned:
		n.moves.Abandoned++
		entry.Kind = api.EventMoveAbandoned
	case e.Kind == replica.DidSplit:
		entry.Kind = api.EventSplit
	}
	if entry.Kind != "" && len(n.events) < maxEvents {
		entry.Range = e.Desc.ID
		if entry.Reason == "" && entry.Kind == api.EventMoveDone && e.Move.Priority == ranges.Manual {
			entry.Reason = "an operator asked for it"
		} else if entry.Reason == "" && entry.Kind == api.EventSplit {
			entry.Reason = fmt.Sprintf("split at %.64q", e.Desc.Span.End)
		}
		n.events = append(n.events, entry)
	}
	n.wake.raise()
}

// collectLoop carries news from the store to the atlas and the outbox. It never
// waits for the network, so that with no planner this node can still tell
// clients and peers about the ranges that it leads.
func (c *Control) collectLoop(ctx context.Context) {
	ticker := time.NewTicker(report.Interval)
	defer ticker.Stop()
	var cpu cpuMeter
	if c.survey(ctx, 0) != nil {
		return
	}
	for periodic := true; ; {
		var vitals *report.Vitals
		if periodic {
			vitals = c.vitals(&cpu)
		}
		if c.collect(ctx, vitals) != nil || !sleep(ctx, collectGap) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			periodic = true
		case <-c.news.wake:
			periodic = false
		}
	}
}

// collect gathers what changed and, along with vitals, the ranges' sizes and rates.
func (c *Control) collect(ctx context.Context, vitals *report.Vitals) error {
	var (
		batch    = parcel{vitals: vitals}
		measure  []ranges.RangeID
		system   ranges.Report
		leads    bool
		surveyBy report.Tenure
	)
	err := c.onLoop(ctx, func(s *store.Store) {
		stats := s.Stats()
		batch.routes = s.TakeRerouted()
		system, _ = s.Report(ranges.SystemRange)
		_, leads = s.Leads(ranges.SystemRange)
		if vitals != nil {
			measure = s.TakeMetered()
			if stats.Stalled { // A sync that never ends is never measured.
				vitals.Sync = max(vitals.Sync, report.Interval)
			}
		}
		n := &c.news
		n.mu.Lock()
		defer n.mu.Unlock()
		batch.counts = &report.Counts{Replicas: stats.Replicas, Garbage: stats.Garbage, Moves: n.moves}
		batch.events, surveyBy, n.events, n.survey = n.events, n.survey, nil, 0
		for id := range n.deposed {
			measure = append(measure, id)
		}
		if len(n.deposed) > 0 {
			n.deposed = map[ranges.RangeID]struct{}{} // Clearing would keep its size.
		}
	})
	if err != nil {
		return err
	}
	if system.Desc != nil {
		c.atlas.Merge(system.Route)
	}
	if c.seat.observe(system, c.self(), leads) {
		c.news.wake.raise() // Elected, but not yet able to serve.
	}
	for _, route := range batch.routes {
		c.atlas.Merge(route)
		measure = append(measure, route.Desc.ID)
	}
	reports, err := c.reports(ctx, measure)
	if err != nil {
		return err
	}
	for i, r := range reports {
		batch.loads = append(batch.loads, c.loadOf(measure[i], r))
	}
	c.outbox.add(batch)
	if surveyBy != 0 {
		return c.survey(ctx, surveyBy)
	}
	return nil
}

// reports returns the store's report on each range: the zero one if it has none.
func (c *Control) reports(ctx context.Context, ids []ranges.RangeID) ([]ranges.Report, error) {
	reports := make([]ranges.Report, len(ids))
	if err := c.eachOnLoop(ctx, len(ids), func(s *store.Store, i int) { reports[i], _ = s.Report(ids[i]) }); err != nil {
		return nil, err
	}
	return reports, nil
}

func (c *Control) loadOf(id ranges.RangeID, r ranges.Report) report.Load {
	if r.Leader != c.self() {
		return report.Load{Range: id}
	}
	return report.Load{Range: id, Leads: true, Bytes: r.Bytes, WritesPerS: r.WritesPerS, ReadsPerS: r.ReadsPerS, Stuck: r.Stuck}
}

// survey goes through every local replica. The atlas learns from each, each
// learns from the atlas whether it was removed, and the planner that asked, if
// any, is told of all: a range that has no leader has no one else to speak for it.
func (c *Control) survey(ctx context.Context, by report.Tenure) error {
	var ids []ranges.RangeID
	if err := c.onLoop(ctx, func(s *store.Store) { ids = s.Ranges() }); err != nil {
		return err
	}
	reports, err := c.reports(ctx, ids)
	if err != nil {
		return err
	}
	batch := parcel{surveyed: by}
	var newer []*ranges.Descriptor
	for _, r := range reports {
		if r.Desc == nil {
			continue
		}
		if merged, _ := c.atlas.Merge(r.Route); merged.Desc.Generation > r.Desc.Generation {
			newer = append(newer, merged.Desc)
		}
		if r.Leader != c.self() {
			r.Route = ranges.Route{Desc: r.Desc} // Its leader may be long gone.
		}
		batch.routes = append(batch.routes, r.Route)
		batch.loads = append(batch.loads, c.loadOf(r.Desc.ID, r))
	}
	if by != 0 {
		c.outbox.add(batch)
	}
	return c.teach(ctx, newer)
}

// learn merges routes that came from other nodes, and reports whether any was news.
func (c *Control) learn(ctx context.Context, routes func(yield func(ranges.Route) bool)) (news bool) {
	var descs []*ranges.Descriptor
	for route := range routes {
		_, learned := c.atlas.Merge(route)
		news = news || learned
		// Even if it is no news to the atlas: the planner's own has seen it all.
		if mayProveRemoval(route.Desc) {
			descs = append(descs, route.Desc)
		}
	}
	_ = c.teach(ctx, descs) // If it is cut short, the planner asks for a survey.
	return news
}

// mayProveRemoval reports whether any replica has ever left d or its ancestors.
func mayProveRemoval(d *ranges.Descriptor) bool {
	return int(d.NextReplica)-1 > len(d.Replicas)
}

// teach shows descriptors to the store. A removed replica that slept through its
// removal hears from no leader, and would otherwise keep its data for ever.
func (c *Control) teach(ctx context.Context, descs []*ranges.Descriptor) error {
	return c.eachOnLoop(ctx, len(descs), func(s *store.Store, i int) { s.Learn(descs[i]) })
}

func (c *Control) vitals(cpu *cpuMeter) *report.Vitals {
	syncs := c.Meters.Sync.Take()
	return &report.Vitals{
		Disk: c.host.Disk(), CPU: cpu.cores(), Cores: runtime.NumCPU(), Sync: syncs.Quantile(0.5),
		Write: c.Meters.Write.Take(), Read: c.Meters.Read.Take(),
	}
}

type cpuMeter struct {
	at   time.Time
	used time.Duration
}

// cores returns how many cores this process has kept busy since the last call.
func (m *cpuMeter) cores() float64 {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	last := *m
	*m = cpuMeter{at: time.Now(), used: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	return float64(m.used-last.used) / float64(m.at.Sub(last.at))
}
