package resp

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
)

// twoNodes returns frontends with the same keys, so that one learns of the other's writes only by its polls.
func twoNodes(t *testing.T) (one, other *frontend) {
	one = open(t, nil)
	return one, open(t, func(d *frontend) { d.fake, d.Backend, d.Cluster = one.fake, one.fake, one.fake })
}

func TestBlockedCommandsAreServedOldestFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, other := twoNodes(t)
		var waiters []*client
		for _, line := range []string{"BLPOP none q 0", "BRPOPLPUSH q done 0", "BLMPOP 0 1 q LEFT", "BZPOPMIN q z 0"} {
			c := d.dial()
			c.send("PING", line, "PING")
			c.expect("PONG")
			waiters = append(waiters, c)
			time.Sleep(time.Second)
		}
		pusher := other.dial()
		for i, want := range []string{"['q' 'job']", "'job'", "['q' ['job']]"} {
			began := time.Now()
			pusher.script("RPUSH q job => 1")
			waiters[i].expect(want, "PONG")
			if took := time.Since(began); took > lastPollGap {
				t.Errorf("waiter %d took %v", i, took)
			}
		}
		pusher.script("ZADD z 2 m => 1")
		waiters[3].expect("['z' 'm' '2']", "PONG")
		pusher.script("LRANGE done 0 -1 => ['job']\nEXISTS q z => 0")
		if n := d.blocked.count.Load(); n != 0 {
			t.Errorf("%d keys are still polled", n)
		}
	})
}

func TestABlockedCommandEndsAtItsTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, began := open(t, nil).dial(), time.Now()
		c.script("BLPOP q 1.5 => nil\nBLMOVE q r LEFT LEFT 0.5 => nil\nXREAD BLOCK 1000 STREAMS s $ => nil")
		if took := time.Since(began); took.Truncate(moment) != 3*time.Second {
			t.Errorf("they took %v", took)
		}
		c.script(`SET text 1 => OK
			BLPOP text 0 => -WRONGTYPE
			BLPOP q -1 => -ERR
			XREAD BLOCK 0 STREAMS s => -ERR
			MULTI => OK
			BLPOP q 0 => QUEUED
			EXEC => [nil]
			EVAL "return(redis.call('blpop','q',0))" 0 => nil`)
	})
}

func TestAllWhoWaitForAStreamGetItsNextEntry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, other := twoNodes(t)
		writer, first, second, later := other.dial(), d.dial(), d.dial(), d.dial()
		writer.script("XADD s 1 f old => '1-0'")
		first.send("XREAD BLOCK 0 STREAMS s $")
		second.send("XREAD COUNT 5 BLOCK 0 STREAMS none s 0 1")
		later.send("XREAD BLOCK 0 STREAMS s 2")
		time.Sleep(time.Second)
		writer.script("XADD s 2 f new => '2-0'")
		first.expect("[['s' [['2-0' ['f' 'new']]]]]")
		second.expect("[['s' [['2-0' ['f' 'new']]]]]")
		time.Sleep(time.Second)
		writer.script("XADD s 3 f last => '3-0'")
		later.expect("[['s' [['3-0' ['f' 'last']]]]]")
	})
}

func TestNoPopRunsForAClientThatHasLeft(t *testing.T) {
	for _, before := range []time.Duration{0, time.Millisecond, time.Second} {
		bubble.Test(t, func(t *testing.T) {
			d := open(t, nil)
			gone, stays, pusher := d.dial(), d.dial(), d.dial()
			gone.send("BLPOP q 0", "RPOP q")
			time.Sleep(time.Second)
			stays.send("BLPOP q 0")
			time.Sleep(time.Second)
			gone.Close()
			time.Sleep(before)
			pusher.script("RPUSH q a b => 2")
			stays.expect("['q' 'a']")
			time.Sleep(time.Second)
			pusher.script("LRANGE q 0 -1 => ['b']")
		})
	}
}

func TestAPopIsNotSentAgainOnceItsClientHasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		c := openRouted(t, func(call *transport.Call) {
			if call.Request.Op == wire.Evaluate {
				sent.Add(1)
			}
			call.Answer(wire.Response{Code: wire.NotLeader})
		}).dial()
		c.send("BLPOP q 0")
		time.Sleep(leastTimeout / 10)
		c.Close()
		time.Sleep(2 * time.Millisecond)
		before := sent.Load()
		time.Sleep(5 * time.Second)
		if before == 0 || sent.Load() != before {
			t.Errorf("it was sent %d times before the close, and %d in all", before, sent.Load())
		}
	})
}

func TestAShutdownClosesThoseWhoWaitOrListen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) { d.idle = 5 * time.Second })
		blocked, listener := d.dial(), d.dial()
		blocked.send("BLPOP q 0")
		listener.script("SUBSCRIBE news => ['subscribe' 'news' 1]")
		time.Sleep(2 * d.idle)
		d.dial().script("PUBLISH news late => 1")
		listener.expect("['message' 'news' 'late']")
		d.stop()
		blocked.expect("closed")
		listener.expect("closed")
	})
}

func TestManyBlockedKeysArePolledWithinABudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var polls atomic.Int64
		d := open(t, func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { polls.Add(1); return nil }
		})
		args := []string{"BLPOP"}
		for i := range 2000 {
			args = append(args, "q"+string(rune(i+'a')))
		}
		d.dial().sendRaw(encode(append(args, "0")...))
		time.Sleep(time.Second)
		polls.Store(0)
		time.Sleep(2 * time.Second)
		if n := polls.Load(); n < 8000 || n > 11000 {
			t.Errorf("there were %d polls in two seconds", n)
		}
	})
}

func TestCollectionsWaitForTheUpgrade(t *testing.T) {
	c := open(t, func(d *frontend) {
		d.fake.version = version.V0_4
	}).dial()
	for _, line := range []string{"HSET h f v", "LLEN l", "BLPOP l 0", "PUBLISH c m", "SUBSCRIBE c", "EVAL \"return(redis.call('sadd','s',1))\" 0", "EVAL \"return(redis.call('publish','c',1))\" 0"} {
		c.send(line)
		if got, _ := c.in.ReadString('\n'); !strings.Contains(got, "drover upgrade finish") {
			t.Errorf("%s => %q", line, got)
		}
	}
	c.script("INCR n => 1\nGETSET n 2 => '1'\nMULTI => OK\nTYPE n => QUEUED\nINCR n => QUEUED\nEXEC => [string 3]\nDBSIZE => 1")
}

// A close travels behind all that its client has sent, and so cannot arrive while the socket is full. That takes real sockets.
func TestNoPopRunsForAClientWhoseCloseIsStuck(t *testing.T) {
	d := open(t, nil)
	gone, pusher := d.dial(), d.dial()
	awaitWaiters := func(n int64) {
		for until := time.Now().Add(time.Minute); d.blocked.count.Load() != n; time.Sleep(time.Millisecond) {
			if time.Now().After(until) {
				t.Fatalf("%d keys are not polled", n)
			}
		}
	}
	gone.send("BLPOP q 0")
	awaitWaiters(1)
	pings := []byte(strings.Repeat("PING\r\n", 10_000))
	for sent, err := 0, error(nil); err == nil || sent < 1<<17; {
		var n int
		gone.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		n, err = gone.Write(pings[sent%len(pings):])
		sent += n
	}
	gone.Close()
	pusher.script("RPUSH q job => 1")
	awaitWaiters(0)
	pusher.script("LRANGE q 0 -1 => ['job']")
}

func TestABlockedCommandWithMuchBehindIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		long, short, reader, pusher := d.dial(), d.dial(), d.dial(), d.dial()
		waitBefore := func(c *client, line string, bytes int) {
			c.send(line)
			time.Sleep(time.Second)
			c.sendRaw(encode("SET", "k", strings.Repeat("x", bytes)) + "RPOP q\r\n")
		}
		waitBefore(long, "BLPOP q 0", fullSocketBytes)
		waitBefore(short, "BLPOP r 0", fullSocketBytes/2)
		waitBefore(reader, "XREAD BLOCK 0 STREAMS s $", fullSocketBytes)
		pusher.script("RPUSH q job => 1")
		long.expect("-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN")
		pusher.script("LPOP q => 'job'\nRPUSH r job => 1\nXADD s 1 f v => '1-0'")
		short.expect("['r' 'job']", "OK", "nil")
		reader.expect("[['s' [['1-0' ['f' 'v']]]]]", "OK", "nil")
	})
}

func TestAPauseOfTheNodeFailsNoPopThatWasBlocked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		c := d.dial()
		c.send("BLPOP q 0")
		time.Sleep(time.Second)
		d.wakeFrom(time.Minute)
		time.Sleep(time.Second)
		d.dial().script("RPUSH q job => 1")
		c.expect("['q' 'job']")
	})
}

// Nil says that nothing has come. With so many keys to poll, the node has not looked for seconds.
func TestABlockedCommandLooksOnceMoreBeforeItAnswersNil(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, other := twoNodes(t)
		idle := []string{"BLPOP"}
		for i := range 10_000 {
			idle = append(idle, fmt.Sprint("idle", i))
		}
		d.dial().sendRaw(encode(append(idle, "0")...))
		time.Sleep(time.Second)
		popper, reader := d.dial(), d.dial()
		popper.send("BLPOP none q 0.5")
		reader.send("XREAD BLOCK 500 STREAMS s $")
		time.Sleep(400 * time.Millisecond)
		other.dial().script("RPUSH q job => 1\nXADD s 1 f v => '1-0'")
		popper.expect("['q' 'job']")
		reader.expect("[['s' [['1-0' ['f' 'v']]]]]")
	})
}

func TestABlockedCommandFailsIfItsKeyCannotBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var down atomic.Bool
		d := open(t, func(d *frontend) {
			d.fake.before = func(_ wire.Request, timeout time.Duration) error {
				if !down.Load() {
					return nil
				}
				time.Sleep(timeout)
				return router.ErrNotApplied
			}
		})
		brief, patient := d.dial(), d.dial()
		brief.send("BLPOP q 2")
		patient.send("BLPOP q 0")
		time.Sleep(time.Second)
		down.Store(true)
		time.Sleep(d.budget / 2) // One poll fails, as after a pause of the node.
		down.Store(false)
		brief.expect("-TRYAGAIN")
		time.Sleep(2 * d.budget)
		d.dial().script("RPUSH q job => 1")
		patient.expect("['q' 'job']")

		patient.send("BLPOP q 0")
		time.Sleep(time.Second)
		down.Store(true)
		began := time.Now()
		patient.expect("-TRYAGAIN")
		if took := time.Since(began); took > 2*d.budget+time.Second {
			t.Errorf("the error took %v", took)
		}
	})
}

func TestWaitersWhoAreWokenTogetherAreServedOldestFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		push, waiters := []string{"RPUSH", "q"}, []*client{}
		for i := range 50 {
			push, waiters = append(push, fmt.Sprint(i)), append(waiters, d.dial())
			waiters[i].send("BLPOP q 0")
			time.Sleep(time.Second)
		}
		d.dial().sendRaw(encode(push...))
		for i, c := range waiters {
			c.expect(fmt.Sprintf("['q' '%d']", i))
		}
	})
}

// A countedSocket counts the questions whether its client has closed.
type countedSocket struct {
	watched
	asked *atomic.Int64
}

func (s countedSocket) PeerClosed() bool {
	s.asked.Add(1)
	return s.watched.PeerClosed()
}

// Otherwise a longer queue takes more CPU, which makes it longer yet.
func TestAPopThatWaitsForItsLeaderCostsNothingMeanwhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const wait = leastTimeout - time.Millisecond
		var asked atomic.Int64
		d := openRouted(t, func(call *transport.Call) {
			time.AfterFunc(wait, func() { call.Reply(wire.Response{Value: []byte("+job\r\n")}) })
		})
		c := d.dial()
		c.script("PING => PONG")
		d.pauses.mu.Lock()
		for p := range d.pauses.pipes {
			p.tcp = countedSocket{p.tcp, &asked}
		}
		d.pauses.mu.Unlock()
		c.script("BLPOP q 0 => job")
		if asked.Load() > 5 {
			t.Errorf("the socket was asked %d times", asked.Load())
		}
	})
}
