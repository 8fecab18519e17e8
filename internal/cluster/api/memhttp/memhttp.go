// Package memhttp serves HTTP over pipes. A test can then run on the clock of package synctest,
// where no call runs out of time because the machine is busy.
package memhttp

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"
)

// A Network has a server at some addresses. The zero Network has none.
type Network struct{ listeners sync.Map }

// Serve has h answer at addr until the test ends.
func (n *Network) Serve(t testing.TB, addr string, h http.Handler) {
	l, server := &listener{make(chan net.Conn), make(chan struct{})}, &http.Server{Handler: h}
	n.listeners.Store(addr, l)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
}

// Dial connects to the server at addr.
func (n *Network) Dial(_ context.Context, addr string) (net.Conn, error) {
	if found, ok := n.listeners.Load(addr); ok {
		l := found.(*listener)
		near, far := net.Pipe()
		select {
		case l.accepted <- far:
			return near, nil
		case <-l.closed:
		}
	}
	return nil, errors.New("no route")
}

type listener struct {
	accepted chan net.Conn
	closed   chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { close(l.closed); return nil }
func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
