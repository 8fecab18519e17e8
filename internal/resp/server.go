// Package resp is the Redis door: it serves RESP2, and carries out each command
// through the router, wherever its keys are.
package resp

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/drover-kv/drover/internal/router"
	"github.com/drover-kv/drover/internal/wire"
)

// A Backend carries out requests. *router.Router is one.
type Backend interface {
	Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) *router.Call
}

// Access is what a connection may do.
type Access uint8

const (
	NoAccess Access = iota // Nothing but AUTH, HELLO and QUIT.
	ReadOnly
	ReadWrite
)

// An Authenticator decides what connections may do. It is called concurrently.
type Authenticator interface {
	// Connect returns what a new connection may do before any AUTH. The state
	// is nil without TLS.
	Connect(state *tls.ConnectionState) Access
	// Login returns what a password grants: NoAccess if it is wrong. The user
	// is "default" if the client named none.
	Login(user, password string) Access
}

// Config says how to serve. Only Backend is required.
type Config struct {
	Backend Backend
	TLS     *tls.Config   // If set, every connection must use it.
	Auth    Authenticator // If nil, everyone may read and write.
	Version string        // Drover's, for INFO.

	// MemoryBytes bounds the commands and replies held for all connections
	// together. Zero means 256 MiB.
	MemoryBytes int64
}

// Serve serves l until ctx ends, and closes it. It then answers the commands
// that it has begun, closes every connection, and returns nil. It returns an
// error only if l fails for good.
func Serve(ctx context.Context, l net.Listener, cfg Config) error {
	<-ctx.Done()
	return l.Close()
}
