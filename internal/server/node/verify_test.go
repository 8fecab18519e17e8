package node

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/identity"
)

func TestAStartAsksAllItsPeersAndAFewOthers(t *testing.T) {
	seen := identity.Sightings{2: {Boot: 1}, 3: {Boot: 7}}
	for size, want := range map[int]int{3: 2, 19: 18, 1000: 2 + verifyOthers} {
		var members []membership.Member
		for id := range ranges.NodeID(size) {
			members = append(members, membership.Member{ID: id + 1, Dead: id%2 == 0})
		}
		var asked []ranges.NodeID
		for _, m := range likelyWitnesses(members, 1, func(id ranges.NodeID) identity.Sighting { return seen[id] }) {
			asked = append(asked, m.ID)
			if size == 1000 && m.Dead && m.ID != 3 {
				t.Errorf("%v is dead, and has taken the place of a member that could answer", m.ID)
			}
		}
		if len(asked) != want || slices.Contains(asked, 1) || !slices.Contains(asked, 2) || !slices.Contains(asked, 3) {
			t.Errorf("of %d members it asks %v", size, asked)
		}
	}
}
