package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

func TestARemovedNodeThatHoldsAReplicaAgainIsDraining(t *testing.T) {
	r := withRemovedNode(t)
	r.expectState(4, api.Removed)
	r.reports[2].Routes = nil
	r.reports[4].Counts.Replicas = 1
	r.reports[4].Routes = []ranges.Route{{Desc: ranges.InitialDescriptor(ranges.FirstRange, 4), Leader: 4, Term: 1}}
	r.succeed()
	r.pass(3 * time.Second)
	r.expectState(4, api.Draining)
}

func TestANodeThatARecoveryFillsIsNotRemovedBeforeItReports(t *testing.T) {
	r := withRemovedNode(t)
	r.must(r.RecordRecovery(t.Context(), RecoveryEnd{
		Bar: ranges.Bar{Recovery: 1, Survivors: []ranges.NodeID{1, 2, 3, 4}, Below: 5}, Record: api.RecoveryRecord{Number: 1}, Filled: []ranges.NodeID{4},
	}))
	r.Persist(t.Context())
	r.expectState(4, api.Draining)
	r.pass(3 * time.Second) // It says that it is empty again.
	r.expectState(4, api.Removed)
}

func TestTheMemberListNeverOutgrowsAValue(t *testing.T) {
	r := newRig(t)
	if err := r.Set(t.Context(), "keep-whole", strings.Repeat("1,", wire.MaxValueBytes/2)+"2"); err == nil {
		t.Error("a setting of a megabyte was taken")
	}
	for token := range membership.Token(20) {
		contact := membership.Contact{Addr: strings.Repeat("a", 100_000+int(token))}
		r.listeners[contact.Addr] = Hello{Token: 10 + token, Run: 1}
		_, _ = r.Register(t.Context(), JoinRequest{Token: 10 + token, Contact: contact})
	}
	if size := len(r.stored[MemberListKey]); size > wire.MaxValueBytes {
		t.Errorf("the list has %d bytes", size)
	}
}
