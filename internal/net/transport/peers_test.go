package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/poll"
)

// A testNode is Peers with a plain event loop. It and its one peer are nodes 1 and 2.
type testNode struct {
	*Peers
	server   *Server
	peer     ranges.NodeID
	peerAddr atomic.Value
	unread   atomic.Int32 // A lane that it does not read, or zero.
	steady   atomic.Bool  // Its connections do not time out.

	raft, heartbeats chan wire.Message
	unreachable      chan ranges.NodeID
	stop             func()

	loans Loans

	mu     sync.Mutex
	posted []func()
}

func startNode(t *testing.T, id ranges.NodeID, server *Server, adjust func(*PeerConfig)) *testNode {
	poller, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	n := &testNode{
		server: server, peer: 3 - id,
		raft: make(chan wire.Message, 1000), heartbeats: make(chan wire.Message, 1000), unreachable: make(chan ranges.NodeID, 1000),
	}
	cfg := PeerConfig{
		Self: Identity{Cluster: 7, Node: id}, Poller: poller, Post: n.post, Wake: func() {}, Dialer: patientDialer,
		Address: func(ranges.NodeID) (string, bool) {
			addr, ok := n.peerAddr.Load().(string)
			return addr, ok
		},
		Unreachable: func(node ranges.NodeID) { n.unreachable <- node },
		Deliver: func(from ranges.NodeID, m *wire.Message) {
			if from != n.peer {
				t.Errorf("a message from %v", from)
			}
			map[bool]chan wire.Message{false: n.raft, true: n.heartbeats}[m.Kind == wire.KindHeartbeat] <- *m
		},
	}
	if adjust != nil {
		adjust(&cfg)
	}
	n.Peers = NewPeers(cfg)
	n.loans.Wake = cfg.Wake
	server.Activate(Services{Self: cfg.Self, Peers: n.Peers})
	ctx, cancel := context.WithCancel(context.Background())
	var loop sync.WaitGroup
	loop.Go(func() { n.run(ctx, poller) })
	n.stop = sync.OnceFunc(func() {
		cancel()
		loop.Wait()
		server.Close()
		n.Close()
		poller.Close()
	})
	t.Cleanup(n.stop)
	return n
}

func startPair(t *testing.T, serving *tls.Config, adjust func(*PeerConfig)) (one, two *testNode) {
	first, _ := listen(t, serving)
	second, _ := listen(t, serving)
	one, two = startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	one.find(two)
	two.find(one)
	return one, two
}

// startSteadyPair is for tests of one lasting connection. The nodes send no heartbeats,
// so they would otherwise replace it whenever a busy machine left it quiet for a second, or full for two.
func startSteadyPair(t *testing.T, config *tls.Config) (one, two *testNode) {
	one, two = startPair(t, config, func(cfg *PeerConfig) { cfg.TLS, cfg.suspectAfter = config, time.Hour })
	one.steady.Store(true)
	two.steady.Store(true)
	return one, two
}

func (n *testNode) find(peer *testNode) { n.peerAddr.Store(peer.server.listener.Addr().String()) }

func (n *testNode) run(ctx context.Context, poller *poll.Poller) {
	for ctx.Err() == nil {
		for _, fd := range poller.Wait(time.Millisecond) {
			if c := n.watched[fd]; c != nil && int32(c.link.lane) != n.unread.Load() {
				n.Read(fd)
			}
		}
		n.loans.Serve()
		n.mu.Lock()
		posted := n.posted
		n.posted = nil
		n.mu.Unlock()
		for _, f := range posted {
			f()
		}
		if n.steady.Load() {
			for fd := range n.watched {
				_ = setAckTimeout(fd, time.Hour)
			}
		}
		n.Flush()
	}
}

func (n *testNode) post(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.posted = append(n.posted, f)
}

func (n *testNode) send(m *wire.Message) { n.post(func() { n.Send(n.peer, m) }) }

// connections returns how many the node has open.
func (n *testNode) connections() int {
	n.Peers.mu.Lock()
	defer n.Peers.mu.Unlock()
	return len(n.open)
}

// sendUntilHeard sends message number token to the peer, again after each reported loss.
func (n *testNode) sendUntilHeard(peer *testNode, token int) {
	for n.send(numbered(token, nil)); ; {
		select {
		case <-n.unreachable:
			n.send(numbered(token, nil))
		case m := <-peer.raft:
			if m.Forward.Token == uint64(token) {
				return
			}
		}
	}
}

func heartbeat(n int) *wire.Message {
	return &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: &wire.Heartbeat{Sent: clock.Time(n)}}
}

func numbered(n int, value []byte) *wire.Message {
	req := &wire.Request{Op: wire.Put, Range: 2, Key: []byte("k"), Value: value, ID: wire.WriteID{Session: 1, Seq: 1}}
	return &wire.Message{Kind: wire.KindForward, Forward: &wire.Forward{Token: uint64(n), Request: req}}
}

func checkMessagesArriveInOrderAndIntact(t *testing.T, from, to *testNode) {
	size := func(n int) int {
		if n%50 == 49 {
			return 900_000 // More than a round reads.
		}
		return []int{10, 1000, 20_000, 300_000}[n%50%4] * min(n%3, 1)
	}
	for n := range 200 {
		from.send(numbered(n, make([]byte, size(n))))
	}
	for n := range 200 {
		if f := (<-to.raft).Forward; f.Token != uint64(n) || len(f.Request.Value) != size(n) {
			t.Fatalf("message %d came as %d, with %d bytes", n, f.Token, len(f.Request.Value))
		}
		// These nodes send no heartbeats. One that heard nothing for suspectAfter would replace the connection.
		to.send(numbered(n, nil))
	}
	for n := range 200 {
		if token := (<-from.raft).Forward.Token; token != uint64(n) {
			t.Fatalf("answer %d came as %d", n, token)
		}
	}
	if len(from.unreachable)+len(to.unreachable) > 0 {
		t.Fatal("a loss was reported")
	}
}

func TestMessagesArriveInOrderAndIntactOnOneConnection(t *testing.T) {
	one, two := startSteadyPair(t, nil)
	checkMessagesArriveInOrderAndIntact(t, two, one)
	checkMessagesArriveInOrderAndIntact(t, one, two)
	if one.connections() != 1 || two.connections() != 1 {
		t.Errorf("the nodes have %d and %d connections", one.connections(), two.connections())
	}
}

func TestMessagesArriveInOrderAndIntactUnderTLS(t *testing.T) {
	config := newAuthority(t).config("n", roleNode)
	one, two := startSteadyPair(t, config)
	checkMessagesArriveInOrderAndIntact(t, two, one)
	checkMessagesArriveInOrderAndIntact(t, one, two)
}

func TestAnswersToForwardedReadsDoNotHoldUpTheRaftLane(t *testing.T) {
	one, two := startSteadyPair(t, nil)
	one.unread.Store(int32(wire.LaneBulk))
	page := &wire.Response{Pairs: []wire.Pair{{Value: make([]byte, wire.ScanPageBytes)}}}
	const pages = 8
	for range pages {
		two.send(&wire.Message{Kind: wire.KindAnswer, Forward: &wire.Forward{Response: page}})
	}
	two.send(numbered(1, nil))
	answers := 0
	for (<-one.raft).Kind == wire.KindAnswer { // A new connection is read once in any case.
		answers++
	}
	if answers == pages {
		t.Fatal("a message waited behind the answers")
	}
	one.unread.Store(0)
	for ; answers < pages; answers++ {
		<-one.raft
	}
}

// A trial is large, and is sent where large packets may be lost. The acknowledgements of its node must still pass.
func TestATrialAppendIsKeptOffTheRaftLane(t *testing.T) {
	entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: make([]byte, 16<<10)}}
	trial := &wire.Message{Kind: wire.KindRaft, Range: 2, From: 1, To: 1, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: entries}}
	if lane := laneOf(trial); lane != wire.LaneRaft {
		t.Fatalf("an append takes lane %d", lane)
	}
	trial.Range = wire.TrialRange
	if lane := laneOf(trial); lane == wire.LaneRaft || lane == wire.LaneHeartbeat {
		t.Fatalf("a trial takes lane %d", lane)
	}
}

func TestNodesThatDialEachOtherKeepOneConnection(t *testing.T) {
	for range 20 {
		one, two := startPair(t, nil, nil)
		var both sync.WaitGroup
		both.Go(func() { one.sendUntilHeard(two, 1) })
		both.Go(func() { two.sendUntilHeard(one, 1) })
		both.Wait()
		for one.connections() != 1 || two.connections() != 1 {
			time.Sleep(time.Millisecond)
		}
		one.sendUntilHeard(two, 2)
		two.sendUntilHeard(one, 2)
		one.stop()
		two.stop()
	}
}

func TestTheDialerJudgesThePeerThatWillSendOnItsConnection(t *testing.T) {
	trusted, revoke := context.WithCancel(t.Context())
	vouched := make(chan string, 100)
	one, two := startPair(t, nil, func(cfg *PeerConfig) {
		cfg.History = "the past of " + cfg.Self.Node.String()
		if cfg.Self.Node == 2 {
			cfg.Vouch = func(_ ranges.NodeID, history string) (context.Context, error) {
				vouched <- history
				return trusted, trusted.Err()
			}
		}
	})
	two.sendUntilHeard(one, 1)
	if history := <-vouched; history != "the past of n1" {
		t.Fatalf("the dialer was shown %q", history)
	}
	revoke()
	one.send(numbered(2, nil))
	for range 3 { // Both keep dialing, in vain.
		<-vouched
	}
	if len(two.raft) > 0 {
		t.Fatal("a peer was heard after trust in it had ended")
	}
}

func TestStuckPeerCostsBoundedMemoryAndDelaysNoHeartbeat(t *testing.T) {
	one, two := startSteadyPair(t, nil)
	two.sendUntilHeard(one, 0)
	one.unread.Store(int32(wire.LaneRaft))
	const sent = 200
	value := make([]byte, wire.MaxValueBytes)
	for n := range sent {
		two.send(numbered(n, value))
	}
	two.send(heartbeat(1))
	<-one.heartbeats
	one.unread.Store(0)
	<-two.unreachable
	two.send(numbered(sent, nil))
	received := 0
	for (<-one.raft).Forward.Token != sent {
		received++
	}
	if received > sent/2 {
		t.Fatalf("%d MiB were kept", received)
	}
}

// The loop reads every ready connection in each round, so this bounds how long a heartbeat waits.
func TestOneReadTakesLittleOfABacklog(t *testing.T) {
	const valueBytes, sent = 10_000, 900
	one, two := startSteadyPair(t, nil)
	two.sendUntilHeard(one, 0)
	one.unread.Store(int32(wire.LaneRaft))
	for n := range sent {
		two.send(numbered(n, make([]byte, valueBytes)))
	}
	for received := 0; received < sent; {
		time.Sleep(20 * time.Millisecond) // The sockets fill up.
		taken := make(chan int)
		one.post(func() {
			before := len(one.raft)
			for fd := range one.watched { // There is one.
				one.Read(fd)
			}
			taken <- len(one.raft) - before
		})
		if n := <-taken; n > 2*roundInputBytes/valueBytes { // It may also complete a frame that the last one began.
			t.Fatalf("one read delivered %d messages", n)
		}
		received = len(one.raft)
	}
}

func TestRestartedPeerIsFoundAndTheLossReported(t *testing.T) {
	server, _ := listen(t, nil)
	two := startNode(t, 2, server, nil)
	for n := range 3 {
		two.send(numbered(99, nil)) // It has no address yet, or a dead one.
		time.Sleep(20 * time.Millisecond)
		server, _ := listen(t, nil)
		one := startNode(t, 1, server, nil)
		two.find(one)
		select {
		case node := <-two.unreachable:
			if node != 1 {
				t.Fatalf("%v was reported", node)
			}
		case <-one.raft: // The first dial was slow enough to succeed.
		}
		two.send(numbered(n, nil))
		for (<-one.raft).Forward.Token != uint64(n) {
		}
		one.stop()
	}
}

// farAway returns an address that leads to a node, with a delay in each direction.
func farAway(t *testing.T, n *testNode, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn) {
		defer to.Close()
		for buf := make([]byte, 64<<10); ; {
			size, err := from.Read(buf)
			time.Sleep(delay)
			if _, lost := to.Write(buf[:size]); err != nil || lost != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", n.server.listener.Addr().String()); err == nil {
				go carry(far, near)
				go carry(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

// Each node's hello arrives while the other waits for its welcome. If both gave up their own dial
// for the other's, both connections would end, and both nodes would dial again at the same moment.
func TestDistantNodesThatDialEachOtherConnect(t *testing.T) {
	one, two := startSteadyPair(t, nil)
	one.peerAddr.Store(farAway(t, two, 200*time.Millisecond))
	two.peerAddr.Store(farAway(t, one, 200*time.Millisecond))
	for giveUp := time.Now().Add(20 * time.Second); len(one.raft) == 0 || len(two.raft) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the nodes never hear each other")
		}
		one.send(numbered(1, nil))
		two.send(numbered(1, nil))
	}
}

// A proxy can swallow a connection's bytes while it acknowledges them, so that TCP never
// times out. The node behind it can still dial, and must be heard.
func TestANodeThatNoDialReachesIsStillHeard(t *testing.T) {
	one, two := startPair(t, nil, nil)
	one.sendUntilHeard(two, 1)
	swallowed := make(chan struct{})
	one.post(func() {
		one.cfg.Poller.Remove(one.link(linkID{2, wire.LaneRaft}).dialed.socket.FD())
		close(swallowed)
	})
	<-swallowed
	for giveUp := time.After(20 * time.Second); ; {
		two.send(numbered(2, nil))
		select {
		case <-one.raft:
			one.sendUntilHeard(two, 3)
			return
		case <-time.After(50 * time.Millisecond):
		case <-giveUp:
			t.Fatal("the node keeps sending on a connection that leads nowhere")
		}
	}
}

func TestALinkEndsWithItsCertificate(t *testing.T) {
	ca := newAuthority(t)
	ca.lifetime = 5 * time.Second
	config := ca.config("n", roleNode)
	one, two := startSteadyPair(t, config)
	time.AfterFunc(ca.lifetime, func() { two.raft <- *numbered(1, nil) }) // On a machine that is too slow to connect in time.
	one.sendUntilHeard(two, 1)
	time.Sleep(time.Until(config.Certificates[0].Leaf.NotAfter))
	for looks := 0; two.connections() > 0; looks++ { // Two seconds, of which a pause of the process uses up none.
		if looks == 200 {
			t.Fatal("a node's certificate has expired, and its link is still open")
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Only one end changes its mind, since an impostor would keep its end open.
func TestALinkEndsWithItsAuthority(t *testing.T) {
	for _, judge := range []ranges.NodeID{1, 2} { // The one that has dialed, and the other.
		t.Run(judge.String(), func(t *testing.T) {
			t.Parallel()
			config := newAuthority(t).config("n", roleNode)
			var disowned atomic.Bool
			one, two := startPair(t, config, func(cfg *PeerConfig) {
				cfg.TLS, cfg.suspectAfter = config.Clone(), time.Hour
				cfg.TLS.VerifyConnection = func(tls.ConnectionState) error {
					if cfg.Self.Node == judge && disowned.Load() {
						return errors.New("unknown authority")
					}
					return nil
				}
			})
			one.sendUntilHeard(two, 1)
			one.peerAddr.Store("127.0.0.1:1")
			two.peerAddr.Store("127.0.0.1:1")
			disowned.Store(true)
			for giveUp := time.Now().Add(time.Minute); one.connections()+two.connections() > 0; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(giveUp) {
					t.Fatal("the link is still open")
				}
			}
			disowned.Store(false)
			one.find(two)
			one.sendUntilHeard(two, 2)
		})
	}
}

func TestWhatANodeHasDialedEndsWithItsAuthority(t *testing.T) { dialedEndsWithItsAuthority(t, 9) }

func TestWhatAClientHasDialedEndsWithItsAuthority(t *testing.T) { dialedEndsWithItsAuthority(t, 0) }

func dialedEndsWithItsAuthority(t *testing.T, from ranges.NodeID) {
	config := newAuthority(t).config("n", roleNode)
	s, addr := listen(t, config)
	s.Activate(Services{Self: self})
	var disowned atomic.Bool
	dialing := config.Clone()
	dialing.VerifyConnection = func(tls.ConnectionState) error {
		if disowned.Load() {
			return errors.New("unknown authority")
		}
		return nil
	}
	conn, err := Dialer(nil).DialFrom(t.Context(), from, addr, dialing, self)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	disowned.Store(true)
	select {
	case <-conn.Done():
	case <-time.After(time.Minute):
		t.Error("the connection is still open")
	}
}
