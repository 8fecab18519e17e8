package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

// TCP alone would retransmit into the hole for a quarter of an hour.
func TestBlackHoledLinkIsReplaced(t *testing.T) {
	t.Parallel()
	one, two := startPair(t, nil, nil)
	two.sendUntilHeard(one, 1)

	filtered := make(chan error)
	one.post(func() {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		for fd := range one.watched { // There is one.
			filtered <- unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		}
	})
	if err := <-filtered; err != nil {
		t.Skipf("cannot filter a socket here: %v", err)
	}
	two.send(numbered(2, nil))
	<-two.unreachable
	two.send(numbered(3, nil))
	if token := (<-one.raft).Forward.Token; token != 3 {
		t.Fatalf("message %d got through", token)
	}
}
