package resp

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

// A closeWatcher signals each Close of a connection.
type closeWatcher struct {
	net.Listener
	closes chan bool
}

type watchedConn struct {
	net.Conn
	closes chan bool
}

func (w closeWatcher) Accept() (net.Conn, error) {
	socket, err := w.Listener.Accept()
	return watchedConn{socket, w.closes}, err
}

func (c watchedConn) Close() error {
	c.closes <- true
	return c.Conn.Close()
}

func TestAnEvictedConnectionDoesNotWaitForItsCommands(t *testing.T) {
	// The reader waits for input in the first case, and for room in the second.
	for _, budget := range []int64{64 << 20, 64 << 10} {
		begun, proceed, closes := make(chan bool), make(chan bool), make(chan bool, 100)
		begin := sync.OnceFunc(func() { close(begun) })
		d := open(t, func(d *frontend) {
			d.Quota = quota.NewPool(quota.Limits{Connections: 10, Clients: 1, Bytes: budget})
			d.port = closeWatcher{d.port, closes}
			d.fake.before = func(wire.Request, time.Duration) error {
				begin()
				<-proceed
				return nil
			}
		})
		d.dial().send("GET a", "GET b")
		<-begun
		d.dial().script("PING => PONG")
		<-closes // By the pool.
		select {
		case <-closes: // By its own goroutine, which is done with it.
		case <-time.After(30 * time.Second):
			t.Errorf("with a budget of %d bytes, the connection is still kept", budget)
		}
		close(proceed)
		d.stop()
	}
}
