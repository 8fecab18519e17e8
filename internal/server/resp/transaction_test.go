package resp

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/script"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestTransactionsOnARealCluster(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	// Until the last case, the ranges and their leaders stay. After a split, or a write in vain under an earlier leader, EXEC may be null where Redis's is not.
	for _, line := range []string{"set split-by-load false", "moves pause", "split b r:a r:b x"} {
		if _, err := cluster.Run(t.Context(), strings.Fields(line)...); err != nil {
			t.Fatal(err)
		}
	}
	at := func(t *testing.T, i int) *client { return dial(t, cluster.Node(i%3).RESP) }
	t.Run("multi", func(t *testing.T) { at(t, 0).script(transactions) })
	t.Run("watch", func(t *testing.T) { wantWatchesToNotice(at(t, 0), at(t, 1)) })
	t.Run("scripts", func(t *testing.T) { wantScriptsSharedAndBounded(at(t, 0), at(t, 1)) })
	t.Run("Lua beside Redis", func(t *testing.T) { wantTheLuaOfRedis(t, at(t, 2)) })
	t.Run("beside Redis", func(t *testing.T) { wantTheTransactionsOfRedis(t, at(t, 1)) })
	t.Run("isolation", func(t *testing.T) { wantNoHalfSeen(t, cluster.Node(0).RESP, cluster.Node(1).RESP) })
	t.Run("one key many times", func(t *testing.T) { // More than a transaction may have on one key.
		c, key := at(t, 0), strings.Repeat("k", 4096)
		c.sendRaw(encode("SET", key, "1") + encode(append([]string{"EXISTS"}, slices.Repeat([]string{key}, 1000)...)...))
		c.expect("OK")
		c.expect("1000")
	})
	t.Run("slices of a long value", func(t *testing.T) { // As whole values, they would be more than a transaction may read.
		const rounds = 40
		c := at(t, 0)
		c.sendRaw(encode("SET", "long", strings.Repeat("-", 999_997)+"end"))
		c.expect("OK")
		c.sendRaw(encode("MULTI") + strings.Repeat(encode("GETRANGE", "long", "-3", "-1")+encode("STRLEN", "long"), rounds) + encode("DEL", "long") + encode("EXEC"))
		c.expect("OK")
		c.expect(slices.Repeat([]string{"QUEUED"}, 2*rounds+1)...)
		c.expect("[" + strings.Repeat("'end' 1000000 ", rounds) + "1]")
	})
	t.Run("flush", func(t *testing.T) {
		allow := func(value string) {
			if _, err := cluster.Run(t.Context(), "set", "allow-flush", value); err != nil {
				t.Fatal(err)
			}
		}
		at(t, 2).script(`MSET a 1 c 2 y 3 => OK
			FLUSHDB => -ERR
			FLUSHALL ASYNC => -ERR
			DELRANGE c d => 1
			MGET a c y => ['1' nil '3']`)
		allow("true")
		at(t, 2).script(`FLUSHDB => OK
			SET y 4 => OK
			KEYS * => ['y']`)
		allow("false")
		at(t, 1).script("FLUSHALL => -ERR\nKEYS * => ['y']")
	})
	t.Run("restarts", func(t *testing.T) { wantRestartsUnnoticed(t, cluster) })
}

// wantRestartsUnnoticed restarts two nodes, and with them the leaders of some watched keys.
func wantRestartsUnnoticed(t *testing.T, cluster *localcluster.Cluster) {
	watcher := dial(t, cluster.Node(2).RESP)
	watcher.script("WATCH a c r:a r:b y => OK")
	for _, n := range cluster.Nodes()[:2] {
		if err := errors.Join(n.Stop(t.Context()), n.Start()); err != nil {
			t.Fatal(err)
		}
		socket, err := net.Dial("tcp", n.RESP)
		for err != nil && n.Running() { // Its port opens before it has looked at its cluster.
			socket, err = net.Dial("tcp", n.RESP)
		}
		if err != nil {
			t.Fatal(err)
		}
		newClient(t, socket).eventually(`EVAL "return 1" 0`, func(reply string) bool {
			if reply == "-ERR" {
				t.Fatalf("%v refuses scripts as it starts", n)
			}
			return reply == "1"
		})
		if err := errors.Join(n.WaitReady(t.Context()), cluster.Wait(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	watcher.script("MULTI => OK\nINCR y => QUEUED\nEXEC => [5]")
}

const transactions = `
	MULTI => OK
	SET a 1 => QUEUED
	INCR y => QUEUED
	PING => QUEUED
	APPEND y z => QUEUED
	INCR y => QUEUED
	SET a 2 NX XX => QUEUED
	MGET a y => QUEUED
	EXEC => [OK 1 PONG 2 -ERR -ERR ['1' '1z']]
	MULTI => OK
	DEL a y => QUEUED
	NOSUCH => -ERR
	EXEC => -EXECABORT
	MULTI => OK
	DEL a y => QUEUED
	KEYS * => -ERR
	EXEC => -EXECABORT
	MULTI => OK
	SELECT 1 => QUEUED
	DEL a y => QUEUED
	EXEC => -EXECABORT
	MULTI => OK
	DEL a y => QUEUED
	DISCARD => OK
	MULTI => OK
	EXEC => []
	MULTI => OK
	RENAME a z => QUEUED
	ECHO hi => QUEUED
	INCRBYFLOAT z 0.5 => QUEUED
	DEL a y z => QUEUED
	EXEC => [OK 'hi' '1.5' 2]`

func wantWatchesToNotice(c, other *client) {
	for change, want := range map[string]string{
		"GET y => '1'": "[OK]", "SETNX y 2 => 0": "[OK]", "DEL none => 0": "[OK]",
		"SET y 1 => OK": "nil", "SET none 1 => OK\nDEL none => 1": "nil", "EXPIRE y 1000 => 1": "nil", "MSET a 1 y 1 => OK": "nil",
		"MULTI => OK\nMSETNX none 1 => QUEUED\nDEL none => QUEUED\nEXEC => [1 1]":        "nil",
		"MULTI => OK\nRENAME c none => QUEUED\nRENAME none c => QUEUED\nEXEC => [OK OK]": "nil",
	} {
		for _, queued := range []string{"SET a 1", "SET y 1", "RENAME c d"} {
			c.script("MSET y 1 c 1 => OK\nWATCH none y => OK")
			other.script(change)
			c.script("MULTI => OK\n" + queued + " => QUEUED\nEXEC => " + want)
		}
	}
	c.script("WATCH y => OK\nSET y 2 => OK\nUNWATCH => OK\nMULTI => OK\nEXEC => []")
	c.script("WATCH y => OK\nSET y 3 => OK\nMULTI => OK\nEXEC => nil\nMULTI => OK\nEXEC => []")
	c.script("MSET c 1 d 1 => OK\nDEL a c d y => 4")
}

func wantScriptsSharedAndBounded(c, other *client) {
	const source = "return redis.call('INCR', KEYS[1])"
	other.script("EVALSHA " + script.Name(source) + " 1 n => -NOSCRIPT")
	c.sendRaw(encode("SCRIPT", "LOAD", source))
	c.expect("'" + script.Name(source) + "'")
	other.script("EVALSHA " + script.Name(source) + " 1 n => 1\nEVALSHA_RO " + script.Name(source) + " 1 n => -ERR")
	for _, rest := range []string{"while true do end", "local s = 'x' while true do s = s .. s end"} {
		c.sendRaw(encode("EVAL", "redis.call('INCR', 'n') redis.call('SET', 'y', 1) "+rest, "0"))
		if got := c.reply(); got != "-ERR" && got != "-TRYAGAIN" { // The latter on a busy machine.
			c.Errorf("%s => %s", rest, got)
		}
	}
	c.script("MGET n y => ['1' nil]\nDEL n => 1")
}

func wantTheTransactionsOfRedis(t *testing.T, c *client) {
	theirs, m := startRedis(t), &commandMaker{Rand: rand.New(rand.NewPCG(5, 6)), now: time.Now()}
	key := func() string { return m.oneOf("r:a", "r:b", "r:ab", "r:[", "r:-") }
	exact := func() []string {
		for {
			switch args := m.command(); m.IntN(12) {
			case 0:
				return [][]string{{"MSETNX", key(), "1", key(), "2"}, {"MSET", key(), "3", key(), "4"}, {m.oneOf("RENAME", "RENAMENX"), key(), key()}}[m.IntN(3)]
			case 1:
				return [][]string{{"INCRBYFLOAT", key(), m.oneOf("0.5", "-1e3", "x")}, {"GETRANGE", key(), m.oneOf("0", "1", "-2"), m.oneOf("-1", "2", "50")}}[m.IntN(2)]
			default:
				if !strings.Contains("KEYS GETEX TTL PTTL EXPIRETIME PEXPIRETIME ", args[0]+" ") {
					return args
				}
			}
		}
	}
	const twice = "local first = redis.pcall(unpack(ARGV)); return {first, redis.call('PTTL', ARGV[2]) > 0, redis.call(unpack(ARGV))}"
	for _, protocol := range []string{"2", "3"} {
		commands := [][]string{{"HELLO", protocol}}
		for range 400 {
			// In a pipeline, a script keeps its place only on the keys that it declares.
			evaluated := append([]string{"EVAL", twice, "8", key(), "r:a", "r:b", "r:ab", "r:[", "r:-", `r:\`, "r:^*"}, exact()...)
			switch m.IntN(4) {
			case 0:
				commands = append(commands, evaluated)
			case 1:
				commands = append(commands, []string{"MULTI"}, exact(), evaluated, exact(), []string{"EXEC"})
			case 2:
				// None of these writes in vain. That would end the watch if the machine were so busy that a leader changed.
				between := [][]string{{"SET", key(), "1"}, {"MSET", key(), "3", key(), "4"}, {"GETSET", key(), "text"}, {"MGET", key(), key()}}[m.IntN(4)]
				commands = append(commands, []string{"WATCH", key(), key()}, between)
				fallthrough
			default:
				commands = append(commands, []string{"MULTI"}, exact(), exact(), exact(), []string{m.oneOf("EXEC", "EXEC", "EXEC", "DISCARD")})
			}
			for _, key := range []string{"r:a", "r:b", "r:["} {
				commands = append(commands, []string{"TTL", key})
			}
		}
		var text strings.Builder
		for _, args := range commands {
			text.WriteString(encode(args...))
		}
		c.sendRaw(text.String())
		theirs.sendRaw(text.String())
		for i, args := range commands {
			if got, want := c.reply(), theirs.reply(); i > 0 && !agree(args[0], got, want) {
				t.Fatalf("in RESP%s, the last of %q => %q, but Redis says %q", protocol, commands[max(i-7, 0):i+1], got, want)
			}
		}
	}
}

// wantNoHalfSeen has every kind of atomic write keep two pairs of keys equal, beside every kind of atomic read.
func wantNoHalfSeen(t *testing.T, addrs ...string) {
	ctx := t.Context()
	var counted, unknown atomic.Int64
	count := func(err error) error {
		if err == nil {
			counted.Add(1)
		} else if redis.HasErrorPrefix(err, "UNKNOWN") {
			unknown.Add(1)
		}
		return err
	}
	equal := func(values []any, err error) error {
		if err == nil && (values[0] != values[1] || values[2] != values[3]) {
			return fmt.Errorf("a read finds %v", values)
		}
		return err
	}
	keys := []string{"a1", "y1", "a2", "y2"}
	const add = "local n = 1 + (redis.call('GET', KEYS[1]) or 0); return redis.call('MSET', KEYS[1], n, KEYS[2], n)"
	var callers sync.WaitGroup
	for i, call := range []func(db *redis.Client) error{
		func(db *redis.Client) error { n := rand.Int(); return db.MSet(ctx, "a1", n, "y1", n).Err() },
		func(db *redis.Client) error { return db.Del(ctx, "y1", "a1").Err() },
		func(db *redis.Client) error { return count(db.Eval(ctx, add, []string{"a2", "y2"}).Err()) },
		func(db *redis.Client) error { return count(db.Eval(ctx, add, []string{"y2", "a2"}).Err()) },
		func(db *redis.Client) error {
			_, err := db.TxPipelined(ctx, func(p redis.Pipeliner) error { p.Incr(ctx, "y2"); return p.Incr(ctx, "a2").Err() })
			return count(err)
		},
		func(db *redis.Client) error {
			return db.Watch(ctx, func(tx *redis.Tx) error {
				n, err := tx.Get(ctx, "y2").Int()
				if err != nil && err != redis.Nil {
					return err
				}
				_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.MSet(ctx, "a2", n+1, "y2", n+1).Err() })
				return count(err)
			}, "y2")
		},
		func(db *redis.Client) error { return equal(db.MGet(ctx, keys...).Result()) },
		func(db *redis.Client) error {
			return equal(db.EvalRO(ctx, "return redis.call('MGET', unpack(KEYS))", keys).Slice())
		},
	} {
		db := redis.NewClient(&redis.Options{Addr: addrs[i%len(addrs)], MaxRetries: -1, ReadTimeout: time.Minute})
		defer db.Close()
		callers.Go(func() {
			for range 100 {
				if err := call(db); err != nil && err != redis.TxFailedErr && !redis.HasErrorPrefix(err, tryAgain) && !redis.HasErrorPrefix(err, "UNKNOWN") {
					t.Errorf("caller %d: %v", i, err)
					return
				}
			}
		})
	}
	callers.Wait()
	var n int64
	dial(t, addrs[0]).eventually("GET y2", func(reply string) bool { _, err := fmt.Sscanf(reply, "'%d'", &n); return err == nil })
	if n < counted.Load() || n > counted.Load()+unknown.Load() {
		t.Errorf("the count is %d, after %d increments and %d undecided", n, counted.Load(), unknown.Load())
	}
}

// No command passes a transaction, also once that has ended as UNKNOWN.
func TestAPipelineDoesNotPassATransaction(t *testing.T) {
	for _, transaction := range []string{
		"MULTI => OK\nSET a 1 => QUEUED\nSET b 1 => QUEUED\nEXEC => [OK OK]", "MSET a 1 b 1 => OK", `EVAL "return redis.call('SET', KEYS[2], 1)" 2 a b => OK`,
	} {
		for _, end := range []error{nil, router.ErrUnknown} {
			d := open(t, func(d *frontend) {
				d.budget = time.Hour
				d.fake.before = func(req wire.Request, _ time.Duration) error {
					if string(req.Key) == "a" {
						time.Sleep(moment) // For the INCR to pass, if it can.
						return end
					}
					return nil
				}
			})
			if sent := transaction[:strings.LastIndex(transaction, " => ")]; end == nil {
				d.dial().script(transaction + "\nPING => PONG\nINCR b => 2")
			} else {
				d.dial().script(sent + " => -UNKNOWN\nPING => PONG\nINCR b => -TRYAGAIN")
			}
		}
	}
}

func TestAKeyThatIsWatchedAgainCountsOnce(t *testing.T) {
	c, keys := open(t, nil).dial(), []string{"WATCH"}
	for i := range maxWatched {
		keys = append(keys, fmt.Sprint("k", i))
	}
	for _, watch := range [][]string{keys[:5000], keys[:5000], append(keys, "k0")} {
		c.sendRaw(encode(watch...))
		c.expect("OK")
	}
	c.script("WATCH another => -ERR")
}
