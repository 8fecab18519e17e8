package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// register has the store with a token ask to be listed at addr<at>, in a zone.
func (r *rig) register(token membership.Token, at int, zone string) error {
	addr := fmt.Sprint("addr", at)
	r.listeners[addr] = Hello{Token: token, Run: 1}
	_, err := r.Register(r.t.Context(), JoinRequest{Token: token, Contact: membership.Contact{Addr: addr, Zone: zone}})
	return err
}

// listZones writes zones into the member list unchecked, as 0.2.0 did.
func (r *rig) listZones(zones ...string) {
	r.must(r.updateMemberList(r.t.Context(), func(list *membership.List) error {
		for i, zone := range zones {
			list.Members[i].Zone = zone
		}
		return nil
	}))
}

func (r *rig) warns(of string) bool {
	return slices.ContainsFunc(r.status().Warnings, func(w string) bool { return strings.Contains(w, of) })
}

func TestZonesCanBeIntroducedOneNodeAtATime(t *testing.T) {
	r := newRig(t)
	for i, zone := range []string{"a", "b", "c"} {
		r.must(r.register(3, 3, "")) // It restarts before its turn.
		r.must(r.register(membership.Token(i+1), i+1, zone))
		r.pass(time.Second)
		if s := r.status(); !s.Settled() || r.warns("give --zone to") != (zone != "c") {
			t.Errorf("after zone %s, the status is %+v", zone, s)
		}
	}
}

func TestANewNodeWithAnOddZoneIsRefused(t *testing.T) {
	r := newRig(t)
	r.listZones("a", "b", "c")
	for zone, want := range map[string]string{"": "no --zone", " ": "no --zone", "A": "only in case", "a\x00": "control character", "\ufeffa": "control character"} {
		if err := r.register(4, 4, zone); api.CodeOf(err) != api.Invalid || !strings.Contains(err.Error(), want) || len(r.memberList.Members) != 3 {
			t.Errorf("zone %q: %v, and the members are %+v", zone, err, r.memberList.Members)
		}
	}
	r.must(r.register(4, 4, "a"))
	r.must(r.register(5, 5, "d"))
}

func TestANodeThatLosesItsZoneKeepsTheListedOne(t *testing.T) {
	r := newRig(t)
	r.listZones("a", "b", "c")
	err := r.register(3, 9, "")
	if m := r.memberList.Members[2]; err == nil || !strings.Contains(err.Error(), `stays in zone "c"`) || m.Zone != "c" || m.Addr != "addr9" {
		t.Errorf("it is listed as %+v, and was told %v", m, err)
	}
}

func TestOddZonesThatAreListedAlreadyGoOnWorking(t *testing.T) {
	for _, odd := range []string{"", "A", "a ", "a\tb"} {
		r := newRig(t)
		r.listZones("a", "b", odd)
		r.must(r.register(3, 9, strings.TrimSpace(odd)))
		r.must(r.register(4, 9, strings.TrimSpace(odd))) // Its disk is replaced.
	}
}

func TestTwoSpellingsAreOneZone(t *testing.T) {
	r := newRig(t)
	r.join(4, "addr4")
	r.reports[4] = &report.Report{Node: 4, Run: 1}
	r.must(r.Pause(t.Context(), true))
	r.listZones("a", "b", "A ", "c")
	r.pass(2 * time.Second)
	if s := r.status(); s.Crowded != 2 || s.Settled() || s.Even {
		t.Errorf("with both ranges twice in one zone, the status is %+v", s)
	}
}

// Its zone does not count until it has registered again, but an operator may ask as soon as it runs.
func TestTheStatusIsNotSettledWhileAZoneIsAboutToReturn(t *testing.T) {
	r := newRig(t)
	r.join(4, "addr4")
	r.listZones("a", "b", "b", "c")
	r.must(r.Pause(t.Context(), true))
	r.pass(r.deadAfter() + 2*time.Second)
	if s := r.status(); !s.Settled() {
		t.Fatalf("while zone c is dead: %+v", s)
	}
	r.reports[4] = &report.Report{Node: 4, Run: 1}
	r.pass(time.Second)
	if s := r.status(); s.Settled() {
		t.Errorf("once it reports: %+v", s)
	}
}

func TestTheStatusSaysThatANodeCameBackEmpty(t *testing.T) {
	const warning = "n3 at addr3 came back empty, as n4: its volume may be missing"
	r := newRig(t)
	r.must(r.register(4, 3, ""))
	if n := r.status().Nodes[3]; !r.warns(warning) || !slices.Equal(n.InPlaceOf, []ranges.NodeID{3}) {
		t.Errorf("without its volume: %+v", r.status())
	}
	moves, err := r.Moves(t.Context())
	r.must(err)
	if !strings.Contains(strings.Join(moves.Blocked, "\n"), "n4 came up empty") {
		t.Errorf("the planner takes it for an ordinary node: %q", moves.Blocked)
	}
	r.must(r.register(3, 3, ""))
	if r.warns("empty") {
		t.Errorf("with its volume: %q", r.status().Warnings)
	}
	r.must(r.register(4, 3, ""))
	if !r.warns(warning) {
		t.Errorf("without it again: %q", r.status().Warnings)
	}
	r.must(r.register(3, 3, ""))
	r.must(r.register(3, 2, "")) // A store that only takes another's address is not empty.
	if r.warns("empty") {
		t.Errorf("at another's address: %q", r.status().Warnings)
	}
}
