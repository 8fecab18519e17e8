package resp

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/rawio"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/knownbug"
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
	d := open(t, func(d *frontend) { d.Quota, d.Cluster = withBytes(budget), currentCluster{d.fake} })
	c := d.dial()
	c.script("SET k 0 => OK")
	if !d.promises.Make(d.crowd(0), budget/2) {
		t.Fatal("another client got no promise")
	}
	// It ends where the first read does.
	c.send("GETSET k "+strings.Repeat("1", readBufferBytes-len("GETSET k \r\n")), "SET k 2")
	c.expect("-TRYAGAIN", "-TRYAGAIN")
}

func TestAWriteBehindAFullPipelineDoesNotPassOneThatWasRefused(t *testing.T) {
	full, sent, proceed := make(chan bool), make(chan bool), make(chan bool)
	c := open(t, func(d *frontend) {
		d.budget = time.Minute
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			switch {
			case string(req.Value) == "refused":
				<-sent
				return router.ErrNotApplied
			case string(req.Key) == "slow":
				close(full)
				<-proceed
			}
			return nil
		}
	}).dial()
	const keys = maxPipelineBytes / firstForecastBytes
	c.send("SET a refused", "MGET slow"+strings.Repeat(" slo", keys))
	<-full
	c.send("SET a 2")
	close(sent)
	c.expect("-TRYAGAIN")
	time.Sleep(doubtTime)
	close(proceed)
	c.expect("[nil"+strings.Repeat(" nil", keys)+"]", "-TRYAGAIN")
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
	came, wake := make(chan bool), make(chan bool)
	c := open(t, func(d *frontend) {
		d.port = tappedPort{d.port, func(_ *rawio.Conn, read []byte) {
			if bytes.Contains(read, []byte("second")) {
				close(came)
				<-wake
			}
		}}
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Value) == "refused" {
				<-came
				return router.ErrNotApplied
			}
			return nil
		}
	}).dial()
	c.script("GET a => nil\nGET a => nil")
	c.send("SET a refused")
	time.Sleep(5 * quietTime)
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
	sockets, read := make(chan *rawio.Conn, 1), make(chan bool)
	var once sync.Once
	c := open(t, func(d *frontend) {
		d.budget, d.fake.data["big"] = time.Minute, []byte(value)
		d.port = tappedPort{d.port, func(socket *rawio.Conn, _ []byte) { once.Do(func() { sockets <- socket }) }}
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			switch string(req.Value) {
			case "refused":
				return router.ErrNotApplied
			case "slow": // So that the replies are taken together.
				time.Sleep(10 * quietTime)
			case "last":
				close(read)
			}
			return nil
		}
	}).dial()
	c.send(slices.Concat([]string{"SET b slow"}, slices.Repeat([]string{"GET big"}, reads), []string{"SET a refused"})...)
	for socket := <-sockets; socket.Stalls() == 0; {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(5 * quietTime)
	c.send("SET a 2", "SET b last")
	<-read
	c.expect(slices.Concat([]string{"OK"}, slices.Repeat([]string{"'" + value + "'"}, reads), []string{"-TRYAGAIN", "-TRYAGAIN", "OK"})...)
	for deadline := time.Now().Add(maxDoubtTime / 2); ; {
		time.Sleep(5 * quietTime)
		c.send("SET a 3")
		if reply := c.reply(); reply == "OK" {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("a client that has been told still gets %s", reply)
		}
	}
}

func TestAClientThatWaitsForEachReplyMayRepeatAWriteAtOnce(t *testing.T) {
	plain := open(t, fickle).dial()
	overTLS := secure(t, open(t, func(d *frontend) { fickle(d); useTLS(d) }).dial().Conn)
	for i := range 60 {
		for _, c := range []*client{plain, overTLS} {
			c.script("SET a refused => -TRYAGAIN")
			c.sendRaw(encode("SET", "a", strings.Repeat("v", i%4*20<<10)))
			c.expect("OK")
		}
	}
}

// A tardyPort's sockets call hold before they write a refusal.
type (
	tardyPort struct {
		net.Listener
		hold func()
	}
	tardySocket struct {
		*rawio.Conn
		hold func()
	}
)

func (p tardyPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tardySocket{rawio.Wrap(conn).(*rawio.Conn), p.hold}, nil
}

func (s tardySocket) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(tryAgain)) {
		s.hold()
	}
	return s.Conn.Write(b)
}

// holdUpRefusal stops the node just before it writes a refusal, until another write of the key has been read.
func holdUpRefusal(t *testing.T, greeting string) {
	held, read := make(chan bool), make(chan bool)
	var once sync.Once
	c := open(t, func(d *frontend) {
		d.port = tardyPort{d.port, func() {
			once.Do(func() { close(held) })
			<-read
		}}
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			switch string(req.Value) {
			case "refused":
				return router.ErrNotApplied
			case "last":
				close(read)
			}
			return nil
		}
	}).dial()
	c.script(greeting)
	c.send("SET a refused")
	<-held
	time.Sleep(5 * quietTime)
	c.send("SET a 2", "SET b last")
	c.expect("-TRYAGAIN", "-TRYAGAIN", "OK")
}

func TestAWriteDoesNotPassARefusalThatIsHeldUpOnItsWayOut(t *testing.T) {
	holdUpRefusal(t, "GET a => nil\nGET a => nil")
}

func TestAFirstPipelineDoesNotPassARefusalThatIsHeldUpOnItsWayOut(t *testing.T) {
	if knownbug.Expect(t, "write-passes-a-held-up-refusal", "reply 1 is OK") {
		return
	}
	holdUpRefusal(t, "GET a => nil")
}

// The client has been told of the first refusal for over a second. The reply to the next waits behind a slow one.
func TestAWriteDoesNotPassALaterRefusalThatHasNotLeft(t *testing.T) {
	if knownbug.Expect(t, "write-passes-a-later-refusal", "has passed a refusal") {
		return
	}
	d := doubts{pipelines: true}
	write := func(place uint64) *command {
		c := &command{op: wire.Put, place: place, parts: make([]part, 1)}
		c.parts[0].Key = []byte("a")
		d.check(c)
		return c
	}
	refused := write(1)
	refused.fail(tryAgain, "refused")
	d.add(refused)
	d.answered = 1
	d.told()
	d.add(write(3))
	d.heard(d.keys["a"].toldAt.Add(doubtTime), false, false)
	if write(4).failed == "" {
		t.Error("a write has passed a refusal whose reply has not left")
	}
}
