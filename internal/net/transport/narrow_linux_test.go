package transport

import (
	"crypto/tls"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// loseLargePackets has a connection, or those that a listener accepts, drop each packet of over 1,400 bytes that arrives.
func loseLargePackets(t *testing.T, socket any) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var refused error
	if err := raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}); err != nil || refused != nil {
		t.Skipf("cannot filter a socket here: %v, %v", err, refused)
	}
}

// jammedPair returns two nodes, of which the first loses the large packets on each connection that it accepts. Only the second dials.
// Each new connection for Raft is reported by the ID of its far end.
func jammedPair(t *testing.T, config *tls.Config) (one, two *testNode, connected chan ranges.NodeID) {
	first, _ := listen(t, config)
	second, _ := listen(t, config)
	loseLargePackets(t, first.listener)
	connected = make(chan ranges.NodeID, 100)
	adjust := func(cfg *PeerConfig) {
		cfg.TLS, cfg.suspectAfter, cfg.Connected = config, time.Hour, func(n ranges.NodeID) { connected <- n }
	}
	one, two = startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	two.find(one)
	two.send(numbered(1, nil))
	<-one.raft
	<-connected
	<-connected
	return one, two, connected
}

// A range has no time for two timeouts in a row.
func TestOneTimeoutNarrowsALinkBothWays(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]*tls.Config{"plain": nil, "bulk": nil, "TLS": newAuthority(t).config("n", roleNode)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			one, two, connected := jammedPair(t, config)
			two.Narrow(1, false)
			one.Narrow(2, false)
			large := numbered(1, make([]byte, 400<<10))
			if name == "bulk" {
				up := make(chan struct{})
				two.reshape(func() { two.link(linkID{1, wire.LaneBulk}).whenConnected(func(*peerConn) { close(up) }) })
				<-up
				large.Bulk = true
			}
			two.send(large)
			<-connected
			<-connected
			<-two.unreachable
			two.send(large)
			<-one.raft

			dialed := make(chan int, 1)
			two.post(func() {
				fd, _ := unix.Dup((*two.links.Load())[linkID{1, wire.LaneRaft}].sender().socket.FD())
				dialed <- fd
			})
			socket := os.NewFile(uintptr(<-dialed), "dialed")
			defer socket.Close()
			loseLargePackets(t, socket)
			one.send(large)
			select {
			case <-connected:
				t.Fatal("the other end needs a timeout of its own")
			case <-two.raft:
			}
		})
	}
}

// No link is used before a whole history has passed, so even heartbeats depend on it.
func TestAWholeHistoryPassesWhereLargePacketsAreLost(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": newAuthority(t).config("n", roleNode)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			exchangeWholeHistories(t, config, func(socket any) { loseLargePackets(t, socket) })
		})
	}
}

// After a restart neither end may know of the jam, and a range has no time for both an election and a timeout.
func TestALongCatchUpOnANewJammedLinkNeedsNoTimeout(t *testing.T) {
	t.Parallel()
	one, two, connected := jammedPair(t, nil)
	for range 32 {
		two.send(numbered(1, make([]byte, 400<<10)))
		select {
		case <-one.raft:
		case <-connected:
			t.Fatal("the backlog waited for a timeout")
		}
	}
}
