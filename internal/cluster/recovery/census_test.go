package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
)

// A loneNode reaches only itself. It fails the test if it is asked to change anything.
type loneNode struct {
	Env
	t    *testing.T
	info nodeInfo

	listless string // The address of a node that it does reach, and that has retired its store and lost its list.
}

func (n loneNode) Hello(_ context.Context, addr string) (coordinator.Hello, error) {
	if addr == n.listless {
		return coordinator.Hello{Cluster: n.info.Members.Cluster, Token: 9}, nil
	} else if addr != n.info.Self.Addr {
		return coordinator.Hello{}, errors.New("no route")
	}
	return coordinator.Hello{Cluster: n.info.Members.Cluster, Node: n.info.Self.ID, Token: n.info.Self.Token}, nil
}

func (n loneNode) Call(_ context.Context, addr string, req Request, _ time.Duration) ([]byte, error) {
	switch req.Method {
	case methodCensus.name:
		if addr == n.listless {
			return encode(nodeInfo{Self: membership.Member{Token: 9}, Retired: 2})
		}
		return encode(n.info)
	case methodReach.name:
		return encode([]coordinator.Hello{})
	}
	n.t.Errorf("the recovery has gone on to %q", req.Method)
	return nil, errors.New("stop")
}

func (loneNode) Each(n int, f func(int) error) (err error) {
	for i := range n {
		err = errors.Join(err, f(i))
	}
	return err
}

func TestARecoveryIsRefusedIfTheCommandReachesANodeThatItDoesNot(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	list := membership.Alone(7, self).Next()
	list.Register(2, membership.Contact{Addr: "b"})
	env := loneNode{t: t, info: nodeInfo{Self: self, Members: list}}
	for _, answers := range []ranges.NodeID{2, 4} { // One that is named as lost, and one of which it has never heard.
		req := api.RecoverRequest{Lost: []api.NodeName{{ID: 2}}, Yes: true, Given: []api.GivenAddress{{Addr: "c", Cluster: 7, Node: answers}}}
		if _, err := Run(t.Context(), env, "a", req, time.Time{}); api.CodeOf(err) != api.Refused {
			t.Errorf("%v answers the command, and yet: %v", answers, err)
		}
	}
	other := api.RecoverRequest{Lost: []api.NodeName{{ID: 2}}, Given: []api.GivenAddress{{Addr: "c", Cluster: 9, Node: 4}}}
	if _, err := takeCensus(t.Context(), env, "a", other); err != nil {
		t.Errorf("with a node of another cluster: %v", err)
	}
}

func TestARetiredStoreThatHasNoListIsNotPassedOver(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	list := membership.Alone(7, self).Next()
	list.Register(2, membership.Contact{Addr: "b"})
	env := loneNode{t: t, info: nodeInfo{Self: self, Members: list}, listless: "c"}
	req := api.RecoverRequest{Lost: []api.NodeName{{ID: 2}}, Given: []api.GivenAddress{{Addr: "c"}}}
	if _, err := takeCensus(t.Context(), env, "a", req); err == nil {
		t.Error("the census has left out a node whose kept files may be the only copy")
	}
}

// A growingNode is a loneNode that hears of a new member once the probes have begun. None of its ranges commits one.
type growingNode struct {
	loneNode
	grown *membership.List
}

func (n *growingNode) Call(ctx context.Context, addr string, req Request, timeout time.Duration) ([]byte, error) {
	switch req.Method {
	case methodBar.name:
		return encode(n.info)
	case methodProbe.name:
		n.info.Members = n.grown
		return encode(probeResult{Tried: 1})
	case methodClose.name:
		return encode(none(true))
	}
	return n.loneNode.Call(ctx, addr, req, timeout)
}

func (*growingNode) Sleep(context.Context, time.Duration) error { return nil }

// The ranges may have moved to that node, which no probe reaches.
func TestNothingIsTakenForDeadIfANodeHasJoinedSinceTheCensus(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	list := membership.Alone(7, self).Next()
	list.Register(2, membership.Contact{Addr: "b"})
	grown := list.Next()
	grown.Register(3, membership.Contact{Addr: "c"})
	for _, yes := range []bool{false, true} {
		env := &growingNode{loneNode{t: t, info: nodeInfo{Self: self, Members: list}}, grown}
		req := api.RecoverRequest{Lost: []api.NodeName{{ID: 2}}, Yes: yes, AllowEmpty: true}
		if _, err := Run(t.Context(), env, "a", req, time.Time{}); api.CodeOf(err) != api.Unavailable {
			t.Errorf("the recovery ended with %v, and should be run again", err)
		}
	}
}

// An interruptedNode is a loneNode that leads a working system range, and is lost as it rebuilds the other keys.
type interruptedNode struct {
	growingNode
	stored *membership.List // In the system range.
	number ranges.Recovery  // Under which it was asked to rebuild.
}

func (n *interruptedNode) Call(ctx context.Context, addr string, req Request, timeout time.Duration) ([]byte, error) {
	switch req.Method {
	case methodProbe.name:
		return encode(probeResult{Working: []*ranges.Descriptor{{ID: ranges.SystemRange}}})
	case methodFence.name:
		return encode(none(true))
	case methodInventory.name:
		return encode(inventory{})
	case methodRebuild.name:
		var j job
		err := gob.NewDecoder(bytes.NewReader(req.Body)).Decode(&j)
		n.number = j.Bar.Recovery
		return nil, cmp.Or(err, errors.New("interrupted"))
	}
	return n.growingNode.Call(ctx, addr, req, timeout)
}

func (n *interruptedNode) Record(_ context.Context, end coordinator.RecoveryEnd) error {
	n.stored = n.stored.Next()
	n.stored.Impose(end.Bar)
	n.stored.Record(end.Record)
	return nil
}

// The survivors of the first run may all be replaced before the second, which then has only the member list to go by.
func TestTheNumberOfAnInterruptedRecoveryIsNotUsedAgain(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	list := membership.Alone(7, self).Next()
	list.Register(2, membership.Contact{Addr: "b"})
	for want := ranges.Recovery(1); want <= 2; want++ {
		env := &interruptedNode{stored: list}
		env.loneNode = loneNode{t: t, info: nodeInfo{Self: self, Members: list}}
		req := api.RecoverRequest{Lost: []api.NodeName{{ID: 2}}, Yes: true, AllowEmpty: true}
		_, err := Run(t.Context(), env, "a", req, time.Time{})
		list = env.stored
		if env.number != want || !list.Bar.Bars(2) || list.LastRecovery() != 0 {
			t.Errorf("run %d rebuilt under the number %d (%v), and left the bar %+v and the records %v", want, env.number, err, list.Bar, list.Recoveries)
		}
	}
}

// The machine may have come back into service while the survivors were away.
func TestASilentAddressIsNotPassedOverForAStoreThatWasGivenUpThere(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	for _, gone := range []membership.Member{{Removed: true}, {Retired: true}} {
		gone.ID, gone.Token, gone.Addr, gone.RESP = 3, 3, "c", "c-resp"
		list := membership.Alone(7, self).Next()
		list.Register(2, membership.Contact{Addr: "b"})
		list.Insert(gone)
		env := loneNode{t: t, info: nodeInfo{Self: self, Members: list}}
		for name, refused := range map[api.NodeName]bool{{ID: 2}: true, {ID: 3}: false, {Addr: "c"}: false, {Addr: "c-resp"}: false} {
			req := api.RecoverRequest{Lost: []api.NodeName{{ID: 2}, name}, Given: []api.GivenAddress{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}}
			c, err := takeCensus(t.Context(), env, "a", req)
			if err != nil {
				t.Fatal(err)
			}
			if err := c.checkUnknown(t.Context(), env, req); (err != nil) != refused {
				t.Errorf("with %+v listed, and %+v as lost: %v", gone, req.Lost, err)
			}
		}
	}
}

// A fencedNode is a loneNode that leads a working system range, and has a replica of the other keys.
type fencedNode struct {
	growingNode
	desc *ranges.Descriptor
}

func (n *fencedNode) Call(ctx context.Context, addr string, req Request, timeout time.Duration) ([]byte, error) {
	switch req.Method {
	case methodProbe.name:
		return encode(probeResult{Working: []*ranges.Descriptor{{ID: ranges.SystemRange}}})
	case methodInventory.name:
		return encode(inventory{Copies: []plan.Copy{{Place: plan.Place{Node: 1}, Desc: n.desc}}})
	case methodYields.name:
		return encode([]bool{true})
	}
	return n.growingNode.Call(ctx, addr, req, timeout)
}

func TestAReplicaThatAnEarlierRecoverySetAsideIsALeftover(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	info := nodeInfo{Self: self, Members: membership.Alone(7, self).Next(), Fences: ranges.Fences{{Recovery: 1, Spans: ranges.Spans{{}}}}}
	for generation, want := range map[ranges.Generation]bool{5: true, ranges.Recovery(1).FirstGeneration(): false} {
		env := &fencedNode{desc: &ranges.Descriptor{ID: 9, Generation: generation}}
		env.loneNode = loneNode{t: t, info: info}
		report, err := Run(t.Context(), env, "a", api.RecoverRequest{}, time.Time{})
		if err != nil || len(report.Spans) != 1 || report.Spans[0].Leftover != want {
			t.Errorf("from a copy of generation %d, the plan is %+v, %v", generation, report.Spans, err)
		}
	}
}

// A joiningNeighbour is a loneNode beside a wiped node, which has been listed and has yet to hear so.
type joiningNeighbour struct{ loneNode }

func (n joiningNeighbour) Hello(ctx context.Context, addr string) (coordinator.Hello, error) {
	if addr == "b" {
		return coordinator.Hello{Token: 2}, nil
	}
	return n.loneNode.Hello(ctx, addr)
}

func (n joiningNeighbour) Call(ctx context.Context, addr string, req Request, timeout time.Duration) ([]byte, error) {
	if addr == "b" {
		return encode(nodeInfo{Self: membership.Member{Token: 2}})
	}
	return n.loneNode.Call(ctx, addr, req, timeout)
}

func TestAStoreThatIsJustJoiningIsWaitedForAndNotCalledSilent(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	for token, want := range map[membership.Token]api.Code{2: api.Unavailable, 3: api.Refused} {
		list := membership.Alone(7, self).Next()
		list.Register(token, membership.Contact{Addr: "b"})
		env := joiningNeighbour{loneNode{t: t, info: nodeInfo{Self: self, Members: list, Addresses: []string{"b"}}}}
		if _, err := takeCensus(t.Context(), env, "a", api.RecoverRequest{}); api.CodeOf(err) != want {
			t.Errorf("with the token %d listed, the census ends in %v", token, err)
		}
	}
}

// A lateNeighbour is a joiningNeighbour that has joined by the time that the survivors are asked to reach it.
type lateNeighbour struct {
	joiningNeighbour
	joined *bool
	cutOff bool // From the node that takes the census.
}

var helloOfNeighbour = coordinator.Hello{Cluster: 7, Node: 2, Token: 2}

func (n lateNeighbour) Hello(ctx context.Context, addr string) (coordinator.Hello, error) {
	if n.cutOff {
		return n.loneNode.Hello(ctx, addr)
	} else if addr == "b" && *n.joined {
		return helloOfNeighbour, nil
	}
	return n.joiningNeighbour.Hello(ctx, addr)
}

func (n lateNeighbour) Call(ctx context.Context, addr string, req Request, timeout time.Duration) ([]byte, error) {
	if req.Method == methodReach.name {
		*n.joined = true
		return encode([]coordinator.Hello{helloOfNeighbour})
	}
	return n.joiningNeighbour.Call(ctx, addr, req, timeout)
}

func TestTheNetworkIsNotBlamedForANodeThatJoinsDuringTheCensus(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	for cutOff, want := range map[bool]api.Code{false: api.Unavailable, true: api.Refused} {
		info := nodeInfo{Self: self, Members: membership.Alone(7, self).Next(), Addresses: []string{"b"}}
		env := lateNeighbour{joiningNeighbour{loneNode{t: t, info: info}}, new(bool), cutOff}
		if _, err := takeCensus(t.Context(), env, "a", api.RecoverRequest{}); api.CodeOf(err) != want {
			t.Errorf("cut off: %v. The census ends in %v", cutOff, err)
		}
	}
}

// An oldNode is a loneNode that runs some version.
type oldNode struct {
	loneNode
	runs version.Version
}

func (n oldNode) Hello(ctx context.Context, addr string) (coordinator.Hello, error) {
	hello, err := n.loneNode.Hello(ctx, addr)
	hello.Version = n.runs
	return hello, err
}

// A node of 0.3.0 would drop the transactions in the logs that it replays.
func TestOnlyANodeOfTheLastReleaseOrLaterTakesPart(t *testing.T) {
	self := membership.Member{ID: 1, Token: 1, Contact: membership.Contact{Addr: "a"}}
	node := loneNode{t: t, info: nodeInfo{Self: self, Members: membership.Alone(7, self)}}
	for runs, refused := range map[version.Version]bool{version.V0_3: true, version.Previous: false, version.Binary: false} {
		if info, err := askNode(t.Context(), oldNode{node, runs}, "a", 7); (api.CodeOf(err) == api.Refused) != refused || (info == nil) != refused {
			t.Errorf("a node of %v: %v", runs, err)
		}
	}
}
