package resp

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// wantPhpredisToThrow reads the reply to a scan as phpredis 5 does. Unless that is a cursor and an array, it returns false, as at the end.
// It throws if a key has no type. tools/clients tries the library itself.
func (c *client) wantPhpredisToThrow(why string, scan ...string) {
	c.Helper()
	c.sendRaw(encode(scan...))
	if first, _ := c.in.ReadString('\n'); first != "*2\r\n" {
		c.Fatalf("%.50q got %q, which passes for the end", scan, first)
	}
	c.expect("'1'")
	if keys, _ := c.in.ReadString('\n'); keys != "*1\r\n" {
		c.Fatalf("%.50q got %q behind its cursor, which passes for the end", scan, keys)
	}
	if line, _ := c.in.ReadString('\n'); !strings.HasPrefix(line, why) {
		c.Errorf("%.50q got %q in place of a key", scan, line)
	}
	c.script("PING => PONG")
}

func TestPhpredisThrowsAtAFailedScanAndStaysInStep(t *testing.T) {
	c := open(t, nil).dial()
	for _, options := range [][]string{nil, {"MATCH", "*"}, {"COUNT", "10"}, {"COUNT", "10", "MATCH", "*"}, {"MATCH", "*", "TYPE", "string"}} {
		c.wantPhpredisToThrow("ERR invalid cursor", append([]string{"SCAN", "7"}, options...)...)
		c.wantPhpredisToThrow("TRYAGAIN: ", append([]string{"SCAN", fmt.Sprint(silentCursor)}, options...)...)
		for _, name := range []string{"HSCAN", "SSCAN", "ZSCAN"} {
			c.wantPhpredisToThrow(errLongKey, append([]string{name, strings.Repeat("k", 5000), "0"}, options...)...)
		}
	}
	c.script("SET text v => OK")
	c.wantPhpredisToThrow("WRONGTYPE", "HSCAN", "text", "0")
	c.script("SELECT 1 => -ERR")
	c.wantPhpredisToThrow(errOtherDB, "SCAN", "0")
	c.script("GET a => -ERR\nSELECT 0 => OK\nGET a => nil")
}

func TestPhpredisThrowsAtAScanThatFindsNoMemory(t *testing.T) {
	c, long := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial(), strings.Repeat("a", 1<<19)
	c.wantPhpredisToThrow("TRYAGAIN: ", "SCAN", "0", "MATCH", long, "TYPE", "string")
	c.wantPhpredisToThrow("TRYAGAIN: ", "HSCAN", long, "0")
}

func TestOtherClientsGetAnOrdinaryErrorForAFailedScan(t *testing.T) {
	d := open(t, nil)
	for _, steps := range [][]string{
		{"SCAN 0 COUNT 10 MATCH * => ['0' []]"},
		{"SCAN 7 MATCH * COUNT 10 => -ERR"},
		{"scan 7 COUNT 10 MATCH * => -ERR"},
		{"SCAN 7 count 10 match * => -ERR"},
		{"SCAN x => -ERR", "SCAN -1 => -ERR", "SCAN 0 COUNT 0 => -ERR", "SCAN => -ERR"},
		{"SET key v => OK", "hscan key 0 => -WRONGTYPE", "HSCAN key 0 MATCH a* COUNT 10 => -WRONGTYPE", "HSCAN key => -ERR"},
		{"SCAN 7 COUNT 10 MATCH * => -ERR\nPING => PONG"},
		{"MULTI => OK", "SCAN 7 => -ERR", "DISCARD => OK"},
		{"COMMAND DOCS => []", "SCAN 7 => -ERR"},
		{"HELLO 4 => -NOPROTO", "SCAN 7 => -ERR"},
		{"CLIENT SETINFO LIB-NAME jedis => OK", "SELECT 1 => -ERR", "SCAN 0 => -ERR", "SELECT 0 => OK"},
		{"CLIENT SETINFO LIB-NAME redis-py => OK", "SCAN 7 COUNT 10 MATCH * => -ERR"},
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

func TestAClientThatSendsMoreWhileItsScanRunsGetsAnOrdinaryError(t *testing.T) {
	began, written := make(chan struct{}), make(chan struct{})
	c := open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			close(began)
			<-written
			return errors.New("no leader")
		}
	}).dial()
	c.sendRaw(encode("SCAN", "0", "MATCH", "a*"))
	<-began
	c.sendRaw(encode("SET", "b", "1"))
	close(written)
	c.expect("-TRYAGAIN", "-TRYAGAIN")
	c.script("PING => PONG")
}

// The node may read a long transaction of redis-py 4 so, which does not greet.
func TestAWatchedExecThatIsSentInStepGetsItsOrdinaryError(t *testing.T) {
	for err, want := range map[error]string{router.ErrNotApplied: "-TRYAGAIN", router.ErrUnknown: "-UNKNOWN"} {
		d := openFailingAtB(t, err)
		c := d.dial()
		for _, line := range []string{"WATCH a => OK", "MULTI => OK", "INCR a => QUEUED", "INCR b => QUEUED"} {
			c.script(line)
		}
		c.sendRaw(encode("EXEC"))
		c.expect(want)
		c.send("SET c 1")
		c.expect("closed")
		d.dial().script("GET c => nil")
	}
}

func TestAFailedExecLeavesOtherClientsTheirConnections(t *testing.T) {
	d := openFailingAtB(t, router.ErrUnknown)
	for greeting, exec := range map[string]string{"PING => PONG": "exec", "CLIENT SETINFO LIB-NAME redis-py => OK": "EXEC", "COMMAND DOCS => []": "EXEC"} {
		c := d.dial()
		c.script(greeting + "\nMULTI => OK\nINCR b => QUEUED")
		c.sendRaw(encode(exec))
		c.expect("-UNKNOWN")
		c.script("PING => PONG")
	}
}

// openFailingAtB returns a node at which all writes of the key b end with err.
func openFailingAtB(t *testing.T, err error) *frontend {
	return open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			return map[bool]error{true: err}[req.Op.Writes() && string(req.Key) == "b"]
		}
	})
}

// thrownByPhpredis returns what the library throws at some code whose writes of b end with err, and its next answer.
func thrownByPhpredis(t *testing.T, err error, code string) string {
	d := openFailingAtB(t, err)
	host, port, _ := net.SplitHostPort(d.addr)
	out, _ := exec.Command("php", "-r", `$r = new Redis(); $r->connect($argv[1], (int) $argv[2]);
		try { `+code+`; } catch (RedisException $e) { echo $e->getMessage(); }
		try { $r->ping(); } catch (RedisException $e) { $r->connect($argv[1], (int) $argv[2]); } echo $r->echo("; in step");`, host, port).CombinedOutput()
	return string(out)
}

func TestPhpredisThrowsAtAFailedCommandThatAnswersWithAnArray(t *testing.T) {
	needPhpredis(t)
	if knownbug.Expect(t, "phpredis-returns-false-for-a-failed-array", "it threw nothing") {
		return
	}
	if got := thrownByPhpredis(t, router.ErrUnknown, `$r->zPopMin("b")`); !strings.HasPrefix(got, unknown) {
		t.Errorf("it threw nothing, and gave %q", got)
	}
}

func needPhpredis(t *testing.T) {
	if err := exec.Command("php", "-r", "new Redis();").Run(); err != nil {
		t.Skip("it needs phpredis: ", err)
	}
}

func TestPhpredisItselfThrowsAtAnUnknownExec(t *testing.T) {
	needPhpredis(t)
	const transaction = `->multi()->set("a", 1)->incr("b")->exec()`
	var silent []string
	for _, code := range []string{
		`$r->pipeline()` + transaction,
		`$r->watch("a"); $r->pipeline()` + transaction,
		`$r->pipeline()` + transaction + `->get("c")->mget(["c", "d"])`,
		`$r->pipeline()` + transaction + transaction + `->multi()->incr("c")->exec()`,
	} {
		got := thrownByPhpredis(t, router.ErrUnknown, code+"->exec()")
		if got == "; in step" {
			silent = append(silent, code)
		} else if !strings.HasPrefix(got, unknown) || !strings.HasSuffix(got, "; in step") {
			t.Fatalf("%s gave %q", code, got)
		}
	}
	if silent != nil {
		t.Errorf("it threw nothing for %q", silent)
	}
}

// The GET fails too. The library throws a pipeline's last error, with the others chained to it.
func TestPhpredisThrowsAtAnUnknownExecAmidAPipeline(t *testing.T) {
	needPhpredis(t)
	const code = `try { $r->pipeline()->multi()->incr("b")->exec()->get("b")->exec(); } catch (RedisException $e) { throw $e->getPrevious() ?? $e; }`
	if got := thrownByPhpredis(t, router.ErrUnknown, code); !strings.HasPrefix(got, unknown) {
		t.Errorf("it gave %q", got)
	}
}

func wantPhpredisToThrowAtALoneExec(t *testing.T, err error, want string) {
	for _, watch := range []string{"", `$r->watch("a");`} {
		// Version 6 returns false, and throws as the program starts again.
		got := thrownByPhpredis(t, err, `$r->setOption(Redis::OPT_READ_TIMEOUT, 2); `+watch+`$r->multi()->incr("b")->exec(); $r->watch("a")`)
		if !strings.HasPrefix(got, want) {
			t.Errorf("it did not throw the error after %q, and gave %q", watch, got)
		}
	}
}

func TestPhpredisDoesNotWaitAfterARefusedExec(t *testing.T) {
	needPhpredis(t)
	wantPhpredisToThrowAtALoneExec(t, router.ErrNotApplied, tryAgain)
}

func TestPhpredisThrowsAtAnUnknownExecOutsideAPipeline(t *testing.T) {
	needPhpredis(t)
	wantPhpredisToThrowAtALoneExec(t, router.ErrUnknown, unknown)
}

// longQueued is the status before the UNKNOWN or TRYAGAIN of an EXEC that came along.
var longQueued = fmt.Sprintf("%-4093s*1", "QUEUED")

// phpredis sends it so within pipeline(), and so do redis-py 4 and redis-rb.
func TestATransactionThatComesAtOnceKeepsItsConnection(t *testing.T) {
	for err, want := range map[error]string{nil: "[1 1]", router.ErrNotApplied: "-TRYAGAIN", router.ErrUnknown: "-UNKNOWN"} {
		c := openFailingAtB(t, err).dial()
		c.script("WATCH a => OK")
		c.sendRaw(encode("MULTI") + encode("INCR", "a") + encode("INCR", "b") + encode("EXEC"))
		c.expect("OK", "QUEUED", map[bool]string{false: "QUEUED", true: longQueued}[err != nil], want)
		c.script("PING => PONG")
	}
}

// A library would send all of it again. The last command waits for the EXEC, or is incomplete.
func TestNoPipelineIsCutBehindAFailedExec(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(time.Second); return router.ErrUnknown }
		})
		multi, exec, next := encode("MULTI")+encode("INCR", "b"), encode("EXEC"), encode("GET", "b")
		for _, pieces := range [][]string{{multi + exec + next, ""}, {multi + exec, next, ""}, {multi, exec, next, ""}, {multi, exec, next[:3], next[3:]}} {
			c := d.dial()
			for _, piece := range pieces[:len(pieces)-1] {
				c.sendRaw(piece)
				time.Sleep(moment)
			}
			c.expect("OK", map[bool]string{true: "QUEUED", false: longQueued}[pieces[0] == multi], "-UNKNOWN")
			c.sendRaw(pieces[len(pieces)-1] + encode("PING"))
			c.expect(map[bool]string{true: "-TRYAGAIN", false: "-UNKNOWN"}[pieces[0] == multi], "PONG")
		}
	})
}

func TestAnExecThatIsRefusedStillGivesTheLastQueued(t *testing.T) {
	c := open(t, nil).dial()
	c.script("WATCH a => OK")
	c.sendRaw(encode("MULTI") + encode("INCR") + encode("INCR", "b") + encode("EXEC") + encode("EXEC") + encode("PING"))
	c.expect("OK", "-ERR", "QUEUED", "-EXECABORT", "-ERR", "PONG")
}

// redis-cli sends the same bytes as phpredis. Its protocol error quotes the line, and in lower case it gets an ordinary one.
func TestARefusedScanOfRedisCLIGivesItsReason(t *testing.T) {
	c := open(t, nil).dial()
	c.wantPhpredisToThrow(tryAgain, "SCAN", fmt.Sprint(silentCursor))
	c.sendRaw(encode("scan", fmt.Sprint(silentCursor)))
	c.expect("-TRYAGAIN")
}

// phpredis 6 throws at an error in place of QUEUED, and takes the replies behind it for those of its next commands.
func TestOnlyExecTellsThatATransactionFoundNoMemory(t *testing.T) {
	c := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial()
	c.sendRaw(encode("MULTI") + encode("SET", "a", strings.Repeat("a", 1<<19)) + encode("INCR", "b") + encode("EXEC") + encode("PING"))
	c.expect("OK", "QUEUED", longQueued, "-TRYAGAIN", "PONG")
	c.script("GET b => nil")
}

func TestOnlyExecTellsAPipelineThatItsPasswordHasLapsed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := dialLapsed(t)
		c.sendRaw(encode("MULTI") + encode("INCR", "a") + encode("EXEC"))
		c.expect("OK", longQueued, "-NOPERM")
	})
}

// The first two have the buffer end just before the EXEC.
func TestNoWayOfSendingATransactionHidesItsErrorFromPhpredis(t *testing.T) {
	start := encode("MULTI") + encode("INCR", "b")
	set := encode("SET", "v", strings.Repeat("x", readBufferBytes-len(start+encode("SET", "v", strings.Repeat("x", 10000)))+10000))
	for _, test := range []struct {
		tls      bool
		commands string
	}{{false, start + set}, {true, start + set}, {false, start + encode("incr", "a")}} {
		for want, err := range map[string]error{"-UNKNOWN": router.ErrUnknown, "-TRYAGAIN": router.ErrNotApplied} {
			d := open(t, func(d *frontend) {
				d.fake.before = func(wire.Request, time.Duration) error { return err }
				if test.tls {
					useTLS(d)
				}
			})
			socket := &batchedConn{Conn: d.dial().Conn}
			c := newClient(t, socket)
			if test.tls {
				c = secure(t, socket)
			}
			c.script("PING => PONG")
			all := new(bytes.Buffer)
			socket.batch = all
			c.sendRaw(test.commands)
			c.sendRaw(encode("EXEC"))
			socket.batch = nil
			all.WriteTo(socket)
			c.expect("OK", "QUEUED", longQueued, want)
		}
	}
}
