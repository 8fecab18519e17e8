package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

func TestAnIdleClientIsToldOfAMemberThatStaysAlthoughItHoldsNothing(t *testing.T) {
	const stays = 100
	a, list := thirdNode(t), &membership.List{Cluster: 7, Version: 9, NextNode: stays + 1}
	for id := ranges.NodeID(1); id <= stays; id++ {
		contact := membership.Contact{Addr: fmt.Sprint(id, ":1")}
		list.Insert(membership.Member{ID: id, Token: membership.Token(id), Contact: contact, Draining: id < stays/2, Dead: id >= stays/2 && id != stays})
	}
	a.members.offer(list)
	a.rangeMap.Merge(ranges.Route{Desc: ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)})
	var named []string
	for _, n := range a.Locate(t.Context(), wire.Locate{Limit: 16}).Nodes {
		named = append(named, n.Addr)
	}
	if want := []string{"n1:1", "n2:1", "n3:1", "n100:1"}; !slices.Equal(named, want) {
		t.Errorf("it is told of %q, want %q", named, want)
	}
}
