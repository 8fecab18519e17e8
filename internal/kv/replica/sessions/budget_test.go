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
		bytes    int64
		over     bool
		follower wire.Heartbeat
		want     findings
	}{
		"within the budget":      {limit / 4, false, viewtest.Well, findings{}},
		"over it":                {limit / 2, true, viewtest.Well, findings{short: true}},
		"near the limit":         {limit, true, viewtest.Well, findings{short: true, holdsLong: true}},
		"beyond the limit":       {limit + 1, true, viewtest.Well, findings{true, true, true, true}},
		"a follower is over":     {0, false, over, findings{short: true}},
		"a follower is far over": {0, false, farOver, findings{true, false, true, true}},
	} {
		followers, b := viewtest.New(t, viewtest.Voters(), c.follower).Followers, Budget{MaxBytes: limit, Over: c.over}
		var own int64
		b.Count(&own, 2*limit)
		b.Count(&own, c.bytes)
		link, long := &wire.Request{Unanswered: 1}, &wire.Request{Options: wire.Options{Room: wire.MaxValueBytes}}
		got := findings{b.Retention(followers) == ShortRetention, b.Gap() != 0, b.Swells(followers, own, link), b.Swells(followers, own, long)}
		if got != c.want || b.Swells(followers, own, &wire.Request{}) {
			t.Errorf("%s: %+v, or a plain write waits", name, got)
		}
	}
}
