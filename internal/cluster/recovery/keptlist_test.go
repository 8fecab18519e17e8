package recovery

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A listlessHost has its member list only in a kept copy of the system range, which is from before the third recovery.
type listlessHost struct {
	retiredHost
	list *membership.List
}

func (h listlessHost) Cluster() wire.ClusterID          { return h.list.Cluster }
func (h listlessHost) Members() *membership.List        { return nil }
func (h listlessHost) MemberListKey() string            { return "list" }
func (h listlessHost) OpenData(string) (Archive, error) { return h, nil }

func (h listlessHost) Kept(wire.ClusterID) (Kept, error) {
	return Kept{Data: []string{"data"}, Bar: ranges.Bar{Recovery: 3, Survivors: []ranges.NodeID{1, 2}, Below: 50}, Seen: []ranges.NodeID{2, 50}}, nil
}

func (h listlessHost) Load() (map[engine.Home][]engine.Record, error) {
	state := statemachine.New(1, &ranges.Descriptor{ID: ranges.SystemRange, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}, NextReplica: 2})
	return map[engine.Home][]engine.Record{state.Home: state.Records()}, nil
}

func (h listlessHost) Get(engine.Space, []byte, []byte) ([]byte, bool, error) {
	return h.list.Encode(), true, nil
}

func TestAKeptListNamesTheOtherNodesAndTheLastRecovery(t *testing.T) {
	list := membership.Alone(7, membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}).Next()
	list.Register(2, membership.Contact{Addr: "b"})
	r, err := NewSurvivor(nil, listlessHost{list: list}).describeNode(t.Context(), true)
	if err != nil || !r.HasKept || !slices.Contains(r.Addresses, "b") || r.Members.Bar.Recovery != 3 || r.Members.NextNode != 50 {
		t.Errorf("the answer is %+v, with the list %+v: %v", r, r.Members, err)
	}
}

func TestAKeptListComesWithTheStoresThatWereSeen(t *testing.T) {
	list := membership.Alone(7, membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}).Next()
	s := NewSurvivor(nil, listlessHost{list: list})
	for range 2 {
		if r, err := s.describeNode(t.Context(), true); err != nil || !slices.Contains(r.Named, 50) {
			t.Errorf("the answer names %v: %v", r.Named, err)
		}
	}
}

func TestAKeptListComesWithTheSurvivorsOfALaterRecovery(t *testing.T) {
	list := membership.Alone(7, membership.Member{ID: 2, Token: 1, Contact: membership.Contact{Addr: "a"}}).Next()
	if r, err := NewSurvivor(nil, listlessHost{list: list}).describeNode(t.Context(), true); err != nil || !slices.Contains(r.Named, 1) {
		t.Errorf("the answer names %v: %v", r.Named, err)
	}
}
