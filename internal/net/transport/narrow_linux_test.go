package transport

import (
	"crypto/tls"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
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

func TestANarrowLinkPassesWhereLargePacketsAreLost(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": newAuthority(t).config("n", roleNode)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, _ := listen(t, config)
			second, _ := listen(t, config)
			loseLargePackets(t, first.listener)
			timedOut := make(chan ranges.NodeID, 100)
			adjust := func(cfg *PeerConfig) {
				cfg.TLS, cfg.suspectAfter, cfg.TimedOut = config, time.Hour, func(n ranges.NodeID) { timedOut <- n }
			}
			one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
			two.find(one) // Only two dials, so every connection has the filter.

			large, deadline := numbered(1, make([]byte, 400<<10)), time.After(time.Minute)
			for two.send(large); ; {
				select {
				case <-timedOut:
					two.post(func() { two.Narrow(true) })
				case <-two.unreachable:
					two.send(large)
				case <-one.raft:
					return
				case <-deadline:
					t.Fatal("the message never arrived")
				}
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

// A range has no time for two timeouts in a row.
func TestOneTimeoutNarrowsALinkBothWays(t *testing.T) {
	t.Parallel()
	first, _ := listen(t, nil)
	second, _ := listen(t, nil)
	loseLargePackets(t, first.listener)
	timedOut := make(chan ranges.NodeID, 100)
	adjust := func(cfg *PeerConfig) {
		cfg.suspectAfter, cfg.TimedOut = time.Hour, func(n ranges.NodeID) { timedOut <- n }
	}
	one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	two.find(one)
	one.post(func() { one.Narrow(true) })
	two.post(func() { two.Narrow(true) })
	two.post(func() { two.link(linkID{1, wire.LaneRaft}).reachedAt.Store(int64(clock.Now())) }) // As a heartbeat would.

	large, deadline := numbered(1, make([]byte, 400<<10)), time.After(time.Minute)
	two.send(large)
	for arrived := false; !arrived; {
		select {
		case <-two.unreachable:
			two.send(large)
		case <-one.raft:
			arrived = true
		case <-deadline:
			t.Fatal("the message never arrived")
		}
	}

	dialed := make(chan int, 1)
	two.post(func() {
		fd, _ := unix.Dup((*two.links.Load())[linkID{1, wire.LaneRaft}].sender().socket.FD())
		dialed <- fd
	})
	socket := os.NewFile(uintptr(<-dialed), "dialed")
	defer socket.Close()
	loseLargePackets(t, socket)
	for one.send(large); ; {
		select {
		case peer := <-timedOut:
			if peer == 2 {
				t.Fatal("the other end needs a timeout of its own")
			}
		case <-two.raft:
			return
		case <-deadline:
			t.Fatal("the answer never arrived")
		}
	}
}

func TestAJamIsAlsoToldToANodeThatDials(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"news": -time.Hour, "old": shortAckTimeout} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, _ := listen(t, nil)
			second, _ := listen(t, nil)
			told := make(chan ranges.NodeID, 100)
			adjust := func(cfg *PeerConfig) {
				cfg.suspectAfter, cfg.Jammed = time.Hour, func(n ranges.NodeID) { told <- n }
			}
			one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
			one.mu.Lock()
			one.jammedAt[2] = clock.Now().Add(-age)
			one.mu.Unlock()
			two.find(one)
			two.send(numbered(1, nil))
			<-one.raft
			if got := len(told) > 0; got != (age < 0) {
				t.Errorf("the dialer was told: %v", got)
			}
		})
	}
}

// It has forgotten the jam, and a range has no time for both an election and a timeout.
func TestANodeThatRestartsIsToldOfANarrowLink(t *testing.T) {
	t.Parallel()
	first, _ := listen(t, nil)
	second, _ := listen(t, nil)
	told := make(chan ranges.NodeID, 100)
	adjust := func(cfg *PeerConfig) {
		cfg.suspectAfter, cfg.Jammed = time.Hour, func(n ranges.NodeID) { told <- n }
	}
	one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	narrowed := make(chan struct{})
	one.post(func() {
		one.link(linkID{2, wire.LaneRaft}).timedOut.Store(true)
		one.Narrow(true)
		close(narrowed)
	})
	<-narrowed
	two.find(one)
	two.send(numbered(1, nil))
	<-one.raft
	if len(told) == 0 {
		t.Error("the new node was not told")
	}
}

// If neither end knows of the jam, the first large message comes only after the election.
func TestANewLinkThatIsJammedNeedsNoTimeout(t *testing.T) {
	t.Parallel()
	first, _ := listen(t, nil)
	second, _ := listen(t, nil)
	loseLargePackets(t, first.listener)
	timedOut := make(chan ranges.NodeID, 100)
	adjust := func(cfg *PeerConfig) {
		cfg.suspectAfter, cfg.TimedOut = time.Hour, func(n ranges.NodeID) { timedOut <- n }
	}
	one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	two.post(func() { two.Needed(true) })
	two.find(one)
	two.send(numbered(1, make([]byte, 400<<10)))
	select {
	case <-one.raft:
	case <-timedOut:
		t.Error("the first large message waited for a timeout")
	}
}

// Small packets are dear, so a link that has not timed out gets them only while it is both new and needed.
func TestANewLinkKeepsToSmallPacketsOnlyAtFirst(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*Peers){
		"old":        func(p *Peers) { p.link(linkID{1, wire.LaneRaft}).sender().since = clock.Now().Add(-waryFor) },
		"not needed": func(p *Peers) { p.Needed(false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, _ := listen(t, nil)
			second, _ := listen(t, nil)
			loseLargePackets(t, first.listener)
			timedOut := make(chan ranges.NodeID, 100)
			adjust := func(cfg *PeerConfig) {
				cfg.suspectAfter, cfg.TimedOut = time.Hour, func(n ranges.NodeID) { timedOut <- n }
			}
			one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
			arrives := func() bool {
				two.send(numbered(1, make([]byte, 8<<10)))
				select {
				case <-one.raft:
					return true
				case <-timedOut:
					return false
				}
			}
			two.post(func() { two.Needed(true) })
			two.find(one)
			if !arrives() {
				t.Fatal("the first large message waited for a timeout")
			}
			two.post(func() { end(two.Peers) })
			if arrives() {
				t.Error("the link keeps to small packets")
			}
		})
	}
}

// A voter that has much to catch up on is sent it in large packets, although nothing is known of the path.
func TestALongCatchUpOnANewJammedLinkNeedsNoTimeout(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "restart-forgets-a-jammed-link", "waited for a timeout") {
		return
	}
	first, _ := listen(t, nil)
	second, _ := listen(t, nil)
	loseLargePackets(t, first.listener)
	timedOut := make(chan ranges.NodeID, 100)
	adjust := func(cfg *PeerConfig) {
		cfg.suspectAfter, cfg.TimedOut = time.Hour, func(n ranges.NodeID) { timedOut <- n }
	}
	one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	two.post(func() { two.Needed(true) })
	two.find(one)
	for range 32 {
		two.send(numbered(1, make([]byte, 400<<10)))
		select {
		case <-one.raft:
		case <-timedOut:
			t.Fatal("the backlog waited for a timeout")
		}
	}
}
