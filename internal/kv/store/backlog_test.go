package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// congested is a world in which the connection to n2 is behind while clogged is set.
type congested struct {
	*lone
	clogged bool
}

func (c *congested) Unsent(to ranges.NodeID) int {
	if c.clogged && to == 2 {
		return 1 << 30
	}
	return 0
}

func TestABacklogWaitsForItsOwnPeerAlone(t *testing.T) {
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	world := &congested{lone: l, clogged: true}
	s.env = world
	s.Receive(2, &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: &wire.Heartbeat{Boot: 1, Sent: 1, Healthy: true, EchoBoot: 1, Echo: l.now, Epoch: 1}})
	done := map[ranges.NodeID]int{}
	ask := func(peer ranges.NodeID) {
		for range 50 {
			s.readBacklog(peer, backlogRead{work: func() {}, done: func() { done[peer]++ }})
		}
	}
	want := func(when string, n2, n3 int) {
		t.Helper()
		if done[2] != n2 || done[3] != n3 {
			t.Fatalf("%s, the reads done were %v; want %d for n2 and %d for n3", when, done, n2, n3)
		}
	}
	ask(2)
	ask(3)
	l.run(s, time.Millisecond)
	want("after one turn", 0, backlogReadsAtOnce)
	l.run(s, 100*time.Millisecond)
	want("while n2 was behind", 0, 50)
	world.clogged = false
	l.run(s, 100*time.Millisecond)
	want("once it had caught up", 50, 50)

	world.clogged = true
	ask(2)
	l.run(s, 2*time.Second)
	want("after it had gone silent", 100, 50)
}
