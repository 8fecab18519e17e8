package replica

import "github.com/drover-kv/drover/internal/base/ranges"

// campaignRank orders the kinds of voter. A lower rank campaigns sooner.
func campaignRank(role ranges.Role, abstains bool) (rank int) {
	if abstains {
		rank = 2
	}
	if role != ranges.Voter {
		rank++
	}
	return rank
}

// A campaignOrder works out one voter's place among those that may campaign. The caller
// adds that voter and its rivals in the order of the range's descriptor.
//
// Voters that agree on who may campaign, and on their ranks, get different places.
// Among those of one rank, the order rotates with the range's ID.
type campaignOrder struct {
	rank int // This voter's campaignRank.

	ahead uint64 // The voters of a lower rank.
	group uint64 // The voters of this voter's rank, itself included.
	index uint64 // This voter's position among those, before the rotation.
}

func (o *campaignOrder) addSelf() {
	o.index = o.group
	o.group++
}

func (o *campaignOrder) addRival(rank int) {
	switch {
	case rank == o.rank:
		o.group++
	case rank < o.rank:
		o.ahead++
	}
}

// place returns how many voters campaign before this one.
func (o *campaignOrder) place(id ranges.RangeID) uint64 {
	return o.ahead + (o.index+uint64(id))%o.group
}
