package transport

import (
	"context"
	"net"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

// multiplexed reports whether a connection of the control lane speaks HTTP/2, given who dialed it and the other end's program.
// That may be of any version, since this lane is how two nodes learn that they cannot run together.
// Both ends of such a one always read. So they can leave it to TCP to tell a broken network from a node that is slow.
func multiplexed(from ranges.NodeID, other wire.Versions) bool {
	return from != 0 && other.Binary >= version.V0_3
}

type multiplexedConn struct{ net.Conn }

// Multiplexed tells package rpc to speak HTTP/2.
func (multiplexedConn) Multiplexed() bool { return true }

// A controlListener presents the control lane as a net.Listener.
type controlListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed <-chan struct{}
	close  context.CancelFunc
}

func newControlListener(ctx context.Context, addr net.Addr) *controlListener {
	ctx, cancel := context.WithCancel(ctx)
	return &controlListener{addr: addr, conns: make(chan net.Conn), closed: ctx.Done(), close: cancel}
}

// lend hands conn to Accept, and returns when it has been closed or ctx ends.
func (l *controlListener) lend(ctx context.Context, conn net.Conn, account *quota.Account) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	select {
	case l.conns <- &controlConn{Conn: conn, account: account, release: release}:
		<-ctx.Done()
	case <-l.closed:
	}
}

func (l *controlListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *controlListener) Close() error {
	l.close()
	return nil
}

func (l *controlListener) Addr() net.Addr { return l.addr }

type controlConn struct {
	net.Conn
	account *quota.Account
	release context.CancelFunc
}

// Account lets the HTTP server charge the connection for what it holds.
func (c *controlConn) Account() *quota.Account { return c.account }

func (c *controlConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
