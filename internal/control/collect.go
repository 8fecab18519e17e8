package control

import (
	"context"
	"fmt"
	"sync"
	"time"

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
