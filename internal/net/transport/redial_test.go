package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/effort"
)

// The peer closes a connection when the next arrives. So a dial for each one that closes would never end.
func TestALinkStartsNoDialWhileItsHandshakeIsOpen(t *testing.T) {
	var dials atomic.Int32
	held, release := make(chan struct{}), make(chan struct{})
	one, two := startPair(t, nil, func(cfg *PeerConfig) {
		cfg.suspectAfter = time.Hour
		if cfg.Self.Node == 1 {
			cfg.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
				if dials.Add(1) == 1 {
					close(held)
					<-release
				}
				return new(net.Dialer).DialContext(context.WithoutCancel(ctx), "tcp", addr)
			}
		}
	})
	one.send(numbered(1, nil))
	<-held
	two.sendUntilHeard(one, 2)
	two.peerAddr.Store("127.0.0.1:1")
	two.post(func() { two.link(linkID{1, wire.LaneRaft}).dialed.close(errClosed) })
	for one.connections() > 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond) // Twice the longest pause.
	close(release)
	one.sendUntilHeard(two, 3)
	if n := dials.Load(); n != 1 {
		t.Errorf("it dialed %d times", n)
	}
}

func TestALinkPaysToDialAgainUnlessThePeerHasDialed(t *testing.T) {
	var dials atomic.Int32
	budget := effort.NewBudget()
	ctx, stop := context.WithCancel(t.Context())
	for range 12 { // They take all the links' places, and the budget of the next 44 s.
		go func() {
			for budget.Spend(ctx, effort.Link, effort.Saved) == nil {
			}
		}()
	}
	defer stop()
	for budget.Spend(ctx, effort.Spare, effort.Packet) == nil {
		time.Sleep(time.Millisecond)
	}
	one, two := startPair(t, nil, func(cfg *PeerConfig) {
		if cfg.Self.Node == 1 {
			cfg.Budget, cfg.Dialer = budget, func(ctx context.Context, addr string) (net.Conn, error) {
				if dials.Add(1) == 1 {
					return nil, errors.New("refused")
				}
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			}
		}
	})
	one.send(heartbeat(1))
	time.Sleep(500 * time.Millisecond)
	if n := dials.Load(); n > 1 {
		t.Fatalf("it dialed %d times without a budget", n)
	}
	for tries := 0; len(two.heartbeats) == 0; tries++ {
		if tries == 200 {
			t.Fatal("it waits for the budget, although the peer has dialed")
		}
		two.send(heartbeat(2))
		one.send(heartbeat(3))
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAPeerIsGoneOnlyOnceItHasClosedItsConnectionsAndRefusesMore(t *testing.T) {
	gone := make(chan ranges.NodeID, 10)
	var rejecting atomic.Bool
	rejected := wake.NewSignal()
	one, two := startPair(t, nil, func(cfg *PeerConfig) {
		if cfg.Self.Node != 1 {
			return
		}
		cfg.Gone = func(node ranges.NodeID) { gone <- node }
		cfg.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			if rejecting.Load() {
				rejected.Raise()
				return nil, syscall.ECONNREFUSED
			}
			return patientDialer(ctx, addr)
		}
	})
	beat := func(n *testNode) {
		n.post(func() { n.Send(n.peer, &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: new(wire.Heartbeat)}) })
	}
	beat(two)
	<-one.heartbeats

	rejecting.Store(true) // As a firewall does, in one direction.
	for range 3 {
		beat(one)
		<-rejected
	}
	looked := make(chan struct{})
	one.post(func() { one.post(func() { close(looked) }) })
	<-looked
	if len(gone) > 0 {
		t.Fatal("a peer whose heartbeats still have a connection is gone")
	}

	rejecting.Store(false)
	beat(one)
	<-two.heartbeats
	two.stop()
	for beats := time.Tick(50 * time.Millisecond); len(gone) == 0; <-beats {
		beat(one)
	}
	if node := <-gone; node != 2 {
		t.Errorf("%v is gone", node)
	}
}
