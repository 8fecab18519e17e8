package resp

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/rawio"
	"github.com/drover-kv/drover/internal/routing/router"
)

func randomCommands(rng *rand.Rand, count int) (lines []string) {
	key := func() string { return fmt.Sprintf("k%02d", rng.IntN(30)) }
	for i := range count {
		lines = append(lines, []string{
			"GET " + key(), "INCR " + key(), fmt.Sprint("SET ", key(), " ", i), "SET " + key() + " 0 NX",
			"MGET " + key() + " " + key(), "DEL " + key() + " " + key(), "EXISTS " + key() + " " + key(),
			fmt.Sprint("MSET ", key(), " ", i, " ", key(), " ", -i), "RANGE " + key() + " " + key(), "PING",
			"KEYS " + key()[:2] + "*",
		}[rng.IntN(11)])
	}
	return lines
}

// wantSerialReplies checks that a pipeline gets from c the replies that it would
// get if each command finished before the next began.
func wantSerialReplies(t *testing.T, c *client) {
	lines := randomCommands(rand.New(rand.NewPCG(1, 2)), 3000)
	serial := open(t, nil).dial()
	serial.send(lines...)
	c.send(lines...)
	for i, line := range lines {
		if got, want := c.reply(), serial.reply(); got != want {
			t.Fatalf("command %d: %s => %s, want %s", i, line, got, want)
		}
	}
}

func TestAPipelineActsAsIfRunInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wantSerialReplies(t, open(t, func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error {
				time.Sleep(rand.N(300 * time.Microsecond))
				return nil
			}
		}).dial())
	})
}

// fickle fails writes of the values "lost" and "refused", and all on the key
// "down". Like the router, it takes a while to give up on a write.
func fickle(d *frontend) {
	d.fake.before = func(req wire.Request, _ time.Duration) error {
		switch {
		case string(req.Value) == "lost":
			time.Sleep(5 * moment)
			return router.ErrUnknown
		case string(req.Value) == "refused" || string(req.Key) == "down":
			return router.ErrNotApplied
		}
		return nil
	}
}

func TestErrorsSayWhetherAnythingWasApplied(t *testing.T) {
	c := open(t, fickle).dial()
	// One at a time, since a failure also ends the commands that are behind it.
	for line := range strings.Lines(`SET a refused => -TRYAGAIN
		SET a 1 => OK
		MSET b refused c refused => -TRYAGAIN
		MGET a down => -TRYAGAIN
		RANGE down e => -TRYAGAIN
		DEL missing down => -TRYAGAIN
		MSET b 1 c refused => -TRYAGAIN
		DEL a down => -TRYAGAIN
		SET e lost => -UNKNOWN`) {
		c.script(line)
	}
}

func TestAfterUnknownPipelinedCommandsAreRefused(t *testing.T) {
	c := open(t, fickle).dial()
	c.script(`
		GETSET a lost => -UNKNOWN
		SET a 1 => -TRYAGAIN
		GET a => -TRYAGAIN
		MSET a 1 a 2 => -TRYAGAIN
		RANGE a c => -TRYAGAIN
		GET b => -TRYAGAIN
		SCRIPT FLUSH => -TRYAGAIN
		RANGE b c => -TRYAGAIN`)
	time.Sleep(2 * moment)
	c.script("SET a 2 => OK")
}

func TestAfterUnknownCommandsStillInTheSocketAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := open(t, fickle).dial()
		// Each line is a multiple of eight bytes, so that reads end between commands.
		c.script("SET plums lost => -UNKNOWN\n" + strings.Repeat("ECHO a => 'a'\n", 16*maxPackedKeys) + "SET plums 1 => -TRYAGAIN")
	})
}

// The reads of a held socket take as long as if its node were short of CPU.
type (
	heldPort   struct{ net.Listener }
	heldSocket struct{ *rawio.Conn }
)

func (p heldPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return heldSocket{rawio.Wrap(conn).(*rawio.Conn)}, nil
}

func (s heldSocket) Read(b []byte) (int, error) {
	time.Sleep(2 * moment)
	return s.Conn.Read(b)
}

func TestANodeThatIsHeldUpDoesNotTakeItsClientForQuiet(t *testing.T) {
	c := open(t, func(d *frontend) { fickle(d); d.port = heldPort{d.port} }).dial()
	c.script("SET plums lost => -UNKNOWN\n" + strings.Repeat("ECHO a => 'a'\n", 16*maxPackedKeys) + "SET plums 1 => -TRYAGAIN")
}

func TestAClientMaySendALongPipelineBeforeItReads(t *testing.T) {
	const count = 20_000
	value := strings.Repeat("v", 1000)
	c := open(t, nil).dial()
	c.script("PING => PONG") // A late accept counts as a pause.
	c.sendRaw(strings.Repeat(encode("SET", "a", value)+encode("GET", "a"), count))
	c.Conn.(*net.TCPConn).CloseWrite()
	c.expect(append(slices.Repeat([]string{"OK", "'" + value + "'"}, count), "closed")...)
}

// In virtual time no accept is late.
func TestAConnectionMayBeginWithALongPipelineAndHalfClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const count = 20_000
		value := strings.Repeat("v", 1000)
		c := open(t, nil).dial()
		c.sendRaw(strings.Repeat(encode("SET", "a", value)+encode("GET", "a"), count))
		c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		c.expect(append(slices.Repeat([]string{"OK", "'" + value + "'"}, count), "closed")...)
	})
}

func TestManyLargeReadsAreSlowedNotRefused(t *testing.T) {
	value := strings.Repeat("v", wire.MaxValueBytes)
	var lines []string
	c := open(t, func(d *frontend) {
		d.Quota = withBytes(24 << 20)
		d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(5 * time.Millisecond); return nil }
		for i := range 100 {
			d.fake.data[strconv.Itoa(i)], lines = []byte(value), append(lines, fmt.Sprint("GET ", i))
		}
	}).dial()
	c.send("MGET 0 1")
	c.reply()
	c.send(lines...)
	c.expect(slices.Repeat([]string{"'" + value + "'"}, len(lines))...)
}

func TestClientsThatDoNotReadAreBoundedAndDropped(t *testing.T) {
	d := open(t, func(d *frontend) {
		d.Quota, d.stall = withBytes(8<<20), time.Second
		d.budget = time.Minute // Or a late accept could pass for a long pause.
		d.fake.data["big"] = make([]byte, wire.MaxValueBytes)
	})
	for range 20 {
		d.dial().sendRaw(strings.Repeat("GET big\r\n", 500))
	}
	var most int64
	for deadline := time.Now().Add(time.Minute); most == 0 || d.Connections.Load() > 0 && d.held() > 0; time.Sleep(time.Millisecond) {
		most = max(most, d.held())
		if time.Now().After(deadline) {
			t.Fatal("they were not dropped")
		}
		modest := d.dial()
		modest.script("SET a 1 => OK")
		modest.Close()
	}
	if most > 2*d.Quota.Usage().Limits.Bytes {
		t.Errorf("%d bytes were held", most)
	}
}

func TestSlowIdleAndExcessConnectionsAreDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const short = 50 * time.Millisecond
		open(t, func(d *frontend) { d.idle = short }).dial().expect("closed")
		open(t, func(d *frontend) { d.stall, d.Auth = short, passwords{} }).dial().expect("closed")

		c := open(t, func(d *frontend) { d.stall = short }).dial()
		c.sendRaw("*2\r\n$3\r\nGET\r\n$1000000\r\n")
		go func() {
			for err := error(nil); err == nil; time.Sleep(short / 10) {
				_, err = c.Write([]byte("k"))
			}
		}()
		c.expect("closed")

		d := open(t, func(d *frontend) { d.Quota = quota.NewPool(quota.Limits{Connections: 2, Clients: 1}) })
		first := d.dial()
		first.script("PING => PONG")
		d.dial().script("PING => PONG")
		first.expect("closed")
	})
}

func TestAFloodDoesNotEvictAClientBeforeItsFirstCommand(t *testing.T) {
	const clients = 4
	d := open(t, func(d *frontend) { d.Quota = quota.NewPool(quota.Limits{Connections: 100, Clients: clients}) })
	newcomer := d.dial()
	for range 10 * clients {
		d.dial().script("PING => PONG")
	}
	newcomer.script("SET a 1 => OK")
}

func TestSilentConnectionsDoNotEvictAClient(t *testing.T) {
	d := open(t, func(d *frontend) { d.Quota = quota.NewPool(quota.Limits{Connections: 100, Clients: 2}) })
	c := d.dial()
	c.script("SET a 1 => OK")
	for range 40 {
		d.dial()
	}
	d.dial().script("PING => PONG") // By now all have been accepted.
	c.script("GET a => '1'")
}

func TestAReadThatHasFailedAsksForNoMoreValues(t *testing.T) {
	backend := &counting{fake: newFake()}
	backend.data["big"] = make([]byte, wire.MaxValueBytes)
	c := open(t, func(d *frontend) { d.Backend, d.Quota = backend, withBytes(4<<20) }).dial()
	c.script("MGET" + strings.Repeat(" big", 30) + " => -TRYAGAIN")
	if n := backend.pushed.Load(); n > 5 || n == 0 {
		t.Errorf("%d values were read, though four fit", n)
	}
}

// A counting Backend counts the commands that are pushed.
type counting struct {
	*fake
	pushed atomic.Int32
}

func (c *counting) Push(cmd *router.Command, now clock.Time) {
	c.pushed.Add(1)
	c.fake.Push(cmd, now)
}

func TestShutdownAnswersWhatHasBegun(t *testing.T) {
	begun, proceed := make(chan bool), make(chan bool)
	d := open(t, func(d *frontend) {
		d.fake.before = func(wire.Request, time.Duration) error {
			close(begun)
			<-proceed
			return nil
		}
	})
	busy, idle := d.dial(), d.dial()
	idle.script("PING => PONG")
	busy.send("SET a 1")
	<-begun
	go d.stop()
	idle.expect("closed")
	close(proceed)
	busy.expect("OK", "closed")
}

// BenchmarkPipeline measures the frontend alone: its backend answers at once.
func BenchmarkPipeline(b *testing.B) {
	const depth = 20
	value := strings.Repeat("v", 1000)
	batch := []byte(strings.Repeat(encode("SET", "key", value)+strings.Repeat(encode("GET", "key"), 4), depth/5))
	size := depth / 5 * (len(okReply) + 4*len(appendBulk(nil, value)))
	c := open(b, nil).dial()
	b.ReportAllocs()
	for i := 0; i < b.N; i += depth {
		c.Write(batch)
		if _, err := c.in.Discard(size); err != nil {
			b.Fatal(err)
		}
	}
}

// The commands arrive in one read, and are more than the connection may run at once.
func TestShutdownAnswersAllThatItHasRead(t *testing.T) {
	begun, proceed := make(chan bool), make(chan bool)
	begin := sync.OnceFunc(func() { close(begun) })
	d := open(t, func(d *frontend) {
		d.fake.before = func(wire.Request, time.Duration) error {
			begin()
			<-proceed
			return nil
		}
	})
	busy, idle := d.dial(), d.dial()
	idle.script("PING => PONG")
	const pings = 2 * maxPackedKeys
	busy.sendRaw("SET a 1\n" + strings.Repeat("PING\n", pings))
	<-begun
	go d.stop()
	idle.expect("closed")
	close(proceed)
	busy.expect("OK")
	busy.expect(slices.Repeat([]string{"PONG"}, pings)...)
	busy.expect("closed")
}

func (b *counting) StartFor(party admission.Party, req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	b.pushed.Add(1)
	b.fake.StartFor(party, req, timeout, done)
}

func TestOnlyRefusalsBehindAFailureNeedASlot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var replies atomic.Int64
		d := open(t, func(d *frontend) {
			d.refusing = make(chan struct{}, 1)
			d.Observe = func(r Replies) { replies.Add(int64(r.Count)) }
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				return map[string]error{"down": router.ErrNotApplied}[string(req.Key)]
			}
		})
		const behind = 100
		d.refusing <- struct{}{}
		barred := d.dial()
		barred.send(append([]string{"GETDEL down"}, slices.Repeat([]string{"GETDEL k"}, behind)...)...)
		barred.expect("-TRYAGAIN")
		time.Sleep(time.Second)
		if replies.Load() > 2 {
			t.Errorf("with no slot, %d commands are refused", replies.Load())
		}
		d.dial().script("SET k v => OK\nGET k => 'v'")

		<-d.refusing
		barred.expect(slices.Repeat([]string{"-TRYAGAIN"}, behind)...)
		d.refusing <- struct{}{} // A connection that waits for its client has none, nor needs one to go on.
		barred.script("GET k => 'v'\nGETDEL k => 'v'\nGET k => nil")
		<-d.refusing
	})
}
