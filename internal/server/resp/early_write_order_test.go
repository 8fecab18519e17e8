package resp

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/rawio"
	"github.com/drover-kv/drover/internal/routing/router"
)

// In these tests a write reaches the node before the refusal of an earlier one leaves, and something keeps the two apart.

// A tappedPort shows a test its sockets, and what is read from them before the node sees it.
type (
	tappedPort struct {
		net.Listener
		tap func(*rawio.Conn, []byte)
	}
	tappedSocket struct {
		*rawio.Conn
		tap func(*rawio.Conn, []byte)
	}
)

func (p tappedPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tappedSocket{rawio.Wrap(conn).(*rawio.Conn), p.tap}, nil
}

func (s tappedSocket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.tap(s.Conn, b[:n])
	return n, err
}

// A batchedConn sends nothing while it has a batch.
type batchedConn struct {
	net.Conn
	batch *bytes.Buffer
}

func (c *batchedConn) Write(b []byte) (int, error) {
	if c.batch != nil {
		return c.batch.Write(b)
	}
	return c.Conn.Write(b)
}

func useTLS(d *frontend) {
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	lender.Close()
	d.TLS = &tls.Config{Certificates: lender.TLS.Certificates}
}

func secure(t *testing.T, socket net.Conn) *client {
	return newClient(t, tls.Client(socket, &tls.Config{InsecureSkipVerify: true}))
}

// crowd has another client hold so many bytes.
func (d *frontend) crowd(bytes int) *quota.Account {
	near, far := net.Pipe()
	other := d.Quota.Admit(near)
	other.Hold(bytes)
	d.Cleanup(func() {
		other.Hold(-bytes)
		other.Close()
		far.Close()
	})
	return other
}

func TestAWriteDoesNotPassAGetSetThatWaitedForRoom(t *testing.T) {
	const budget = 16 << 20
	d := open(t, func(d *frontend) { d.Quota = withBytes(budget) })
	c := d.dial()
	c.script("SET k 0 => OK")
	if !d.promises.Make(d.crowd(0), budget/2) {
		t.Fatal("another client got no promise")
	}
	// It ends where the first read does.
	c.send("GETSET k "+strings.Repeat("1", readBufferBytes-len("GETSET k \r\n")), "SET k 2")
	c.expect("-TRYAGAIN", "-TRYAGAIN")
}

func TestAWriteInTheNextTLSRecordDoesNotPassOneThatWasRefusedForLackOfMemory(t *testing.T) {
	const budget = 1 << 20
	d := open(t, func(d *frontend) {
		useTLS(d)
		d.Quota, d.port = withBytes(budget), heldPort{d.port}
	})
	socket := &batchedConn{Conn: d.dial().Conn}
	c := secure(t, socket)
	c.script("SET k 0 => OK")
	d.crowd(budget)
	var both bytes.Buffer
	socket.batch = &both
	c.sendRaw(encode("SET", "k", strings.Repeat("1", 40<<10)))
	c.sendRaw(encode("SET", "k", strings.Repeat("2", 15<<10)))
	socket.batch = nil
	if _, err := both.WriteTo(socket); err != nil {
		t.Fatal(err)
	}
	c.expect("-TRYAGAIN", "-TRYAGAIN")
}

// The reader had been waiting on an empty socket, and wakes only after the reply has left.
func TestAWriteThatCameDuringAPauseDoesNotPassOneThatWasRefused(t *testing.T) {
	begun, came, wake := make(chan bool), make(chan bool), make(chan bool)
	c := open(t, func(d *frontend) {
		d.port = tappedPort{d.port, func(_ *rawio.Conn, read []byte) {
			if bytes.Contains(read, []byte("second")) {
				close(came)
				<-wake
			}
		}}
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Value) == "refused" {
				close(begun)
				<-came
				return router.ErrNotApplied
			}
			return nil
		}
	}).dial()
	c.script("GET a => nil\nGET a => nil")
	c.send("SET a refused")
	<-begun
	c.send("SET a second")
	first := c.reply()
	close(wake)
	if second := c.reply(); first != "-TRYAGAIN" || second != "-TRYAGAIN" {
		t.Errorf("the replies are %s and %s", first, second)
	}
}

func TestAWriteDoesNotPassARefusalThatWaitsBehindLongReplies(t *testing.T) {
	const reads = 24
	value := strings.Repeat("v", wire.MaxValueBytes)
	c := open(t, func(d *frontend) {
		d.budget, d.fake.data["big"] = time.Minute, []byte(value)
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			switch string(req.Value) {
			case "refused":
				return router.ErrNotApplied
			}
			return nil
		}
	}).dial()
	c.send(slices.Concat(slices.Repeat([]string{"GET big"}, reads), []string{"PING", "SET a refused"})...)
	c.in.Peek(1) // The node is writing them.
	time.Sleep(5 * moment)
	c.send("SET a 2", "SET b last")
	time.Sleep(5 * moment)
	c.expect(slices.Concat(slices.Repeat([]string{"'" + value + "'"}, reads), []string{"PONG", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN"})...)
	c.script("SET a 3 => OK")
}

func TestAClientThatHasReadItsRepliesMayRepeatAWriteAtOnce(t *testing.T) {
	plain := open(t, fickle).dial()
	overTLS := secure(t, open(t, func(d *frontend) { fickle(d); useTLS(d) }).dial().Conn)
	for i := range 60 {
		for _, c := range []*client{plain, overTLS} {
			c.script([]string{"SET a refused => -TRYAGAIN", "SET a refused => -TRYAGAIN\nGET b => -TRYAGAIN"}[i/4%2])
			c.sendRaw(encode("SET", "a", strings.Repeat("v", i%4*20<<10)))
			c.expect("OK")
		}
	}
}
