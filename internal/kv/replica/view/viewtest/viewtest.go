// Package viewtest makes views by hand, for the tests of a replica's parts.
package viewtest

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// Start is the time at which a Range begins.
const Start = clock.Time(time.Hour)

// Term is that of a Range's leader, and of the entries that it appends.
const Term ranges.Term = 10

const epoch = 7

// Well is the heartbeat of a node without any trouble.
var Well = wire.Heartbeat{Healthy: true}

// A Range is the view of replica 1, which leads and serves. Each replica is on the node of the same number.
type Range struct {
	view.Leader
	Time  clock.Time
	Alarm clock.Time // The earliest time for which Due has said no.
}

type timer Range

func (t *timer) Now() clock.Time { return t.Time }

func (t *timer) Due(at clock.Time) bool {
	if at > t.Time {
		t.Alarm = min(t.Alarm, at)
	}
	return at <= t.Time
}

type noWatcher struct{}

func (noWatcher) Withdrawn(ranges.NodeID) {}
func (noWatcher) Changed(ranges.NodeID)   {}

// Voters returns the descriptor of a range of users' keys, with voters on nodes 1 to 3.
func Voters() *ranges.Descriptor { return ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3) }

// New returns a range with one entry, which all have applied. heartbeats are what the nodes from 2 on have
// said, as they gave their support. A node without one is down.
func New(t testing.TB, desc *ranges.Descriptor, heartbeats ...wire.Heartbeat) *Range {
	log, err := raftlog.Open(memfs.New(), raftlog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	r := &Range{Time: Start, Alarm: clock.Never}
	r.Own = &view.Own{
		Self: 1, Term: Term, State: statemachine.New(0, desc), Log: log.Group(desc.ID),
		Timer: (*timer)(r), Peers: liveness.New(1, 0, Start, noWatcher{}), Settings: &view.Settings{},
	}
	for i, b := range heartbeats {
		b.Boot, b.Sent, b.EchoBoot, b.Echo, b.Epoch = 1, 1, 1, Start, epoch
		r.Peers.Receive(ranges.NodeID(i+2), &b, Start)
	}
	r.Log.Reset(r.HardState(), r.State.Applied, r.State.AppliedTerm)
	r.Last, r.Serving = r.State.Applied, true
	r.ListFollowers()
	r.Append(0)
	r.Apply(2, 3, 4)
	return r
}

// Append has the leader append an entry of so many bytes.
func (r *Range) Append(bytes int) ranges.Index {
	r.Last++
	r.Log.Append(r.HardState(), []*raftpb.Entry{{Term: new(uint64(Term)), Index: new(uint64(r.Last)), Data: make([]byte, bytes)}})
	return r.Last
}

// Apply has the leader and the given followers store and apply all entries.
func (r *Range) Apply(followers ...ranges.ReplicaID) {
	r.Commit, r.State.Applied, r.State.AppliedTerm = r.Last, r.Last, Term
	for _, id := range followers {
		if f := r.Follower(id); f != nil {
			f.Match, f.Applied, f.Epoch = r.Last, r.Last, epoch
		}
	}
}

// Wait lets time pass. No node's support runs out.
func (r *Range) Wait(d time.Duration) { r.Time, r.Alarm = r.Time.Add(d), clock.Never }
