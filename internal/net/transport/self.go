package transport

import (
	"context"
	"net"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

// DialSelf connects to the node's own client lane, with a node's rights, through a pair of streams in
// memory. It does not pass through the Server's port or make a handshake, so no flood of that port can delay it.
func (p *Peers) DialSelf(context.Context) (*Conn, error) {
	server := p.server.Load()
	if server == nil {
		return nil, errNotReady
	}
	near, far := p.newStream(), p.newStream()
	near.twin, far.twin = far, near
	server.start(far, server.quota.AdmitPeer(far), func(conn net.Conn, account *quota.Account) {
		_ = serveClient(server.ctx, conn, wire.Hello{From: p.cfg.Self.Node, Versions: ownVersions}, account, server.services.Load()) // The Conn reports that it has closed.
	})
	return newConn(near, wire.Welcome{Cluster: p.cfg.Self.Cluster, Node: p.cfg.Self.Node, Clock: clock.Now()}), nil
}
