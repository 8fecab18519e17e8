package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/codec"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/rawio"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// Each lane has its own limit, so that clients cannot crowd out peers.
	maxConnsPerLane = 4096

	// maxGreeting bounds the connections that have not said hello. A newcomer
	// evicts the oldest, so idle sockets cannot keep anyone out.
	maxGreeting = 2048

	acceptRetry = 50 * time.Millisecond
)

// Services are what a node offers once it belongs to a cluster.
type Services struct {
	Self    Identity
	Clients Handler
	Peers   *Peers

	// Snapshots runs on a goroutine of its own. conn is closed when it returns.
	Snapshots func(from ranges.NodeID, conn net.Conn)
}

// A Server accepts the connections of one port, and sorts them by lane.
type Server struct {
	listener net.Listener
	tls      *tls.Config
	log      *slog.Logger
	logLimit rate.Sometimes
	services atomic.Pointer[Services]
	control  *controlListener
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	open     [wire.LaneControl + 1]atomic.Int32

	// greeting holds the latest connections, each until its hello is read.
	greeting [maxGreeting]atomic.Pointer[net.Conn]
}

// NewServer starts accepting on l. Until Activate, only the control lane is
// open: it is how a node is founded or joins. tlsConfig and log may be nil.
func NewServer(l net.Listener, tlsConfig *tls.Config, log *slog.Logger) *Server {
	s := &Server{listener: l, tls: tlsConfig, log: orDiscard(log), logLimit: rate.Sometimes{First: 10, Interval: time.Second}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.control = newControlListener(s.ctx, l.Addr())
	s.running.Go(s.accept)
	return s
}

func orDiscard(log *slog.Logger) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return log
}

// Control yields the connections of the control lane, for an HTTP server.
func (s *Server) Control() net.Listener { return s.control }

// Activate opens the other lanes.
func (s *Server) Activate(services Services) { s.services.Store(&services) }

// Close closes the port and every connection, and waits until no call into the
// Services is running. Those must therefore not block for ever.
func (s *Server) Close() error {
	s.stop()
	err := s.listener.Close()
	s.running.Wait()
	return err
}

func (s *Server) accept() {
	for n := 0; ; n = (n + 1) % maxGreeting {
		raw, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			// Running out of file descriptors passes, and must not close the port.
			s.complain(s.listener.Addr(), err)
			time.Sleep(acceptRetry)
			continue
		}
		slot := &s.greeting[n]
		if oldest := slot.Swap(&raw); oldest != nil {
			(*oldest).Close()
		}
		s.running.Go(func() {
			defer raw.Close()
			defer context.AfterFunc(s.ctx, func() { raw.Close() })()
			s.serve(rawio.Wrap(raw), func() { slot.CompareAndSwap(&raw, nil) })
		})
	}
}

func (s *Server) complain(remote net.Addr, err error) {
	s.logLimit.Do(func() { s.log.Warn("dropped a connection", "remote", remote, "reason", err) })
}

func (s *Server) serve(raw net.Conn, greeted func()) {
	limitUnacknowledged(raw, longAckTimeout)
	_ = raw.SetDeadline(time.Now().Add(helloTimeout)) // It fails only on a closed connection.
	conn, hello, err := s.readHello(raw)
	greeted()
	services := s.services.Load()
	if err == nil {
		defer s.open[hello.Lane].Add(-1)
		err = s.admit(hello, s.open[hello.Lane].Add(1), PrincipalOf(conn), services)
	}
	if err == nil && hello.Lane.BetweenNodes() {
		var trusted context.Context
		if trusted, err = services.Peers.vouch(hello); err == nil {
			defer context.AfterFunc(trusted, func() { raw.Close() })()
		}
	}
	if err != nil {
		s.refuse(conn, err)
		return
	}
	welcome := wire.Welcome{Clock: clock.Now()}
	if services != nil {
		welcome.Cluster, welcome.Node = services.Self.Cluster, services.Self.Node
	}
	if writeOpening(conn, welcome.Append) != nil || raw.SetDeadline(time.Time{}) != nil {
		return
	}
	switch hello.Lane {
	case wire.LaneClient:
		err = serveClient(s.ctx, conn, services.Clients)
	case wire.LaneRaft, wire.LaneBeat:
		err = services.Peers.receive(conn, hello)
	case wire.LaneSnapshot:
		services.Snapshots(hello.From, conn)
	case wire.LaneControl:
		s.control.lend(s.ctx, conn)
	}
	if errors.Is(err, errBadFrame) || errors.Is(err, codec.ErrMalformed) {
		s.complain(raw.RemoteAddr(), err)
	}
}

// readHello also returns the connection on which to answer, even with an error.
func (s *Server) readHello(raw net.Conn) (net.Conn, wire.Hello, error) {
	conn := raw
	if s.tls != nil {
		conn = tls.Server(raw, s.tls)
	}
	hello, err := readOpening(conn, wire.ReadHello)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		return raw, hello, errors.New("this node needs TLS and a certificate")
	}
	if errors.Is(err, errNotDrover) {
		err = errors.New("this is Drover's native port; Redis and HTTP have ports of their own")
	}
	return conn, hello, err
}

var errNotReady = errors.New("this node is not serving yet: it is starting, or waiting for `drover init` or to join")

// wrongNode is no news to this end: an address outlives the store that had it.
type wrongNode struct{ is, wanted ranges.NodeID }

func (e wrongNode) Error() string { return fmt.Sprintf("this is node %v, not %v", e.is, e.wanted) }

func (s *Server) admit(hello wire.Hello, open int32, who Principal, services *Services) error {
	betweenNodes := hello.Lane.BetweenNodes()
	switch {
	case open > maxConnsPerLane && who.Role != roleNode: // Nodes share two lanes with clients.
		return errors.New("too many connections")
	case hello.Lane == wire.LaneControl:
		return nil
	case betweenNodes && s.tls != nil && who.Role != roleNode:
		return fmt.Errorf("%q does not have a node's certificate", who.Name)
	case services == nil:
		return errNotReady
	case hello.Cluster != services.Self.Cluster && (betweenNodes || hello.Cluster != 0):
		return fmt.Errorf("this node belongs to cluster %v, not %v", services.Self.Cluster, hello.Cluster)
	case hello.To != services.Self.Node && (betweenNodes || hello.To != 0):
		return wrongNode{is: services.Self.Node, wanted: hello.To}
	case betweenNodes && (hello.From == 0 || hello.From == hello.To):
		return fmt.Errorf("%v is not a peer of %v", hello.From, hello.To)
	}
	return nil
}

func (s *Server) refuse(conn net.Conn, reason error) {
	if errors.Is(reason, io.EOF) || errors.Is(reason, net.ErrClosed) {
		return // A port check, or shutdown.
	}
	if _, ordinary := reason.(wrongNode); !ordinary && reason != errNotReady {
		s.complain(conn.RemoteAddr(), reason)
	}
	if writeOpening(conn, wire.Welcome{Refusal: reason.Error(), Disowned: errors.Is(reason, errDisowned)}.Append) != nil {
		return
	}
	// Closing with input unread resets the connection, which can overtake the reason.
	if tcp, ok := socket(conn).(*rawio.Conn); ok && tcp.CloseWrite() == nil {
		_ = tcp.SetDeadline(time.Now().Add(100 * time.Millisecond))
		_, _ = io.CopyN(io.Discard, tcp, readBufferBytes)
	}
}
