package transport

import (
	"context"
	"net"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/rawio"
)

// DialSelf connects to the Server's client lane from within its own process, with a node's rights.
// It does not pass through the Server's port or make a handshake, so no flood of that port can delay it.
func (s *Server) DialSelf(ctx context.Context) (*Conn, error) {
	services := s.services.Load()
	if services == nil {
		return nil, errNotReady
	}
	near, far, err := loopbackPair(ctx)
	if err != nil {
		return nil, err
	}
	s.start(far, s.quota.AdmitPeer(far), func(conn net.Conn, account *quota.Account) {
		_ = serveClient(s.ctx, conn, account, services, &s.grantor) // The Conn reports that it has closed.
	})
	return newConn(rawio.Wrap(near), wire.Welcome{Cluster: services.Self.Cluster, Node: services.Self.Node, Clock: clock.Now()}), nil
}

// loopbackPair returns the two ends of a new connection. It is TCP, for which package rawio has cheaper calls.
func loopbackPair(ctx context.Context) (near, far net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	context.AfterFunc(ctx, func() { l.Close() })
	near, err = new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	for {
		far, err = l.Accept()
		if err != nil {
			near.Close()
			return nil, nil, err
		}
		if far.RemoteAddr().String() == near.LocalAddr().String() {
			return near, far, nil
		}
		far.Close() // Another process has found the port, and must not get a node's rights.
	}
}
