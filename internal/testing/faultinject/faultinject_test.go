package faultinject

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestACutHoldsOneDirectionUntilItHeals(t *testing.T) {
	var link atomic.Value
	link.Store(Link{})
	post := must(NewPost(func(string) Link { return link.Load().(Link) }, nil))
	defer post.Close()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dial := func(timeout time.Duration) (net.Conn, error) {
		return dialThrough(t.Context(), &net.Dialer{Timeout: timeout}, post.listener.Addr().String(), listener.Addr().String())
	}
	node, peer, b := must(dial(time.Minute)), must(listener.Accept()), make([]byte, 1)
	defer node.Close()
	defer peer.Close()

	link.Store(Link{CutOut: true})
	must(node.Write(b))
	must(peer.Write(b))
	must(node.Read(b))
	peer.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := peer.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across the cut: %v", err)
	}
	if _, err := dial(100 * time.Millisecond); err == nil {
		t.Error("a dial crossed the cut")
	}

	link.Store(Link{})
	peer.SetReadDeadline(time.Time{})
	must(peer.Read(b))
}

func TestAStallHoldsTheDiskButNotReports(t *testing.T) {
	reports, passed := make(chan Report), make(chan struct{})
	post := must(NewPost(nil, func(r Report) { reports <- r }))
	defer post.Close()
	post.SetDisk(Disk{Stalled: true})
	l := connect(post.listener.Addr().String())
	go func() { l.awaitDisk(); close(passed) }()
	l.tell(Report{Term: 7})
	if (<-reports).Term != 7 {
		t.Error("the report changed on its way")
	}
	select {
	case <-passed:
		t.Error("a stalled disk moved")
	case <-time.After(100 * time.Millisecond):
	}
	post.SetDisk(Disk{})
	<-passed
}
