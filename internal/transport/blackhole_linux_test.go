package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

type tappedListener struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l tappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn.(*net.TCPConn)
	}
	return conn, err
}

// TCP alone would retransmit into the hole for a quarter of an hour.
func TestBlackHoledLinkIsReplaced(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tap := tappedListener{l, make(chan *net.TCPConn, 10)}
	s, p := NewServer(tap, nil, nil, nil), newPair(t)
	defer s.Close()
	raft, _ := p.receiveOn(t, s)
	p.send(numbered(1, nil))
	<-raft

	raw, _ := (<-tap.accepted).SyscallConn()
	raw.Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err != nil {
		t.Skipf("cannot filter a socket here: %v", err)
	}
	p.send(numbered(2, nil))
	<-p.unreachable
	p.send(numbered(3, nil))
	if token := (<-raft).Forward.Token; token != 3 {
		t.Fatalf("message %d got through", token)
	}
}
