package resp

import (
	"bufio"
	"crypto/tls"
	"maps"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// everyCommand also runs against a real cluster.
const everyCommand = `
	GET a => nil
	SET a 1 XX => nil
	set a 1 nx => OK
	SET a 2 NX => nil
	SETNX a 2 => 0
	SET a 2 IFEQ 0 => nil
	SET a 2 IFEQ 1 => OK
	SET b 1 IFEQ "" => nil
	SET a 3 XX => OK
	INCR a => 4
	INCRBY a -10 => -6
	DECR a => -7
	DECRBY a -7 => 0
	INCRBY a 1.5 => -ERR
	INCRBY a +1 => -ERR
	DECRBY a -9223372036854775808 => -ERR
	MSET b 0 c "" d "x\x00\n" b 'it\'s' "" empty => OK
	INCR b => -ERR
	MGET b z c b "" => ['it's' nil '' 'it's' 'empty']
	EXISTS a z a => 2
	STRLEN d => 3
	STRLEN z => 0
	TYPE c => string
	TYPE z => none
	DBSIZE => 5
	KEYS [a-c] => ['a' 'b' 'c']
	SCAN 0 => ['0' ['' 'a' 'b' 'c' 'd']]
	SCAN 0 MATCH ? TYPE string COUNT 100 => ['0' ['a' 'b' 'c' 'd']]
	SCAN 0 MATCH b* => ['0' ['b']]
	SCAN 0 TYPE hash => ['0' []]
	SCAN 0 COUNT 0 => -ERR
	SCAN 0 MATCH => -ERR
	SCAN -1 => -ERR
	SCAN 12345 => -ERR
	RANGE a d => ['a' '0' 'b' 'it's' 'c' '']
	RANGE "" "" LIMIT 3 => ['' 'empty' 'a' '0' 'b' 'it's']
	RANGE a z LIMIT 0 => []
	RANGE z a => []
	RANGE a z LIMIT -1 => -ERR
	RANGE a z 3 => -ERR
	SET a 9 EX 0 => -ERR
	SET a 9 NX XX => -ERR
	MSET a 9 b => -ERR
	LPUSH a 9 => -WRONGTYPE
	SETBIT a 9 1 => -ERR
	"a\r\n+OK" => -ERR
	GET => -ERR
	MULTI => OK
	SET a 9 => QUEUED
	GET => -ERR
	EXEC => -EXECABORT
	GET a => '0'
	DEL a a b c z "" => 4
	UNLINK d => 1
	RANGE "" "" => []
	PING => PONG
	ECHO hi => 'hi'
	SELECT 0 => OK
	SELECT 1 => -ERR
	HELLO 4 => -NOPROTO
	CLUSTER SLOTS => -ERR
	CLIENT TRACKING ON OPTIN => OK
	CLIENT CACHING YES => -ERR
	CLIENT TRACKING ON => -ERR
	CLIENT TRACKING ON OPTOUT => -ERR
	CLIENT TRACKING ON BCAST => -ERR
	CLIENT TRACKING ON OPTIN REDIRECT 1 => -ERR
	CLIENT TRACKING OFF => OK
	CLIENT SETNAME me => OK
	CLIENT GETNAME => 'me'
	CONFIG GET save => ['save' '']
	AUTH secret => -ERR
	QUIT => OK
	SET late 1 => closed`

func TestCommands(t *testing.T) { open(t, nil).dial().script(everyCommand) }

func TestHelloChangesTheProtocolOnlyOfLaterReplies(t *testing.T) {
	slow := func(d *frontend) {
		d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(5 * time.Millisecond); return nil }
	}
	open(t, slow).dial().script(`
		GET a => nil
		HELLO 3 NOSUCH => -ERR
		GET a => nil
		HELLO 3 => {'server':'drover' 'version':'7.0.0' 'proto':3 'id':1 'mode':'standalone' 'role':'master' 'modules':[]}
		GET a => null
		SET a 1 XX => null
		MGET a b => [null null]
		CLIENT GETNAME => null
		CONFIG GET save => {'save':''}
		HELLO 2 => ['server' 'drover' 'version' '7.0.0' 'proto' 2 'id' 1 'mode' 'standalone' 'role' 'master' 'modules' []]
		GET a => nil`)
}

func TestATransactionIsAnsweredAsRedisAnswersOneThatItDiscards(t *testing.T) {
	for _, end := range []string{"EXEC => -EXECABORT", "DISCARD => OK"} {
		script := `MULTI => OK
			SET a 1 => QUEUED
			PING => QUEUED
			HELLO 3 => QUEUED
			NOSUCH => -ERR
			GET => -ERR
			MULTI => -ERR
			INCR a => QUEUED
			` + end + `
			GET a => nil
			EXEC => -ERR
			DISCARD => -ERR`
		c := open(t, nil).dial()
		c.script(script)
		for line := range strings.Lines(script) { // phpredis waits for each reply.
			c.script(line)
		}
	}
}

// rueidis keeps the reply to such a read, whatever CLIENT CACHING has answered.
func TestAReadThatIsToBeCachedIsRefused(t *testing.T) {
	open(t, nil).dial().script(`
		CLIENT TRACKING ON OPTIN => OK
		CLIENT CACHING YES => -ERR
		GET a => -ERR
		GET a => nil
		CLIENT CACHING YES => -ERR
		SET a 1 => OK
		CLIENT CACHING YES => -ERR
		MULTI => OK
		SET a 2 => QUEUED
		EXEC => -EXECABORT
		GET a => '1'`)
}

// afterNoMemory returns the first word of the error of a GET that follows a command for which there was no memory.
func afterNoMemory(t *testing.T, args ...string) string {
	c := &conn{server: open(t, nil).server, access: ReadWrite, pipe: &pipeline{}}
	p := parser{in: bufio.NewReader(strings.NewReader(encode(args...))), reserve: func(int) error { return errNoMemory }, dropped: c.dropped}
	if _, err := p.next(); err != errNoMemory {
		t.Fatal(err)
	}
	c.pipe.places++
	return c.build([][]byte{[]byte("GET"), []byte("a")}).failed
}

func TestCachingIsNoticedWhenTheNodeHasNoMemoryLeft(t *testing.T) {
	if got := afterNoMemory(t, "CLIENT", "CACHING", "YES"); got != "ERR" {
		t.Errorf("the read ends with %q", got)
	}
}

// ioredis, phpredis and redis-cli go on although SELECT has failed.
func TestCommandsForAnotherDatabaseAreRefused(t *testing.T) {
	open(t, nil).dial().script(`
		SET a 0 => OK
		SELECT 1 => -ERR
		PING => PONG
		GET a => -ERR
		SET a 1 => -ERR
		SCAN 0 => -ERR
		DBSIZE => -ERR
		MULTI => OK
		SELECT 0 => QUEUED
		EXEC => -EXECABORT
		DEL a => -ERR
		SELECT 0 => OK
		SELECT none => -ERR
		MULTI => OK
		SELECT 1 => QUEUED
		EXEC => -EXECABORT
		GET a => '0'`)
	if got := afterNoMemory(t, "SELECT", "1"); got != "ERR" {
		t.Errorf("after a SELECT that found no memory, a read ends with %q", got)
	}
}

func TestMultiIsNoticedWhenTheNodeHasNoMemoryLeft(t *testing.T) {
	d := open(t, func(d *frontend) { d.Quota = withBytes(1 << 20) })
	socket, _ := net.Pipe()
	account := d.Quota.Admit(socket)
	defer account.Close()
	account.Hold(2 << 20)
	defer account.Hold(-2 << 20)
	c := &conn{access: ReadWrite, pipe: newPipeline(d.server, account)}
	defer func() { c.pipe.release(c.reserved) }()
	p := parser{in: bufio.NewReader(strings.NewReader(encode("GET", "a") + encode("MULTI"))), reserve: c.reserve, dropped: c.dropped}
	if _, err := p.next(); err == nil {
		t.Fatal("the node had room after all")
	}
	if _, err := p.next(); err != nil {
		t.Errorf("MULTI was refused unread: %v", err)
	}
}

const djangoScript = `
                local exists = redis.call('EXISTS', KEYS[1])
                if (exists == 1) then
                    return redis.call('INCRBY', KEYS[1], ARGV[1])
                else return false end
                `

// It would fall back after TRYAGAIN and UNKNOWN too.
func TestAFailedIncrementOfDjangoRedisIsNoOrdinaryError(t *testing.T) {
	for want, change := range map[string]func(*frontend){
		"TRYAGAIN: not applied": func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { return router.ErrNotApplied }
		},
		"UNKNOWN the command may": func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { return router.ErrUnknown }
		},
		"TRYAGAIN: the node holds": func(d *frontend) { d.Quota = withBytes(1) },
	} {
		c := open(t, func(d *frontend) {
			change(d)
		}).dial()
		script := djangoScript
		if strings.HasSuffix(want, "holds") {
			script += strings.Repeat(" ", 512<<10)
		}
		c.sendRaw(encode("EVAL", script, "1", "hits", "1"))
		if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// go-redis sends a command again after LOADING, so an increment could count twice.
func TestAnUndecidedScriptIsNotSentAgain(t *testing.T) {
	for _, anonymous := range []bool{false, true} {
		var sent atomic.Int32
		d := open(t, func(d *frontend) {
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if req.Op == wire.Evaluate {
					sent.Add(1)
					return router.ErrUnknown
				}
				return nil
			}
		})
		db := redis.NewClient(&redis.Options{Addr: d.addr, DisableIdentity: anonymous, ReadTimeout: time.Minute})
		defer db.Close()
		if err := db.Eval(t.Context(), djangoScript, []string{"hits"}, 1).Err(); err == nil || sent.Load() != 1 {
			t.Errorf("it was sent %d times, and ended with %v", sent.Load(), err)
		}
	}
}

func TestOnlyDjangoRedisGetsUnusualErrors(t *testing.T) {
	for _, test := range []struct {
		library, script string
		err             error
		want            string
	}{
		{"go-redis(,go1.26)", djangoScript, router.ErrUnknown, "-UNKNOWN "},
		{"ioredis", djangoScript, router.ErrNotApplied, "-TRYAGAIN: "},
		{"redis-py", strings.TrimSpace(djangoScript), router.ErrUnknown, "-UNKNOWN "},
		{"redis-py", strings.TrimSpace(djangoScript), router.ErrNotApplied, "-TRYAGAIN: "},
		{"redis-py", djangoScript, router.ErrUnknown, "UNKNOWN "},
		{"valkey-py", strings.ReplaceAll(djangoScript, "redis", "server"), router.ErrNotApplied, "TRYAGAIN: "},
	} {
		c := open(t, func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { return test.err }
		}).dial()
		c.script("CLIENT SETINFO LIB-NAME " + test.library + " => OK")
		c.sendRaw(encode("EVAL", test.script, "1", "hits", "1"))
		if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, test.want) {
			t.Errorf("%s got %q, want %q", test.library, got, test.want)
		}
	}
}

func TestAFeatureThatIsLeftOutIsNamed(t *testing.T) {
	c := open(t, nil).dial()
	for line, want := range map[string]string{
		"FCALL abc 0": "-ERR unknown command 'fcall': Drover has no functions", "SETBIT a 1 1": "no bitmaps",
		"NOSUCH": "-ERR unknown command 'nosuch'\r\n", "CLUSTER SLOTS": "cluster",
	} {
		c.send(line)
		if got, _ := c.in.ReadString('\n'); !strings.Contains(got, want) {
			t.Errorf("%s => %q, want %q in it", line, got, want)
		}
	}
}

func TestEachReplyIsObservedOnce(t *testing.T) {
	var mu sync.Mutex
	seen := map[Replies]int{}
	open(t, func(d *frontend) {
		fickle(d)
		d.Observe = func(r Replies) {
			mu.Lock()
			defer mu.Unlock()
			seen[Replies{Command: r.Command, Kind: r.Kind, Error: r.Error}] += r.Count
		}
	}).dial().script(`
		SET a 1 => OK
		GET a => '1'
		SET b 1 => OK
		PING => PONG
		GET a => -TRYAGAIN
		MSET c 1 d lost => -UNKNOWN
		NOSUCH => -ERR
		GET => -ERR`)
	want := map[Replies]int{
		{Command: "set", Kind: Write}: 2, {Command: "get", Kind: Read}: 1, {Command: "ping"}: 1,
		{Command: "get", Kind: Read, Error: tryAgain}: 1, {Command: "mset", Kind: Write, Error: unknown}: 1,
		{Error: "ERR"}: 1, {Command: "get", Error: "ERR"}: 1,
	}
	mu.Lock()
	defer mu.Unlock()
	if !maps.Equal(seen, want) {
		t.Errorf("observed %v, want %v", seen, want)
	}
}

func TestTooLargeChangesNothingAndKeepsTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		key, value := strings.Repeat("k", wire.MaxKeyBytes), strings.Repeat("v", wire.MaxValueBytes)
		tooManyBytes := []string{"MSET"}
		for range 17 {
			tooManyBytes = append(tooManyBytes, "a", value)
		}
		c := open(t, nil).dial()
		for _, args := range [][]string{
			{"SET", "a", value + "v"}, {"MSET", "a", "1", key + "k", "1"}, {"RANGE", key + "kk", ""},
			tooManyBytes, strings.Fields("MSET" + strings.Repeat(" a 1", maxArgs/2)),
		} {
			c.sendRaw(encode(args...) + encode("GET", "a"))
			c.expect("-ERR", "nil")
		}
		c.sendRaw(encode("SET", key, value) + encode("GET", key))
		c.expect("OK", "'"+value+"'")
		c.sendRaw(encode(strings.Fields("MGET" + strings.Repeat(" "+key, 33))...))
		c.expect("-ERR")
	})
}

func TestAScanCanGoOnAfterTheLongestKey(t *testing.T) {
	c := open(t, nil).dial()
	c.sendRaw(encode("SET", "z", "1") + encode("RANGE", strings.Repeat("k", wire.MaxKeyBytes)+"\x00", ""))
	c.expect("OK", "['z' '1']")
}

func TestInlineCommandsAreSplitAsRedisSplitsThem(t *testing.T) {
	c, long := open(t, nil).dial(), strings.Repeat("x", maxInlineBytes-len("SET k \r\n"))
	for typed, meant := range map[string]string{
		long: long, "HTTP/1.1": "HTTP/1.1", `depot="York"`: "depot=York", `a='b "c"'`: `a=b "c"`, "\v\"\\x41\"\f": "A", "\xff\xfe": "\xff\xfe",
	} {
		c.send("SET k "+typed, "GET k")
		c.expect("OK", "'"+meant+"'")
	}
}

func TestInfoHasWhatToolsRead(t *testing.T) {
	c := open(t, func(d *frontend) { d.fake.estimate = 42 }).dial()
	c.eventually("INFO", func(reply string) bool {
		return !slices.ContainsFunc([]string{"db0:keys=42\r", "used_memory:", "blocked_clients:0", "total_connections_received:1", "total_commands_processed:"},
			func(field string) bool { return !strings.Contains(reply, field) }) && !strings.Contains(reply, "processed:0") && !strings.Contains(reply, "expires")
	})
}

func TestGarbageAndHTTPEndTheConnection(t *testing.T) {
	d := open(t, nil)
	for _, text := range []string{
		"POST / HTTP/1.1", "GET /x HTTP/1.1", "host: example.com", "*1\r\n$99999999999999999999", "*x",
		"*1\r\n+PING", "*1\r\n$-1", "*1\r\n$1\r\nab", `GET "a`, strings.Repeat("a", maxInlineBytes),
	} {
		c := d.dial()
		c.send("PING", text, "SET a 1")
		c.expect("PONG", "-ERR", "closed")
	}
	d.dial().script("GET a => nil")
}

// A page chooses a part of each: the session ticket of a TLS hello, and the user name of a STUN request.
func TestABrowsersOtherProtocolsEndTheConnection(t *testing.T) {
	d := open(t, nil)
	for _, start := range []string{"\x16\x03\x01\x02\x00\x01\x00", "\x16\x03\x01\x02\n\x01\x01", "\x16\x03\x01\x02 \x01\x00", "\x00\x03", "\x01 \x00\x01", "\x01\n\x00\x01"} {
		c := d.dial()
		c.send(start, "SET a 1")
		c.expect("-ERR", "closed")
	}
	d.dial().script("GET a => nil\nSET\ta\t\x00\x16 => OK")
}

// passwords grants what the password names. TLS alone lets a client read.
type passwords struct{}

func (passwords) Connect(state *tls.ConnectionState) Access {
	if state != nil {
		return ReadOnly
	}
	return NoAccess
}

// withdrawable is passwords, until they are withdrawn.
type withdrawable struct {
	passwords
	withdrawn atomic.Bool
}

func (w *withdrawable) Login(user, password string) Grant {
	check := func() Access {
		if w.withdrawn.Load() {
			return NoAccess
		}
		return w.passwords.Login(user, password).Access
	}
	return Grant{Access: check(), Credential: user, Recheck: check}
}

func TestAWithdrawnPasswordEndsItsLogins(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		auth := new(withdrawable)
		c := open(t, func(d *frontend) { d.Auth = auth }).dial()
		c.script("AUTH read => OK\nGET a => nil")
		auth.withdrawn.Store(true)
		time.Sleep(recheckInterval)
		c.script("GET a => -NOPERM")
	})
}

// redis-py sends a whole pipeline again after NOAUTH, or if its connection is closed.
func TestAPipelineWhosePasswordLapsesIsAnsweredToItsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		auth := new(withdrawable)
		d := open(t, func(d *frontend) { d.Auth = auth })
		c := d.dial()
		c.script("AUTH ann write => OK")
		time.Sleep(2 * d.stall)
		c.script("INCR a => 1")
		auth.withdrawn.Store(true)
		for range 3 {
			time.Sleep(recheckInterval)
			c.sendRaw(encode("INCR", "a") + encode("SET", "b", strings.Repeat("v", maxGuestBytes)))
			c.expect("-NOPERM", "-NOPERM")
		}
		time.Sleep(d.stall)
		c.expect("closed")
	})
}

func (passwords) Login(user, password string) Grant {
	access := map[string]Access{"default:read": ReadOnly, "ann:write": ReadWrite}[user+":"+password]
	return Grant{Access: access, Credential: user, Recheck: func() Access { return access }}
}

func TestRoles(t *testing.T) {
	c := open(t, func(d *frontend) { d.Auth = passwords{} }).dial()
	c.sendRaw(encode("AUTH", strings.Repeat("x", maxGuestBytes)))
	c.expect("-NOAUTH")
	c.script(`
		GET a => -NOAUTH
		SET a 1 => -NOAUTH
		INFO => -NOAUTH
		HELLO 2 => -NOAUTH
		AUTH write => -WRONGPASS
		GET a => -NOAUTH
		AUTH read => OK
		GET a => nil
		SET a 1 => -NOPERM
		DEL a => -NOPERM
		INCR a => -NOPERM
		HELLO 3 AUTH ann wrong => -WRONGPASS
		GET a => nil
		HELLO 2 AUTH ann write => ['server' 'drover' 'version' '7.0.0' 'proto' 2 'id' 1 'mode' 'standalone' 'role' 'master' 'modules' []]
		INCR a => 1`)
}

func TestTLS(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	lender.Close()
	d := open(t, func(d *frontend) { d.Auth, d.TLS = passwords{}, &tls.Config{Certificates: lender.TLS.Certificates} })
	newClient(t, tls.Client(d.dial().Conn, &tls.Config{InsecureSkipVerify: true})).script(`
		GET a => nil
		SET a 1 => -NOPERM`)
	d.dial().script("GET a => -ERR\nGET a => closed")
}

func TestATransactionIsRefusedWholeAlthoughItsPasswordLapses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		auth := new(withdrawable)
		c := open(t, func(d *frontend) { d.Auth = auth }).dial()
		withdrawn := func(is bool, script string) {
			auth.withdrawn.Store(is)
			time.Sleep(recheckInterval)
			c.script(script)
		}
		c.script("AUTH ann write => OK\nCLIENT SETINFO LIB-NAME jedis => OK") // phpredis would be hung up on.
		withdrawn(true, "MULTI => OK")
		withdrawn(false, "SET a 1 => QUEUED")
		withdrawn(true, "EXEC => -NOPERM")
		withdrawn(false, "GET a => nil")

		withdrawn(true, "MULTI => OK")
		withdrawn(false, "SET a 1 => QUEUED\nEXEC => -NOPERM\nMULTI => OK\nINCR a => QUEUED")
		withdrawn(true, "INCR a => QUEUED")
		withdrawn(false, "EXEC => -NOPERM")
		withdrawn(false, "MULTI => OK\nINCR a => QUEUED\nEXEC => [1]\nMULTI => OK")
		withdrawn(true, "DISCARD => OK")
	})
}

func TestNoWritePassesOneWhosePasswordHadLapsed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		auth := new(withdrawable)
		c := open(t, func(d *frontend) { d.Auth = auth }).dial()
		c.script("AUTH ann write => OK")
		auth.withdrawn.Store(true)
		time.Sleep(recheckInterval)
		time.AfterFunc(loginPenalty, func() { auth.withdrawn.Store(false) })
		c.script("SET a 1 => -NOPERM\n" + strings.Repeat("AUTH slow => -WRONGPASS\n", int(recheckInterval/loginPenalty)) + "INCR a => -TRYAGAIN")
	})
}

func TestALargeCommandFindsThatItsPasswordCountsAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, auth := dialLapsed(t)
		large := encode("SET", "a", strings.Repeat("v", maxGuestBytes))
		c.sendRaw(large)
		c.expect("-NOPERM")
		auth.withdrawn.Store(false)
		time.Sleep(recheckInterval)
		c.sendRaw(large)
		c.expect("OK")
	})
}

// dialLapsed returns a client which has just been told that its password has lapsed.
func dialLapsed(t *testing.T) (*client, *withdrawable) {
	auth := new(withdrawable)
	c := open(t, func(d *frontend) { d.Auth = auth }).dial()
	c.script("AUTH ann write => OK")
	auth.withdrawn.Store(true)
	time.Sleep(recheckInterval)
	c.script("GET a => -NOPERM")
	return c, auth
}

func TestNoWritePassesALargeOneWhosePasswordHadLapsed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, auth := dialLapsed(t)
		auth.withdrawn.Store(false)
		const logins = int(recheckInterval / loginPenalty)
		c.sendRaw(encode("SET", "a", strings.Repeat("v", maxGuestBytes)) + strings.Repeat(encode("AUTH", "slow"), logins) + encode("INCR", "a"))
		c.expect("-NOPERM")
		for range logins {
			c.expect("-WRONGPASS")
		}
		c.expect("-TRYAGAIN")
	})
}

// OK and QUEUED have told the client nothing.
func TestNoWritePassesATransactionWhosePasswordHadLapsed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, auth := dialLapsed(t)
		c.script("MULTI => OK\nSET a 1 => QUEUED")
		auth.withdrawn.Store(false)
		time.Sleep(recheckInterval)
		c.script("EXEC => -NOPERM\nSET a 2 => -TRYAGAIN")
		c.script("SET a 3 => OK")
	})
}
