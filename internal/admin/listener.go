package admin

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

const (
	maxConns = 512

	// writeStall is how long a caller may take over one write of an answer.
	writeStall = time.Minute
)

// Listener bounds the connections of the --http port, and secures them if
// tlsConfig is not nil. At the limit a newcomer evicts whoever was answered
// longest ago, so that idle sockets cannot keep out a health check.
func Listener(l net.Listener, tlsConfig *tls.Config) net.Listener {
	l = &boundedListener{Listener: l, limit: maxConns}
	if tlsConfig != nil {
		return tls.NewListener(l, tlsConfig)
	}
	return l
}

type boundedListener struct {
	net.Listener
	limit int

	mu   sync.Mutex
	open list.List // Of *boundedConn, the quietest first.
}

func (l *boundedListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open.Len() >= l.limit {
		l.open.Remove(l.open.Front()).(*boundedConn).Conn.Close()
	}
	c := &boundedConn{Conn: raw, from: l}
	c.place = l.open.PushBack(c)
	return c, nil
}

type boundedConn struct {
	net.Conn
	from  *boundedListener
	place *list.Element
}

func (c *boundedConn) Write(b []byte) (int, error) {
	c.from.mu.Lock()
	c.from.open.MoveToBack(c.place)
	c.from.mu.Unlock()
	_ = c.SetWriteDeadline(time.Now().Add(writeStall)) // It fails only on a closed connection.
	return c.Conn.Write(b)
}

func (c *boundedConn) Close() error {
	c.from.mu.Lock()
	c.from.open.Remove(c.place)
	c.from.mu.Unlock()
	return c.Conn.Close()
}
