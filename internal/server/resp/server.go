// Package resp is the Redis frontend: it serves RESP2 and RESP3, and carries out each command
// through the router, wherever its keys are.
//
// A connection's commands take effect in the order sent, whatever their keys: see pipeline.
// An error that
// starts with UNKNOWN means that the command may have been applied; any other means
// that none of it was, or will be, unless a script has raised it. quirks.go has two exceptions to that spelling.
//
// The caller supplies a Backend, which is a router.Router or stands in front of one, and a Cluster.
package resp

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/rawio"
	"github.com/drover-kv/drover/internal/routing/router"
)

// A Backend carries out requests. *router.Router is one.
type Backend interface {
	StartFor(party admission.Party, req wire.Request, timeout time.Duration, done func(wire.Response, error))
	Push(cmd *router.Command, now clock.Time)
}

// A Cluster knows what no single range does. It is called concurrently.
type Cluster interface {
	// SaveCursor returns a number other than zero, by which any node can find key for a while.
	SaveCursor(key []byte) uint64
	// FindCursor returns the key that a cursor stands for. It is not found if it was never
	// issued or has been forgotten. An error means that there is no telling just now.
	FindCursor(ctx context.Context, cursor uint64) (key []byte, found bool, err error)
	// EstimateKeys returns about how many keys there are. It may miss a few in each range.
	EstimateKeys(ctx context.Context) (int64, error)
	// StretchEnd returns the first key of a range that lies a few ranges after from, or nil if
	// there is none. It is always greater than from, however stale. It does not block.
	StretchEnd(from []byte) []byte
	// ClusterVersion returns the latest that the node has heard of, or zero if it has yet to join. It does not block.
	ClusterVersion() version.Version
}

// Access is what a connection may do.
type Access uint8

const (
	NoAccess Access = iota // Nothing but AUTH, HELLO and QUIT.
	ReadOnly
	ReadWrite
	Limited // ReadWrite, within Config.Rights. Only an Authenticator uses this value.
)

// An Authenticator decides what connections may do. It is called concurrently.
type Authenticator interface {
	// Connect returns what a new connection may do before any AUTH. The state
	// is nil without TLS.
	Connect(state *tls.ConnectionState) Access
	// Login returns what a password grants: NoAccess if it is wrong. The user
	// is "default" if the client named none.
	Login(user, password string) Grant
}

// A Grant is what a connection keeps in place of its password.
type Grant struct {
	Access     Access
	Credential string // Names the password's holder. Any role may see it.
	Name       string // For Config.Rights.
	// Recheck returns what the password grants now. A connection that goes on
	// sending commands asks about once a second, so a password can be withdrawn.
	Recheck func() Access
}

// Config says how to serve. Only Backend and Cluster are required, and Audience if clients may subscribe.
type Config struct {
	Backend      Backend
	Cluster      Cluster
	Audience     *Audience
	ReplyBatcher *ReplyBatcher // Saves wake-ups, if it brackets the answers of Backend.
	TLS          *tls.Config   // If set, every connection must use it.
	Auth         Authenticator // If nil, everyone may read and write.
	Version      string        // Drover's, for INFO.
	Quota        *quota.Pool   // Bounds the connections, and the commands and replies that they hold.
	Observe      func(Replies) // Is told of replies as they leave, concurrently. It must not block.
	Connections  *atomic.Int64 // Is kept at the number of open connections.

	// Rights returns those of a Limited connection, or nil if the node cannot tell yet. It must not block.
	Rights func(name string) *rights.Rights
	// Audit logs who deletes a span of keys, or returns false if it has found no room for that in time. It may be nil.
	Audit func(wait time.Duration, credential, message string, args ...any) bool
	Log   *slog.Logger

	// DateError returns what to add to this machine's date. It may be nil, and must not block.
	DateError func() time.Duration

	// StopBy says, once serving has ended, until when clients may take their replies. They have at least a command's time.
	StopBy func() time.Time
}

// limits are the bounds that tests shrink.
type limits struct {
	budget time.Duration // For carrying out a command. Common clients give up at 3 s.
	stall  time.Duration // For a client to log in, finish a command, or take a reply.
	idle   time.Duration // Between commands.
}

type server struct {
	Config
	limits
	lastID   atomic.Int64
	pauses   *pauseWatch
	unstored *unstored
	roster   roster
	figures  figures
	blocked  *blocked
	hub      *hub
	busy     busyKeys
	late     lateBatches

	// matching holds a token for each costly page of keys that is being matched. Those may have a quarter of the cores.
	matching chan struct{}
	// counting holds a token for each stretch of ranges that a DBSIZE reads beside its own.
	counting chan struct{}
	// refusing holds a token for each reader that is refusing commands behind a failure. Those may have a quarter too.
	refusing chan struct{}
	promises quota.Promises
}

// Serve serves l until ctx ends, and closes it. It then answers the commands
// that it has read, closes every connection, and returns nil. It returns an
// error only if l fails for good.
func Serve(ctx context.Context, l net.Listener, cfg Config) error {
	return newServer(cfg).serve(ctx, l)
}

func newServer(cfg Config) *server {
	cfg.Quota = quota.OrDefault(cfg.Quota)
	if cfg.ReplyBatcher == nil {
		cfg.ReplyBatcher = new(ReplyBatcher)
	}
	quarter := max(1, runtime.GOMAXPROCS(0)/4)
	if cfg.Connections == nil {
		cfg.Connections = new(atomic.Int64)
	}
	if cfg.StopBy == nil {
		cfg.StopBy = time.Now
	}
	s := &server{
		Config: cfg, pauses: newPauseWatch(), matching: make(chan struct{}, quarter), refusing: make(chan struct{}, quarter), counting: make(chan struct{}, countingTurns),
		unstored: newUnstored(), roster: roster{listings: map[int64]*listing{}},
		limits: limits{budget: 2500 * time.Millisecond, stall: 30 * time.Second, idle: time.Hour},
	}
	s.busy.seed, s.late.seed, s.late.pipes = maphash.MakeSeed(), maphash.MakeSeed(), map[opening][]*pipeline{}
	s.blocked, s.hub = &blocked{server: s, pollers: map[string]*poller{}}, newHub(s)
	return s
}

func (s *server) serve(ctx context.Context, l net.Listener) error {
	watching, stopWatching := context.WithCancel(context.Background())
	defer stopWatching() // Only once the last command has been read.
	go s.pauses.run(watching)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer l.Close()
	context.AfterFunc(ctx, func() { l.Close() })
	go s.unstored.run(ctx, s.ownShelf())
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			account := s.Quota.AdmitFrom(l, socket)
			s.Connections.Add(1)
			running.Go(func() {
				defer s.Connections.Add(-1)
				s.serveConn(ctx, rawio.Wrap(socket), account)
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(50 * time.Millisecond) // Out of file descriptors, most likely.
		}
	}
}

func (s *server) observe(r Replies) {
	s.figures.commands.Add(int64(r.Count))
	if s.Observe != nil {
		s.Observe(r)
	}
}
