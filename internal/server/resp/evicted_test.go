package resp

import (
	"crypto/tls"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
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

// Nothing bounds how many such connections there are.
func TestAnEvictedConnectionKeepsNoBufferWhileItsCommandWaits(t *testing.T) {
	proceed := make(chan bool)
	defer close(proceed)
	var freed atomic.Bool
	d := open(t, func(d *frontend) {
		useTLS(d)
		cfg := d.TLS.Clone()
		d.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			runtime.SetFinalizer(hello.Conn, func(any) { freed.Store(true) }) // Only TLS refers to that.
			return cfg, nil
		}
		d.Quota = quota.NewPool(quota.Limits{Connections: 10, Clients: 1, Bytes: 64 << 20})
		d.fake.before = func(wire.Request, time.Duration) error { <-proceed; return nil }
	})
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(moment) {
			if time.Since(began) > 30*time.Second {
				t.Fatal(what)
			}
		}
	}
	secure(t, d.dial().Conn).sendRaw("GET a\r\n" + strings.Repeat("PING\r\n", fullSocketBytes/6))
	var in *readAhead
	d.pauses.mu.Lock()
	for p := range d.pauses.pipes {
		in = p.tcp.(*readAhead)
	}
	d.pauses.mu.Unlock()
	buffered := func() bool {
		in.mu.Lock()
		defer in.mu.Unlock()
		return in.ahead.Cap() > 0
	}
	await("nothing is read ahead", buffered)

	secure(t, d.dial().Conn).script("PING => PONG")
	await("TLS is kept", func() bool { runtime.GC(); return freed.Load() })
	if buffered() {
		t.Error("what was read ahead is kept")
	}
}
