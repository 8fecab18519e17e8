package sessions

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
)

func TestWhatABudgetAllows(t *testing.T) {
	const limit = 1 << 20
	over := wire.Heartbeat{Healthy: true, OverSessionBudget: true}
	farOver := wire.Heartbeat{Healthy: true, OverSessionBudget: true, SessionGap: wire.GapOf(time.Millisecond)}
	type findings struct{ short, paces, holdsLinks, holdsLong bool }
	for name, c := range map[string]struct {
		share    Share
		over     bool
		follower wire.Heartbeat
		want     findings
	}{
		"within the budget":           {Share{limit / 4, limit / 4}, false, viewtest.Well, findings{}},
		"over it":                     {Share{limit / 2, limit / 2}, true, viewtest.Well, findings{short: true}},
		"near the limit":              {Share{limit, limit/2 + 1}, true, viewtest.Well, findings{short: true, holdsLong: true}},
		"near it, with no long value": {Share{limit, 0}, true, viewtest.Well, findings{short: true}},
		"beyond the limit":            {Share{limit + 1, 0}, true, viewtest.Well, findings{true, true, true, true}},
		"a follower is over":          {Share{}, false, over, findings{short: true}},
		"a follower is far over":      {Share{}, false, farOver, findings{true, false, true, true}},
	} {
		followers, b := viewtest.New(t, viewtest.Voters(), c.follower).Followers, Budget{MaxBytes: limit, Over: c.over}
		var own Share
		b.Count(&own, Share{2 * limit, limit})
		b.Count(&own, c.share)
		link, long := &wire.Request{Unanswered: 1}, &wire.Request{Options: wire.Options{Room: wire.MaxValueBytes}}
		got := findings{b.Retention(followers) == ShortRetention, b.Gap() != 0, b.Swells(followers, own.Bytes, link), b.Swells(followers, own.Bytes, long)}
		if got != c.want || b.Swells(followers, own.Bytes, &wire.Request{}) {
			t.Errorf("%s: %+v, or a plain write waits", name, got)
		}
	}
}
