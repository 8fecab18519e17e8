package replica

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// These tests take the two halves of the lease alone. The simulator's scripts test them together.

const start = clock.Time(time.Hour)

type noWatcher struct{}

func (noWatcher) Withdrawn(ranges.NodeID) {}
func (noWatcher) Changed(ranges.NodeID)   {}

func TestALeaseNeedsAMajorityOfEachVoterSet(t *testing.T) {
	const epoch = 7
	plain := []ranges.Role{ranges.Voter, ranges.Voter, ranges.Voter, ranges.Learner}
	joint := []ranges.Role{ranges.Voter, ranges.Voter, ranges.Outgoing, ranges.Incoming}
	for name, c := range map[string]struct {
		roles    []ranges.Role // Of replicas 1 to 4. Replica 1 leads.
		answered [3]wire.Epoch // What replicas 2 to 4 last named. All their nodes are in epoch.
		want     bool
	}{
		"nobody has answered":          {plain, [3]wire.Epoch{}, false},
		"one voter":                    {plain, [3]wire.Epoch{epoch, 0, 0}, true},
		"an answer from an old epoch":  {plain, [3]wire.Epoch{epoch - 1, 0, 0}, false},
		"only a learner":               {plain, [3]wire.Epoch{0, 0, epoch}, false},
		"joint, only the old set":      {joint, [3]wire.Epoch{0, epoch, 0}, false},
		"joint, only the new set":      {joint, [3]wire.Epoch{0, 0, epoch}, false},
		"joint, one voter of each set": {joint, [3]wire.Epoch{0, epoch, epoch}, true},
		"joint, a voter of both sets":  {joint, [3]wire.Epoch{epoch, 0, 0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			peers := liveness.New(1, 0, start, noWatcher{})
			replicas := []ranges.Replica{{ID: 1, Node: 1, Role: c.roles[0]}}
			var followers []view.Follower
			for i, answered := range c.answered {
				member := ranges.Replica{ID: ranges.ReplicaID(i + 2), Node: ranges.NodeID(i + 2), Role: c.roles[i+1]}
				peers.Receive(member.Node, &wire.Heartbeat{Boot: 1, Sent: 1, EchoBoot: 1, Echo: start, Epoch: epoch}, start)
				replicas = append(replicas, member)
				followers = append(followers, view.Follower{ID: member.ID, Peer: peers.Peer(member.Node), Epoch: answered})
			}
			l := newLease(1, replicas, followers, 0, ranges.Span{})
			if got := l.Confirmed(start - 1); got != c.want {
				t.Errorf("Confirmed = %v", got)
			}
			if l.Confirmed(start) {
				t.Error("a heartbeat that had already left confirms a read")
			}
		})
	}
}

func TestWhatEndsLeaseSupport(t *testing.T) {
	const leader, node, term = 2, 2, 5
	heartbeat := func(peers *liveness.Tracker, now clock.Time) {
		peers.Receive(node, &wire.Heartbeat{Boot: 1, Sent: now, Healthy: true}, now)
	}
	pass := func(peers *liveness.Tracker, d time.Duration) {
		for now := start; now <= start.Add(d); {
			now = peers.Tick(now, wire.Heartbeat{}, func(ranges.NodeID, *wire.Heartbeat) {})
		}
	}
	for name, c := range map[string]struct {
		event func(*leaseSupport, *liveness.Tracker)
		ends  bool
	}{
		"the leader gives up its term":    {func(s *leaseSupport, _ *liveness.Tracker) { s.endFor(leader, term) }, true},
		"a late message of an older term": {func(s *leaseSupport, _ *liveness.Tracker) { s.endFor(leader, term-1) }, false},
		"another replica gives up a term": {func(s *leaseSupport, _ *liveness.Tracker) { s.endFor(leader+1, term+1) }, false},
		"the leader's node is late":       {func(_ *leaseSupport, p *liveness.Tracker) { pass(p, liveness.SupportDuration-1) }, false},
		"the leader's node stays silent":  {func(_ *leaseSupport, p *liveness.Tracker) { pass(p, liveness.SupportDuration) }, true},
		"the node returns after its lapse": {func(_ *leaseSupport, p *liveness.Tracker) {
			pass(p, liveness.SupportDuration)
			heartbeat(p, start.Add(liveness.SupportDuration))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			peers := liveness.New(1, 0, start, noWatcher{})
			heartbeat(peers, start)
			s := leaseSupport{leader: leader, peer: peers.Peer(node), term: term, epoch: peers.Peer(node).GivenEpoch()}
			c.event(&s, peers)
			if s.active() == c.ends || (s.epochFor(leader, term) == 0) != c.ends {
				t.Errorf("active = %v, in epoch %d", s.active(), s.epochFor(leader, term))
			}
		})
	}
}
