package resp

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// wantNoShiftedReply reads as phpredis 5 does, which takes only the first byte of an error of SCAN.
func wantNoShiftedReply(t *testing.T, options ...string) {
	for _, cursor := range []string{"7", fmt.Sprint(silentCursor)} {
		c := open(t, nil).dial()
		c.script("MSET a 1 b 2 => OK")
		c.sendRaw(encode(append([]string{"SCAN", cursor}, options...)...))
		c.in.ReadByte()
		c.sendRaw(encode("GET", "a"))
		if rest, _ := c.in.ReadString('\n'); !strings.HasPrefix(rest, "ERR invalid") && !strings.HasPrefix(rest, "TRYAGAIN ") {
			t.Errorf("the error is %q", rest)
		}
		c.sendRaw(encode("GET", "b"))
		if got := c.reply(); got != "closed" {
			t.Errorf("GET b got the reply to another command: %s", got)
		}
	}
}

func TestPhpredisGetsNoShiftedReplyAfterAFailedScan(t *testing.T) {
	wantNoShiftedReply(t, "COUNT", "10", "MATCH", "*")
}

func TestPhpredisGetsNoShiftedReplyAfterAScanThatOthersSendToo(t *testing.T) {
	wantNoShiftedReply(t, "MATCH", "*")
	wantNoShiftedReply(t, "COUNT", "10")
	wantNoShiftedReply(t, "MATCH", "*", "TYPE", "string")
	wantNoShiftedReply(t)
}

func TestOtherClientsKeepTheirConnectionsAfterAFailedScan(t *testing.T) {
	d := open(t, nil)
	for _, steps := range [][]string{
		{"SCAN 0 COUNT 10 MATCH * => ['0' []]"},
		{"SCAN 7 MATCH * COUNT 10 => -ERR"},
		{"scan 7 COUNT 10 MATCH * => -ERR"},
		{"SCAN 7 count 10 match * => -ERR"},
		{"SCAN 7 COUNT 10 MATCH * => -ERR\nPING => PONG"},
		{"MULTI => -ERR\nSCAN 0 => -ERR\nEXEC => -ERR"},
		{"MULTI => -ERR", "scan 0 => -ERR", "DISCARD => -ERR"},
		{"SELECT 1 => -ERR", "GET a => -ERR", "SELECT 0 => OK"},
		{"CLIENT SETINFO LIB-NAME jedis => OK", "SELECT 1 => -ERR", "SCAN 0 => -ERR", "SELECT 0 => OK"},
		{"CLIENT SETINFO LIB-NAME jedis => OK", "SCAN 7 COUNT 10 MATCH * => -ERR"},
	} {
		c := d.dial()
		for _, step := range append(steps, "PING => PONG") {
			var request string
			var replies []string
			for line := range strings.SplitSeq(step, "\n") {
				command, reply, _ := strings.Cut(line, " => ")
				request, replies = request+encode(strings.Fields(command)...), append(replies, reply)
			}
			c.sendRaw(request)
			c.expect(replies...)
		}
	}
}

func TestAClientThatSendsMoreWhileItsScanRunsKeepsItsConnection(t *testing.T) {
	began, written := make(chan struct{}), make(chan struct{})
	c := open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if req.Op != wire.Scan {
				close(written)
				return nil
			}
			close(began)
			<-written
			return errors.New("no leader")
		}
	}).dial()
	c.sendRaw(encode("SCAN", "0", "MATCH", "a*"))
	<-began
	c.sendRaw(encode("SET", "b", "1"))
	c.expect("-TRYAGAIN", "OK")
	c.script("PING => PONG")
}

func TestNothingAppliesBehindTheLastReply(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	defer lender.Close()
	for _, secure := range []bool{false, true} {
		d := open(t, func(d *frontend) {
			if secure {
				d.TLS = &tls.Config{Certificates: lender.TLS.Certificates}
			}
		})
		c := d.dial()
		if secure {
			c = newClient(t, tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true}))
		}
		c.sendRaw(encode("SCAN", "7"))
		c.expect("-ERR", "closed")
		c.sendRaw(encode("SET", "a", "1"))
		c.Close()
		for d.Quota.Usage().Clients > 0 {
			time.Sleep(time.Millisecond)
		}
		d.stop()
		if len(d.fake.data) > 0 {
			t.Errorf("it has written %q", d.fake.data)
		}
	}
}

func TestAScanThatFindsNoMemoryEndsTheConnectionToo(t *testing.T) {
	c := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial()
	c.sendRaw(encode("SCAN", "0", "MATCH", strings.Repeat("a", 1<<19), "TYPE", "string"))
	c.expect("-TRYAGAIN", "closed")
}

// The pool of redis-py looks at a connection before it uses it again, and replaces one that has ended.
func TestTheEndOfTheConnectionComesWithTheErrorOfAScan(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can send them together")
	}
	d, late := open(t, nil), 0
	for range 300 {
		c := d.dial()
		socket, _ := c.Conn.(*net.TCPConn).SyscallConn()
		began := time.Now()
		c.sendRaw(encode("SCAN", "7"))
		socket.Read(func(fd uintptr) bool {
			var b [512]byte
			for n := -1; n < 0 && time.Since(began) < time.Minute; {
				n, _ = syscall.Read(int(fd), b[:])
			}
			if n, _ := syscall.Read(int(fd), b[:]); n != 0 && time.Since(began) < 100*time.Millisecond { // Later, TCP may have stopped waiting.
				late++
			}
			return true
		})
		c.Close()
	}
	if late > 0 {
		t.Errorf("%d connections were still open", late)
	}
}

func TestPhpredisGetsNoShiftedReplyAfterAScanOfAnotherType(t *testing.T) {
	d, full := open(t, nil), open(t, func(d *frontend) { d.Quota = withBytes(1) })
	for _, name := range []string{"HSCAN", "SSCAN", "ZSCAN"} {
		for _, options := range [][]string{nil, {"MATCH", "a*"}, {"COUNT", "10", "MATCH", "a*"}} {
			c := d.dial()
			c.sendRaw(encode(append([]string{name, "key", "0"}, options...)...))
			c.expect("-ERR")
			c.sendRaw(encode("PING"))
			c.expect("closed")
		}
		c := d.dial()
		for _, args := range [][]string{{strings.ToLower(name), "key", "0"}, {name, "key", "0", "MATCH", "a*", "COUNT", "10"}, {name, "key"}} {
			c.sendRaw(encode(args...))
			c.expect("-ERR")
		}
		c.script("PING => PONG")
	}
	c := full.dial()
	c.sendRaw(encode("HSCAN", strings.Repeat("a", 1<<19), "0"))
	c.expect("-TRYAGAIN", "closed")
}

// The connection must last while it refuses commands that a new one would carry out, and no longer.
func TestPhpredisGetsNoShiftedReplyOnceItsCommandsAreServedAgain(t *testing.T) {
	d := open(t, nil)
	for begin, end := range map[string][]string{"SELECT 1": {"SELECT", "0"}, "MULTI": {"DISCARD"}} {
		for _, behind := range []string{"", encode("SET", "a", "1")} {
			c := d.dial()
			c.script(begin + " => -ERR")
			c.sendRaw(encode("SCAN", "0"))
			c.expect("-ERR")
			c.script("SET a 1 => -ERR")
			c.sendRaw(encode(end...) + behind)
			c.expect("-TRYAGAIN", "closed")
		}
	}
	d.dial().script("GET a => nil")
}

// It would take a PONG for the OK of a later write, or for a value.
func TestPhpredisGetsOnlyErrorsAfterAScanInAnotherDatabase(t *testing.T) {
	c := open(t, nil).dial()
	c.script("SELECT 1 => -ERR")
	c.script("PING => PONG")
	c.sendRaw(encode("SCAN", "0"))
	c.expect("-ERR")
	c.script("PING => -ERR\nECHO a => -ERR\nCLIENT ID => -ERR\nMULTI => -ERR\nSELECT 0 => -ERR\nDISCARD => -ERR")
	c.sendRaw(encode("SELECT", "0"))
	c.expect("-TRYAGAIN", "closed")
}

func TestPhpredisGetsNoOKForAQuitAfterAScan(t *testing.T) {
	for _, first := range []string{"SELECT 1", "MULTI"} {
		c := open(t, nil).dial()
		c.script(first + " => -ERR")
		c.sendRaw(encode("SCAN", "0"))
		c.expect("-ERR")
		c.sendRaw(encode("QUIT"))
		c.expect("-TRYAGAIN", "closed")
	}
}
