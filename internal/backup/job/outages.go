package job

import (
	"context"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// maxOutages bounds the ranges that a job watches. For any others, it has only its tasks' failures to go by.
const maxOutages = 1024

// outages has the ranges that are down. A slow job tries a task too seldom to tell from its failures for how long.
type outages map[ranges.Span]outage

// An outage is the time through which every status has called a range unavailable.
type outage struct{ first, last time.Time }

// listDown returns the ranges that the node at addr calls unavailable, or none if it does not say.
func (j *job) listDown(ctx context.Context, addr string) []api.Range {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	down, _ := viaAdmin(ctx, j, addr, func(admin *api.Client, ctx context.Context) ([]api.Range, error) {
		return admin.Ranges(ctx, api.RangeQuery{Unavailable: true, Limit: maxOutages})
	})
	return down
}

// noteDown takes all the ranges that are known to be down now. The outage of any other has ended, or may have.
func (j *job) noteDown(down []api.Range) {
	now, before, after := time.Now(), j.knownOutages(), outages{}
	for _, r := range down {
		span := ranges.Span{Start: string(r.Start), End: string(r.End)}
		o, lasts := before[span]
		if !lasts {
			o.first = now
		}
		after[span] = outage{o.first, now}
	}
	j.outages.Store(&after)
}

func (j *job) knownOutages() outages {
	if known := j.outages.Load(); known != nil {
		return *known
	}
	return nil
}

// checkServed fails if some of the keys are in a range that has been down for giveUpTime.
func (j *job) checkServed(keys []archive.Span) error {
	for span, o := range j.knownOutages() {
		if o.last.Sub(o.first) <= giveUpTime {
			continue
		}
		for _, needed := range keys {
			if _, shared := span.Intersect(ranges.Span{Start: string(needed.Start), End: string(needed.End)}); shared {
				return fmt.Errorf("the range of %v has no leader", span)
			}
		}
	}
	return nil
}
