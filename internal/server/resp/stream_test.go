package resp

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// wantAStreamInOrder has go-redis set a key to 1 and then 2 with FullDuplex. The 1 is refused with nothing
// behind it, and if it is sent again it is slow. With overlap, two reads have been in flight together before.
func wantAStreamInOrder(t *testing.T, overlap bool) {
	var tries atomic.Int32
	reading, read, resent, passed := make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{})
	d := open(t, func(d *frontend) {
		d.budget = time.Minute
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			switch {
			case string(req.Key) == "first":
				close(reading)
				<-read
			case string(req.Key) == "second":
				close(read)
			case string(req.Value) != "1":
			case tries.Add(1) == 1:
				return router.ErrNotApplied
			default:
				close(resent)
				<-passed
			}
			return nil
		}
	})
	ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, PipelinePoolSize: 1})
	defer db.Close()
	options := redis.DefaultAutoPipelineOptions()
	options.FullDuplex, options.FullDuplexIdleTimeout, options.FullDuplexMaxHold = true, time.Hour, time.Hour
	stream, err := db.AsyncAutoPipelineWithOptions(options)
	if err != nil {
		t.Fatal(err)
	}
	if overlap {
		first := stream.Exists(ctx, "first")
		<-reading
		stream.Exists(ctx, "second").Val()
		first.Val()
	}
	one, ended := stream.Set(ctx, "k", "1", 0), make(chan struct{})
	go func() { one.Val(); close(ended) }()
	select {
	case <-resent:
	case <-ended:
	}
	for redis.HasErrorPrefix(stream.Set(ctx, "k", "2", 0).Err(), tryAgain) {
		time.Sleep(2 * quietTime)
	}
	close(passed)
	<-ended
	if got := db.Get(ctx, "k").Val(); got == "1" {
		t.Error("the first write has replaced the second")
	} else if got != "2" || !redis.HasErrorPrefix(one.Err(), tryAgain) {
		t.Errorf("the key holds %q, and its first write ended with %v", got, one.Err())
	}
}

func TestGoRedisKeepsTheOrderOfAStream(t *testing.T) { wantAStreamInOrder(t, true) }

func TestGoRedisKeepsTheOrderOfAStreamThatHasNeverOverlapped(t *testing.T) {
	if knownbug.Expect(t, "go-redis-reorders-a-stream", "the first write has replaced the second") {
		return
	}
	wantAStreamInOrder(t, false)
}

// After a read of so much, what comes next may be the rest of a pipeline, but not if it follows a pause.
func TestGoRedisIsSeenToStreamLongCommands(t *testing.T) {
	const commands = 10 // One pause is enough, but a busy node may miss some.
	began, end := make(chan struct{}), make(chan struct{})
	c := open(t, func(d *frontend) {
		d.budget = time.Minute
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Key) == "down" {
				return router.ErrNotApplied
			}
			began <- struct{}{}
			<-end
			return nil
		}
	}).dial()
	c.script("CLIENT SETINFO LIB-NAME go-redis => OK")
	for i := range commands {
		time.Sleep(2 * quietTime)
		c.sendRaw(encode("EXISTS", strings.Repeat("k", 2000+i)))
		<-began
	}
	close(end)
	for range commands {
		c.reply()
	}
	c.send("GET down")
	if got, _ := c.in.ReadString('\n'); got != "-TRYAGAIN\r\n" {
		t.Errorf("the refusal is %q, which the library would send again", got)
	}
}

// Otherwise a connection of its pool would lose the library's retries for good.
func TestAPipelineOfGoRedisIsNotTakenForAStream(t *testing.T) {
	d := withKeyDown(t, 0)
	ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: d.addr, ReadTimeout: time.Minute, MaxRetries: -1})
	defer db.Close()
	conn := db.Conn()
	defer conn.Close()
	for _, depth := range []int{2, 100, 1000} {
		if _, err := conn.Pipelined(ctx, func(p redis.Pipeliner) error {
			for range depth {
				p.Incr(ctx, "count")
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if err := conn.Get(ctx, "down").Err(); !redis.IsTryAgainError(err) {
			t.Errorf("after a pipeline of %d, a refusal is %q", depth, err)
		}
	}
}

// A stop ends the wait for input while a command is unanswered, but the client has sent nothing.
func TestAStopIsNotTakenForAStream(t *testing.T) {
	begun, proceed := make(chan bool), make(chan bool)
	d := open(t, func(d *frontend) {
		d.budget = time.Minute
		d.fake.before = func(wire.Request, time.Duration) error {
			close(begun)
			<-proceed
			return router.ErrNotApplied
		}
	})
	busy, idle := d.dial(), d.dial()
	idle.script("PING => PONG")
	busy.script("CLIENT SETINFO LIB-NAME go-redis => OK")
	busy.send("SET a 1")
	<-begun
	time.Sleep(2 * quietTime)
	go d.stop()
	idle.expect("closed")
	time.Sleep(2 * quietTime)
	close(proceed)
	if got, _ := busy.in.ReadString('\n'); !strings.HasPrefix(got, "-TRYAGAIN ") {
		t.Errorf("the refusal is %q, which the library would not send again", got)
	}
}
