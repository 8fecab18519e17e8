package control

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

type deafHost struct{ Host }

func (deafHost) Adopt(*membership.List) {}

// thirdNode returns the agent of n3, which knows of no other node.
func thirdNode(t *testing.T) *Agent {
	a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	a.host = deafHost{}
	if err := a.SetIdentity(Identity{Cluster: 7, Node: 3, Token: 3}); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestAStoreThatARecoveryOverlookedIsNotToldToWipeItself(t *testing.T) {
	a := thirdNode(t)
	a.members.offer(&membership.List{Cluster: 7, Version: 9, NextNode: 10, Bar: ranges.Bar{Recovery: 1, Survivors: []ranges.NodeID{1}, Below: 10}})
	if err := a.memberListLoop(t.Context()); !errors.Is(err, ErrRetired) {
		t.Error(err)
	}
}

// Version 0.1.0 sends no reminders, so that is all that shows it to be there.
func TestARecoveryAsksAnUnlistedNodeThatGossipsWithANewerList(t *testing.T) {
	a := thirdNode(t)
	_, err := a.answerGossip(t.Context(), gossipAsk{node: 4, addr: "new", memberList: 9})
	if addrs := (recoveryHost{a: a}).Addresses(); err != nil || !slices.Contains(addrs, "new") {
		t.Errorf("it would ask %q: %v", addrs, err)
	}
}
