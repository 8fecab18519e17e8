package control

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/reporter"
)

func TestGossipComparesALargeMapWithFewPartners(t *testing.T) {
	const partners = 100
	for routes, want := range map[int]int{1000: partners, 1_000_000: 3} {
		f, asked, compared := gossipFeeds{cursors: map[ranges.NodeID]rangemap.Cursor{}, routes: routes}, 0, 0
		for id := range ranges.NodeID(partners) {
			f.lostFor = reporter.GossipAfter + time.Duration(id)*time.Second
			_ = f.read(id, func(from rangemap.Cursor) (rangemap.Cursor, error) {
				asked++
				if from != rangemap.SystemOnly() {
					compared++
				}
				return rangemap.New(1).Changes(from, 1).Next, nil
			})
		}
		if asked != partners || compared != want {
			t.Errorf("with %d routes, %d partners were asked for the planner, and %d for their maps", routes, asked, compared)
		}
	}
}
