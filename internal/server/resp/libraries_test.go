package resp

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/knownbug"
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
	for _, reads := range []int{0, 3 * maxPipelineRequests} {
		for _, test := range []struct {
			wait     time.Duration
			nameless bool
		}{{0, false}, {50 * time.Millisecond, false}, {50 * time.Millisecond, true}} {
			d := withKeyDown(t, test.wait)
			ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, DisableIdentity: test.nameless})
			defer db.Close()
			_, err := db.Pipelined(ctx, func(p redis.Pipeliner) error {
				p.Get(ctx, "down")
				for range reads {
					p.Exists(ctx, "other")
				}
				return p.Incr(ctx, "count").Err()
			})
			if err == nil || strings.Fields(err.Error())[0] != tryAgain || strings.Split(err.Error(), " ")[0] != tryAgain {
				t.Errorf("the pipeline ended with %v", err)
			}
			d.dial().script("GET count => '1'")
		}
	}
}

func TestOnlyARefusalThatGoRedisMustNotRetryIsUnusual(t *testing.T) {
	for _, test := range []struct{ library, behind, want string }{
		{"go-redis(,go1.26)", "INCR a\r\n", "-TRYAGAIN\r\n"},
		{"go-redis(,go1.26)", "GET a\r\n", "-TRYAGAIN "},
		{"go-redis(,go1.26)", "", "-TRYAGAIN "},
		{"ioredis", "INCR a\r\n", "-TRYAGAIN "},
	} {
		sent := make(chan struct{})
		c := open(t, func(d *frontend) {
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if string(req.Key) == "a" {
					close(sent)
				} else if test.behind != "" {
					<-sent
				}
				return router.ErrNotApplied
			}
		}).dial()
		c.sendRaw("hello 2\r\n") // A name counts for more than this.
		c.reply()
		c.script("CLIENT SETINFO LIB-NAME " + test.library + " => OK")
		c.sendRaw("INCR down\r\n" + test.behind)
		if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, test.want) {
			t.Errorf("%s, with %q behind, got %q", test.library, test.behind, got)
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

func TestAWriteThatGoRedisSendsAgainAppliesOnce(t *testing.T) {
	if knownbug.Expect(t, "library-resends-a-write", "GET count => '2'") {
		return
	}
	d := open(t, nil)
	db := redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
		socket, err := net.Dial(network, addr)
		return breakingConn{socket}, err
	}})
	defer db.Close()
	db.Incr(t.Context(), "count")
	d.dial().script("GET count => '1'")
}

// A piecemeal socket gives the node one write of its client at a time, as TLS does with records.
type piecemeal struct {
	net.Conn
	pieces []string
}

func (s *piecemeal) Read(b []byte) (int, error) {
	if len(s.pieces) == 0 {
		return s.Conn.Read(b)
	}
	n := copy(b, s.pieces[0])
	s.pieces = s.pieces[1:]
	return n, nil
}

// dialWith returns a client of which the pieces are all waiting for the node.
func (d *frontend) dialWith(pieces ...string) *client {
	near, far := net.Pipe()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		socket := &piecemeal{far, pieces}
		d.serveConn(d.Context(), socket, d.Quota.Admit(socket))
	}()
	d.Cleanup(func() { <-ended })
	return newClient(d.TB, near)
}

func TestAWriteIsSeenBehindARefusalAtTheEndOfARead(t *testing.T) {
	for _, wait := range []time.Duration{0, 50 * time.Millisecond} {
		for _, refused := range []string{
			encode(append([]string{"MGET"}, slices.Repeat([]string{"down"}, 200)...)...), // It fills the pipeline.
			encode(append([]string{"MGET"}, slices.Repeat([]string{"down"}, maxPipelineRequests)...)...),
			encode("SET", "down", strings.Repeat("x", 2000)),
		} {
			for behind, want := range map[string]string{"INCR a\r\n": "-TRYAGAIN\r\n", "": "-TRYAGAIN "} {
				d := withKeyDown(t, wait)
				pieces := []string{"hello 2\r\n", refused}
				if behind != "" {
					pieces, d.look = append(pieces, behind), time.Second // A busy machine may keep the reader from them.
				}
				c := d.dialWith(pieces...)
				c.reply()
				if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, want) {
					t.Errorf("%.20q, refused after %v with %q behind, got %q", refused, wait, behind, got)
				}
			}
		}
	}
}

// go-redis 9.17 reads only the error of MULTI, and keeps the connection unless more has come with that.
func TestTheErrorOfMultiComesWithTheNextReply(t *testing.T) {
	set := encode("SET", "a", "1")
	c := open(t, nil).dialWith(encode("MULTI") + set[:10])
	defer time.AfterFunc(50*time.Millisecond, func() { io.WriteString(c.Conn, set[10:]) }).Stop()
	c.expect("-ERR")
	if c.in.Buffered() == 0 {
		t.Error("the connection seems to owe no reply")
	}
	c.expect("-ERR")
}

func TestMultiIsAnsweredAlthoughTheNextCommandNeverEnds(t *testing.T) {
	c := open(t, nil).dial()
	c.sendRaw(encode("MULTI") + "*3\r\n")
	c.Conn.(*net.TCPConn).CloseWrite()
	c.expect("-ERR", "closed")
}

// wantNoReplyBehindATransaction sends one in two pieces, and then goes on as a Conn of go-redis 9.17 does.
func wantNoReplyBehindATransaction(t *testing.T, early, late string) {
	c := open(t, nil).dial()
	c.script("CLIENT SETINFO LIB-NAME go-redis => OK")
	c.sendRaw(early)
	c.expect("-ERR")
	c.sendRaw(late + encode("get", "a"))
	c.expect("-ERR", "-ERR")
	if got := c.reply(); got != "closed" {
		t.Errorf("a later command would get the reply to another: %s", got)
	}
}

func TestGoRedisGetsNoShiftedReplyAfterATransaction(t *testing.T) {
	wantNoReplyBehindATransaction(t, encode("multi")+encode("set", "a", "1")+encode("exec"), "")
}

func TestGoRedisGetsNoShiftedReplyAfterALongTransaction(t *testing.T) {
	if knownbug.Expect(t, "old-go-redis-shifts-replies", "the reply to another") {
		return
	}
	wantNoReplyBehindATransaction(t, encode("multi")+encode("set", "a", "1"), encode("exec"))
}

func TestOtherTransactionsKeepTheirConnections(t *testing.T) {
	d := open(t, nil)
	for library, scripts := range map[string][]string{
		"ioredis":  {"multi => -ERR\nset a 1 => -ERR\nexec => -ERR"},
		"go-redis": {"MULTI => -ERR\nSET a 1 => -ERR\nEXEC => -ERR", "multi => -ERR\nexec => -ERR\nget a => nil", "multi => -ERR", "exec => -ERR"},
	} {
		c := d.dial()
		c.script("CLIENT SETINFO LIB-NAME " + library + " => OK")
		for _, script := range append(scripts, "PING => PONG") {
			c.script(script)
		}
	}
}
