package e2e

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A frozenCable passes connections on to a node, and can lose what the node sends, or is sent.
type frozenCable struct {
	net.Listener
	losesAnswers atomic.Bool
	losesInput   atomic.Bool
	conns        sync.Map
}

func newFrozenCable(t *testing.T) *frozenCable {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return &frozenCable{Listener: l}
}

// prepare has n's clients come through the cable.
func (f *frozenCable) prepare(n *localcluster.Node) error {
	n.Advertise = f.Addr().String()
	go f.serve(n.Listen)
	return nil
}

func (f *frozenCable) serve(to string) {
	for near, err := f.Accept(); err == nil; near, err = f.Accept() {
		far, err := net.Dial("tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		f.conns.Store(near, far)
		go passUnless(&f.losesInput, far, near)
		go passUnless(&f.losesAnswers, near, far)
	}
}

func passUnless(loses *atomic.Bool, to, from net.Conn) {
	defer to.Close()
	buf := make([]byte, 64<<10)
	for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
		if !loses.Load() {
			_, _ = to.Write(buf[:n])
		}
	}
}

// breakAll closes the connections so far. Later ones work.
func (f *frozenCable) breakAll() {
	f.conns.Range(func(near, far any) bool {
		near.(net.Conn).Close()
		far.(net.Conn).Close()
		return true
	})
	f.losesAnswers.Store(false)
	f.losesInput.Store(false)
}
