package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// serveStreams has n answer clients with handler.
func (n *testNode) serveStreams(handler Handler) {
	n.server.Activate(Services{Self: n.cfg.Self, Peers: n.Peers, Clients: handler, Loans: &n.loans})
}

func dialPeer(t *testing.T, from *testNode) *Conn {
	t.Helper()
	conn, err := from.Dial(t.Context(), from.peer)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}

func TestAPeersRequestsShareTheRaftConnection(t *testing.T) {
	for role, config := range map[string]*tls.Config{"": nil, roleNode: newAuthority(t).config("n", roleNode)} {
		one, two := startSteadyPair(t, config)
		large := bytes.Repeat([]byte("v"), 3*streamWindow)
		for _, n := range []*testNode{one, two} {
			n.serveStreams(serveFunc(func(who Principal, c *Call) { c.Answer(wire.Response{Value: append([]byte(who.Role), large...)}) }))
		}
		for _, from := range []*testNode{two, one, two} {
			conn := dialPeer(t, from)
			for range 3 {
				answers := make(waiter, 2)
				if err := conn.Send(&wire.Request{Op: wire.Get, Range: 2, Key: []byte("k")}, clock.Never, answers); err != nil {
					t.Fatal(err)
				}
				resp := <-answers
				if resp.Code == wire.Unknown { // A busy machine has made the node seem silent. The answer must still come.
					select {
					case resp = <-answers:
					case <-conn.Done():
					}
				}
				if string(resp.Value) != role+string(large) {
					t.Fatalf("the answer to a %q did not arrive intact", role)
				}
			}
		}
		if one.connections() != 1 || two.connections() != 1 {
			t.Errorf("the nodes have %d and %d connections", one.connections(), two.connections())
		}
	}
}

// The event loop accepts streams. It must not wait, as a newcomer does, until a guest may be evicted.
func TestAStreamNeedsNoPlaceAmongClients(t *testing.T) {
	one, two := startSteadyPair(t, nil)
	one.serveStreams(echo)
	two.serveStreams(echo)
	eventualRoundTrip(t, dialPeer(t, one), "the nodes are connected")
	pool := two.server.quota
	for range pool.Usage().Limits.Connections - pool.Usage().Guests {
		guest, _ := net.Pipe()
		pool.Admit(guest)
	}
	before := pool.Usage().Evicted
	eventualRoundTrip(t, dialPeer(t, one), "k")
	if pool.Usage().Evicted != before {
		t.Error("the stream waited for a guest's place")
	}
}

func TestAStreamThatIsNotReadHoldsUpNoRaftMessage(t *testing.T) {
	one, two := startSteadyPair(t, nil)
	stuck, release := make(chan struct{}, 100), make(chan struct{})
	defer close(release)
	one.serveStreams(serveFunc(func(_ Principal, c *Call) {
		stuck <- struct{}{}
		<-release
		c.Answer(wire.Response{})
	}))
	conn := dialPeer(t, two)
	for range 20 {
		put := numbered(0, make([]byte, wire.MaxValueBytes)).Forward.Request
		if err := conn.Send(put, clock.Never, make(waiter, 2)); err != nil {
			break // The connection has taken the node for silent.
		}
	}
	<-stuck
	two.send(numbered(1, nil))
	<-one.raft
	if len(two.unreachable) > 0 {
		t.Error("the Raft connection broke")
	}
}

func TestAStreamEndsWithItsConnection(t *testing.T) {
	one, two := startPair(t, nil, nil)
	one.serveStreams(echo)
	conn := dialPeer(t, two)
	one.stop()
	<-conn.Done()
	if _, err := two.Dial(t.Context(), 1); err == nil {
		t.Error("a stream was opened to a node that has stopped")
	}
}

func dialSelf(t *testing.T, n *testNode) *Conn {
	t.Helper()
	conn, err := n.DialSelf(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}

// answerTo is for tests that do not mind if a busy machine makes the node seem silent.
func answerTo(t *testing.T, conn *Conn, key string) string {
	t.Helper()
	answers := ask(t, conn, key)
	resp := <-answers
	if resp.Code == wire.Unknown {
		select {
		case resp = <-answers:
		case <-conn.Done():
		}
	}
	return string(resp.Value)
}

func TestANodeReachesItselfUntilItsServerCloses(t *testing.T) {
	one, _ := startSteadyPair(t, nil)
	large := string(bytes.Repeat([]byte("v"), 3*streamWindow))
	one.serveStreams(serveFunc(func(_ Principal, c *Call) { c.Answer(wire.Response{Value: []byte(large)}) }))
	conn := dialSelf(t, one)
	for range 3 {
		if answerTo(t, conn, "k") != large {
			t.Fatal("the answer did not arrive intact")
		}
	}
	one.server.Close()
	<-conn.Done()
}
