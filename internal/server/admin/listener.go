package admin

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/drover-kv/drover/internal/net/quota"
)

// writeStall is how long a caller may take over one write of an answer.
const writeStall = time.Minute

// Listener gives each connection of the --http port an account in pool, and secures it
// if tlsConfig is not nil.
func Listener(l net.Listener, tlsConfig *tls.Config, pool *quota.Pool) net.Listener {
	return &boundedListener{Listener: l, tls: tlsConfig, pool: pool}
}

type boundedListener struct {
	net.Listener
	tls  *tls.Config
	pool *quota.Pool
}

func (l *boundedListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &boundedConn{Conn: raw, account: l.pool.AdmitFrom(l.Listener, raw)}
	if l.tls != nil {
		return c.account.Secure(c, l.tls), nil
	}
	return c, nil
}

type boundedConn struct {
	net.Conn
	account *quota.Account
}

// Account is for accountOf.
func (c *boundedConn) Account() *quota.Account { return c.account }

func (c *boundedConn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(writeStall)) // It fails only on a closed connection.
	return c.Conn.Write(b)
}

func (c *boundedConn) Close() error {
	c.account.Close()
	return c.Conn.Close()
}
