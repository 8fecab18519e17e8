package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/store"
)

// electionTime is how long a split waits for its new ranges to elect leaders.
const electionTime = 3 * time.Second

// A rangeSplit asks a range's leader to split it at ascending keys.
type rangeSplit struct {
	Range ranges.RangeID
	Keys  []api.Key
}

func newRangeSplit(id ranges.RangeID, keys []string) rangeSplit {
	s := rangeSplit{Range: id, Keys: make([]api.Key, len(keys))}
	for i, key := range keys {
		s.Keys[i] = api.Key(key)
	}
	return s
}

type splitOutcome struct {
	routes      report.Routes // Of every range that was named or created.
	created     int
	lastFailure string // Why one of the splits failed.
}

func (o *splitOutcome) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendInt(o.routes.Append(b), o.created), o.lastFailure)
}

func (o *splitOutcome) Read(r *codec.Reader) {
	o.routes.Read(r)
	o.created, o.lastFailure = int(r.Int()), string(r.Bytes())
}

// splitLocal splits ranges that are led here. It returns when the parts have leaders,
// which also keeps a bulk split from outrunning its elections.
func (a *Agent) splitLocal(ctx context.Context, splits []rangeSplit) (result splitOutcome, err error) {
	type outcome struct {
		id    ranges.RangeID
		parts []*ranges.Descriptor
		err   error
	}
	outcomes := make(chan outcome, len(splits))
	err = a.eachOnLoop(ctx, len(splits), func(s *store.Store, i int) {
		id := splits[i].Range
		done := func(parts []*ranges.Descriptor, err error) { outcomes <- outcome{id, parts, err} }
		if r, held := s.Report(id); !held {
			done(nil, replica.ErrNotLeader)
		} else if keys := splits[i].inside(r.Desc.Span); len(keys) == 0 {
			done(nil, nil)
		} else {
			s.Split(id, keys, done)
		}
	})
	if err != nil {
		return result, err
	}
	var parts, failed []ranges.RangeID
	for range splits {
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case o := <-outcomes:
			if o.err != nil {
				result.lastFailure = fmt.Sprintf("%v: %v", o.id, o.err)
			}
			if len(o.parts) == 0 {
				failed = append(failed, o.id)
			}
			for _, part := range o.parts {
				parts = append(parts, part.ID)
			}
			result.created += max(len(o.parts)-1, 0)
		}
	}
	led, err := a.routesOf(ctx, parts, electionTime)
	if err != nil {
		return result, err
	}
	rest, err := a.routesOf(ctx, failed, 0)
	result.routes = append(led, rest...)
	return result, err
}

// inside returns the keys that still split span: the caller's view may be old.
func (s rangeSplit) inside(span ranges.Span) []string {
	var keys []string
	for _, key := range s.Keys {
		if k := string(key); k != span.Start && span.Contains([]byte(k)) {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), replica.MaxSplitKeys)]
}

// routesOf returns the routes of local replicas, once they know their leaders or
// the timeout has run out.
func (a *Agent) routesOf(ctx context.Context, ids []ranges.RangeID, timeout time.Duration) (routes []ranges.Route, err error) {
	for began := time.Now(); len(ids) > 0; {
		reports, err := a.reporter.Reports(ctx, ids)
		if err != nil {
			return nil, err
		}
		ids = nil
		for _, r := range reports {
			if r.Desc != nil && r.Leader == 0 && time.Since(began) < timeout {
				ids = append(ids, r.Desc.ID)
			} else if r.Desc != nil {
				routes = append(routes, r.Route)
			}
		}
		if len(ids) > 0 && !clock.Sleep(ctx, pollInterval/5) {
			return nil, ctx.Err()
		}
	}
	return routes, nil
}
