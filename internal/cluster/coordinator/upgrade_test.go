package coordinator

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

func TestANodeThatJoinsDuringAFinishStopsIt(t *testing.T) {
	r := newRig(t)
	marked := []ranges.NodeID{1, 2, 3}
	r.join(4, "addr4")
	err := r.Raise(t.Context(), RaiseRequest{Version: version.Binary, Marked: marked})
	if api.CodeOf(err) != api.Refused || r.currentMemberList().ClusterVersion != 0 {
		t.Errorf("the version is %v, after %v", r.currentMemberList().ClusterVersion, err)
	}
}

func TestAFinishedUpgradeLastsAndKeepsOldNodesOut(t *testing.T) {
	r := newRig(t)
	r.must(r.Raise(t.Context(), RaiseRequest{Version: version.Binary, Marked: []ranges.NodeID{1, 2, 3}}))
	r.succeed()
	r.must(r.Raise(t.Context(), RaiseRequest{Version: version.Binary - 1}))
	if got := r.currentMemberList().ClusterVersion; got != version.Binary {
		t.Errorf("the version is %v", got)
	}
	r.listeners["addr4"] = Hello{Token: 4, Run: 1}
	join := JoinRequest{Token: 4, Contact: membership.Contact{Addr: "addr4", Version: version.Binary - 1}}
	if _, err := r.Register(t.Context(), join); api.CodeOf(err) != api.Refused {
		t.Errorf("an old node joined: %v", err)
	}
	join.Contact.Version = version.Binary
	_, err := r.Register(t.Context(), join)
	r.must(err)
}
