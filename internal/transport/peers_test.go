package transport

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// A pair is node 2, sending to whichever node 1 was started last.
type pair struct {
	*Peers
	addr        atomic.Value
	unreachable chan ranges.NodeID
}

func newPair(t *testing.T) *pair {
	p := &pair{unreachable: make(chan ranges.NodeID, 100)}
	p.Peers = NewPeers(PeerConfig{
		Self: Identity{Cluster: 7, Node: 2},
		Address: func(ranges.NodeID) (string, bool) {
			addr, ok := p.addr.Load().(string)
			return addr, ok
		},
		Unreachable: func(node ranges.NodeID) { p.unreachable <- node },
	})
	t.Cleanup(p.Close)
	return p
}

// send writes in either of the two ways, which must keep one order between them.
func (p *pair) send(msgs []wire.Message) {
	var sends Sends
	if p.Send(&sends, 1, msgs); rand.N(2) == 0 {
		sends.Offer()
	} else {
		sends.Kick()
	}
}

// receiveOn makes s node 1. Each lane is held up until its messages are taken.
func (p *pair) receiveOn(t *testing.T, s *Server) (raft, beats chan wire.Message) {
	raft, beats = make(chan wire.Message), make(chan wire.Message)
	s.Activate(Services{Self: self, Peers: NewPeers(PeerConfig{Self: self, Deliver: func(from ranges.NodeID, msgs []wire.Message) {
		if from != 2 {
			t.Errorf("a message from %v", from)
		}
		for _, m := range msgs {
			select {
			case map[bool]chan wire.Message{false: raft, true: beats}[m.Kind == wire.KindBeat] <- m:
			case <-s.ctx.Done():
			}
		}
	}})})
	p.addr.Store(s.listener.Addr().String())
	return raft, beats
}

func beat(n int) []wire.Message {
	return []wire.Message{{Kind: wire.KindBeat, Beat: &wire.Beat{Sent: clock.Time(n)}}}
}

func numbered(n int, value []byte) []wire.Message {
	req := &wire.Request{Op: wire.Put, Range: 2, ID: wire.WriteID{Session: 1, Seq: 1}, Value: value}
	return []wire.Message{{Kind: wire.KindForward, Forward: &wire.Forward{Token: uint64(n), Request: req}}}
}

func TestAnswersToForwardedReadsDoNotHoldUpTheRaftLane(t *testing.T) {
	p := newPair(t)
	s, _ := listen(t, nil)
	p.addr.Store(s.listener.Addr().String())
	stuck, arrived := make(chan wire.Message), make(chan wire.Message, 1)
	s.Activate(Services{Self: self, Peers: NewPeers(PeerConfig{Self: self, Deliver: func(_ ranges.NodeID, msgs []wire.Message) {
		for _, m := range msgs {
			select {
			case map[bool]chan wire.Message{true: stuck, false: arrived}[m.Kind == wire.KindAnswer] <- m:
			case <-s.ctx.Done():
			}
		}
	}})})
	page := &wire.Response{Pairs: []wire.Pair{{Value: make([]byte, wire.ScanPageBytes)}}}
	p.send(append([]wire.Message{{Kind: wire.KindAnswer, Forward: &wire.Forward{Response: page}}}, numbered(1, nil)...))
	for _, lane := range []chan wire.Message{arrived, stuck} {
		select {
		case <-lane:
		case <-time.After(time.Minute):
			t.Fatal("a message is stuck behind the answer, or the answer was lost")
		}
	}
}

func TestMessagesArriveInOrderAndIntact(t *testing.T) {
	p := newPair(t)
	s, _ := listen(t, nil)
	raft, _ := p.receiveOn(t, s)
	size := func(n int) int { return []int{10, 1000, 20_000, 300_000}[n%50%4] * min(n%3, 1) }
	for n := range 200 {
		p.send(numbered(n, make([]byte, size(n))))
	}
	for n := range 200 {
		if f := (<-raft).Forward; f.Token != uint64(n) || len(f.Request.Value) != size(n) {
			t.Fatalf("message %d came as %d, with %d bytes", n, f.Token, len(f.Request.Value))
		}
	}
	if len(p.unreachable) > 0 {
		t.Fatal("a loss was reported")
	}
}

func TestStuckPeerCostsBoundedMemoryAndDelaysNoBeat(t *testing.T) {
	p := newPair(t)
	s, _ := listen(t, nil)
	raft, beats := p.receiveOn(t, s)
	const sent = 200
	value := make([]byte, wire.MaxValueBytes)
	for n := range sent {
		p.send(numbered(n, value))
	}
	p.send(beat(1))
	<-beats
	received := 0
	for lossReported := false; !lossReported; {
		select {
		case <-raft:
			received++
		case <-p.unreachable:
			lossReported = true
		}
	}
	for {
		p.send(numbered(sent, nil))
		if (<-raft).Forward.Token == sent {
			break
		}
		received++
	}
	if received > sent/2 {
		t.Fatalf("%d MiB were kept", received)
	}
}

func TestRestartedPeerIsFoundAndTheLossReported(t *testing.T) {
	p := newPair(t)
	for n := range 3 {
		p.send(numbered(99, nil)) // It has no address yet, or a dead one.
		time.Sleep(2 * minRedial)
		s, _ := listen(t, nil)
		raft, _ := p.receiveOn(t, s)
		select {
		case node := <-p.unreachable:
			if node != 1 {
				t.Fatalf("%v was reported", node)
			}
		case <-raft: // The first dial was slow enough to succeed.
		}
		p.send(numbered(n, nil))
		for (<-raft).Forward.Token != uint64(n) {
		}
		s.Close()
	}
}
