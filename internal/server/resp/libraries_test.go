package resp

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// withKeyDown opens a frontend that refuses the key "down", after a wait.
func withKeyDown(t *testing.T, wait time.Duration) *frontend {
	return open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Key) != "down" {
				return nil
			}
			time.Sleep(wait)
			return router.ErrNotApplied
		}
	})
}

func TestGoRedisDoesNotRepeatTheWritesBehindARefusal(t *testing.T) {
	for _, reads := range []int{0, 3 * maxPackedKeys} {
		for _, test := range []struct {
			wait     time.Duration
			nameless bool
		}{{0, false}, {50 * time.Millisecond, false}, {50 * time.Millisecond, true}} {
			d := withKeyDown(t, test.wait)
			var observed atomic.Int64
			d.Observe = func(r Replies) { observed.Add(map[bool]int64{true: int64(r.Count)}[r.Command == "incr"]) }
			ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, DisableIdentity: test.nameless})
			defer db.Close()
			_, err := db.Pipelined(ctx, func(p redis.Pipeliner) error {
				p.Get(ctx, "down")
				for range reads {
					p.Exists(ctx, "other")
				}
				return p.Incr(ctx, "count").Err()
			})
			if !redis.HasErrorPrefix(err, "TRYAGAIN: ") {
				t.Errorf("the pipeline ended with %v", err)
			}
			d.dial().script("GET count => nil")
			if n := observed.Load(); n != 1 {
				t.Errorf("the INCR was sent %d times", n)
			}
		}
	}
}

func TestAllLibrariesGetTheSameRefusalAndKeepTheirConnections(t *testing.T) {
	d := withKeyDown(t, 0)
	for _, greeting := range []string{"PING", "hello 2", "HELLO 3", "CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "CLIENT SETINFO LIB-NAME ioredis"} {
		c := d.dial()
		c.send(greeting)
		c.reply()
		for _, refused := range []string{"GET down", "INCR down", "RANGE down e", "KEYS down*", "SCAN 0 MATCH down* COUNT 10"} {
			for _, behind := range []string{"PING", "INCR a"} {
				c.sendRaw(encode(strings.Fields(refused)...) + encode(strings.Fields(behind)...))
				if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, "-TRYAGAIN: not applied") {
					t.Errorf("after %s, %s got %q", greeting, refused, got)
				}
				if got := c.reply(); got != map[string]string{"PING": "PONG", "INCR a": "-TRYAGAIN"}[behind] {
					t.Errorf("after %s, %s behind %s got %q", greeting, behind, refused, got)
				}
			}
		}
	}
}

// A breakingConn breaks in place of a reply that is the number 1.
type breakingConn struct{ net.Conn }

func (c breakingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if string(b[:n]) == ":1\r\n" {
		c.Close()
		return 0, io.EOF
	}
	return n, err
}

// A command has no ID, so a resend is a new one, as it is for Redis. The manual says how to turn that off.
func TestAWriteThatLosesItsReplyAppliesOnceForEachSending(t *testing.T) {
	for retries, want := range map[int]string{0: "'2'", -1: "'1'"} {
		d := open(t, nil)
		db := redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, MaxRetries: retries, Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
			socket, err := net.Dial(network, addr)
			return breakingConn{socket}, err
		}})
		defer db.Close()
		db.Incr(t.Context(), "count")
		d.dial().script("GET count => " + want)
	}
}

// With FullDuplex, go-redis would send a refused command again on another connection, where later ones can pass it.
func TestGoRedisSendsNoRefusedCommandOfAStreamAgain(t *testing.T) {
	var tries atomic.Int32
	d := open(t, func(d *frontend) {
		d.fake.before = func(wire.Request, time.Duration) error { tries.Add(1); return router.ErrNotApplied }
	})
	db := redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, PipelinePoolSize: 1})
	defer db.Close()
	options := redis.DefaultAutoPipelineOptions()
	options.FullDuplex = true
	stream, err := db.AsyncAutoPipelineWithOptions(options)
	if err != nil {
		t.Fatal(err)
	}
	if err := stream.Set(t.Context(), "k", "1", 0).Err(); !redis.HasErrorPrefix(err, tryAgain) || tries.Load() != 1 {
		t.Errorf("it was sent %d times, and ended with %v", tries.Load(), err)
	}
}

// redis-py sends a whole pipeline again after LOADING, and Ruby's redis-client after a reply that it cannot parse.
func TestNoReplyToAPipelineOrToAProgramsOwnScriptIsUnusual(t *testing.T) {
	d := withKeyDown(t, 0)
	django, incr := encode("EVAL", djangoScript, "1", "down", "1"), encode("INCR", "a")
	for _, pipeline := range [][]string{
		{encode("EVAL", "\n        return redis.call('DECRBY', KEYS[1], 1)\n        ", "1", "down")},
		{incr, django}, {django, incr}, {encode("PING"), django}, {incr, encode("SCAN", "0", "MATCH", "down*")}, {encode("PING"), encode("SCAN", "0", "MATCH", "down*")},
	} {
		c := d.dial()
		c.sendRaw(strings.Join(pipeline, ""))
		for _, command := range pipeline {
			if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, "-TRYAGAIN: ") && (strings.Contains(command, "down") || got[0] != ':' && got != "+PONG\r\n") {
				t.Errorf("in %q, %q got %q", pipeline, command, got)
			}
		}
	}
	c := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial()
	c.sendRaw(encode("EVAL", "return 1"+strings.Repeat(" ", 1<<19), "1", "a", "1"))
	c.expect("-TRYAGAIN")
}

func TestAScriptWithoutKeysFailsWithTheWritesAroundIt(t *testing.T) {
	d := open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if strings.Contains(string(req.Value), "first") {
				return router.ErrNotApplied
			}
			return nil
		}
	})
	const set = `EVAL "redis.call('SET', 'k', ARGV[1])" 0 `
	d.dial().script("SET k first => -TRYAGAIN\n" + set + "second => -TRYAGAIN")
	d.dial().script("SET k first => -TRYAGAIN\nMULTI => OK\n" + set + "second => QUEUED\nEXEC => -TRYAGAIN")
	c := d.dial()
	c.script(set + "first => -TRYAGAIN\nSET k second => -TRYAGAIN")
	c.script("GET k => nil\n" + set + "third => nil\nGET k => 'third'")
}

// Libraries send WATCH and its transaction as one pipeline.
func TestNoExecCommitsBehindAWatchThatWasRefusedUnread(t *testing.T) {
	long := strings.Repeat("k", wire.MaxKeyBytes)
	for _, keys := range [][]string{slices.Repeat([]string{long}, 100), slices.Repeat([]string{"k"}, maxArgs), {strings.Repeat(long, 300)}} {
		c := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial()
		c.sendRaw(encode(append([]string{"WATCH", "a"}, keys...)...))
		if reply := c.reply(); reply[0] != '-' {
			t.Fatalf("WATCH got %s", reply)
		}
		c.script("SET a 1 => OK\nMULTI => OK\nSET a 2 => QUEUED\nEXEC => nil\nGET a => '1'")
	}
}

func TestNoWritePassesATransactionThatFoundNoMemory(t *testing.T) {
	c := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial()
	c.sendRaw(encode("MULTI") + encode("SET", "a", "first") + encode("SET", "b", strings.Repeat("v", 1<<19), "NX"))
	c.expect("OK", "QUEUED", "QUEUED")
	c.script("EXEC => -TRYAGAIN\nSET a second => -TRYAGAIN")
	c.script("SET a third => OK")
}

func TestAClientThatLeavesAmidATransactionGivesItsMemoryBack(t *testing.T) {
	d := open(t, nil)
	c := d.dial()
	c.sendRaw(encode(append([]string{"WATCH"}, slices.Repeat([]string{strings.Repeat("k", 1<<10)}, 100)...)...) + encode("MULTI") + encode("SET", "a", strings.Repeat("v", 1<<19)))
	c.expect("OK", "OK", "QUEUED")
	c.Close()
	d.stop()
	if d.held() != 0 {
		t.Errorf("%d bytes are still held", d.held())
	}
}
