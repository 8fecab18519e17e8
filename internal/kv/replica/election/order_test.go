package election

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestCampaignOrder(t *testing.T) {
	for _, c := range []struct {
		name     string
		id       ranges.RangeID
		abstains []bool // For each voter.
		want     []uint64
	}{
		{"a lone voter goes first", 7, []bool{true}, []uint64{0}},
		{"voters take different places", 3, []bool{false, false, false}, []uint64{0, 1, 2}},
		{"the next range begins with another voter", 4, []bool{false, false, false}, []uint64{1, 2, 0}},
		{"a voter that abstains goes last", 2, []bool{true, false, false}, []uint64{2, 0, 1}},
		{"voters that abstain rotate too", 3, []bool{true, true, false}, []uint64{2, 1, 0}},
	} {
		var got []uint64
		for self := range c.abstains {
			order := campaignOrder{rank: campaignRank(ranges.Voter, c.abstains[self])}
			for voter, abstains := range c.abstains {
				if voter == self {
					order.addSelf()
				} else {
					order.addRival(campaignRank(ranges.Voter, abstains))
				}
			}
			got = append(got, order.place(c.id))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the places are %v, not %v", c.name, got, c.want)
		}
	}
}
