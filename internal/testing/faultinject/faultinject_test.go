package faultinject

import (
	"context"
	"errors"
	"net"
	"os"
	"reflect"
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

// Otherwise a benchmark would measure nodes other than those that ship.
func TestWithoutFaultsANodeRunsOnTheOperatingSystem(t *testing.T) {
	if p := must(Platform(t.TempDir(), "", 0, false)); !reflect.ValueOf(p).IsZero() {
		t.Errorf("the platform is %+v", p)
	}
}

func TestACutHoldsOneDirectionUntilItHeals(t *testing.T) {
	var link atomic.Value
	link.Store(Link{})
	proxy := must(NewProxy(func(string) Link { return link.Load().(Link) }, nil))
	defer proxy.Close()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dial := func(timeout time.Duration) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return dialThrough(ctx, proxy.listener.Addr().String(), listener.Addr().String())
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
	proxy := must(NewProxy(nil, func(r Report) { reports <- r }))
	defer proxy.Close()
	proxy.SetDisk(Disk{Stalled: true})
	l := must(connect(proxy.listener.Addr().String()))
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
	proxy.SetDisk(Disk{})
	<-passed
}

func TestAReadDelayTouchesOnlyTheDataFiles(t *testing.T) {
	const delay = 20 * time.Millisecond
	p := must(Platform(t.TempDir(), "", delay, false))
	file := must(p.DataFS.Open("fs.go"))
	defer file.Close()
	began := time.Now()
	must(file.ReadAt(make([]byte, 1), 0))
	if took := time.Since(began); took < delay {
		t.Errorf("a read took only %v", took)
	}
	p.DataFS = nil
	if !reflect.ValueOf(p).IsZero() {
		t.Errorf("the rest of the platform is %+v", p)
	}
}
