package resp

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
	"github.com/drover-kv/drover/internal/server/script"
)

// openRouted starts a frontend with a real router, whose nodes answer as given.
func openRouted(t *testing.T, answer func(call *transport.Call)) *frontend {
	cluster := routertest.New(t, 3)
	cluster.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		answer(call)
		return true
	})
	r := router.New(router.Config{Seeds: cluster.Addrs(1), Dialer: bubble.Dial})
	t.Cleanup(func() { r.Close() })
	return open(t, func(d *frontend) { d.Backend = r })
}

// redis-rb 5 gives up after a second, closes, and sends the command again on a new connection.
func TestNoWriteOfAClientThatHasGivenUpReachesTheNextLeader(t *testing.T) {
	const timeout, election = time.Second, 1300 * time.Millisecond
	const source = "return redis.call('INCR', 'only in the system range')"
	outage := map[string]func(*transport.Call){
		"refusals": func(call *transport.Call) { call.Answer(wire.Response{Code: wire.NotLeader}) },
		"silence": func(call *transport.Call) {
			time.AfterFunc(election, func() { call.Reply(wire.Response{Code: wire.NotLeader}) })
		},
	}
	for name, lines := range map[string]string{
		"a write":                "INCR a",
		"a transaction":          "MULTI\nINCR a\nINCR b\nEXEC",
		"a script":               "EVAL return(1) 1 a",
		"a pipeline":             "INCR a\nINCR a\nINCR b",
		"behind a read":          "GET a\nINCR a",
		"behind several reads":   "MGET a b\nINCR a",
		"behind a scan":          "RANGE a b\nINCR a",
		"behind a watch":         "WATCH a\nMULTI\nINCR a\nEXEC",
		"behind a transaction":   "MSET a 1 b 1\nINCR a\nINCR c",
		"behind a script's name": "SCRIPT EXISTS " + script.Name(source) + "\nINCR a",
	} {
		for how, fail := range outage {
			for _, closes := range []bool{true, false} {
				bubble.Test(t, func(t *testing.T) {
					elected, writes := time.Now().Add(election), new(atomic.Int32)
					c := openRouted(t, func(call *transport.Call) {
						if time.Now().Before(elected) {
							fail(call)
							return
						} else if call.Request.Op.Writes() && !call.Request.OnlyReads() {
							writes.Add(1)
						}
						call.Answer(wire.Response{})
					}).dial()
					c.send(strings.Split(lines, "\n")...)
					time.Sleep(timeout)
					if closes {
						c.Close()
					}
					time.Sleep(time.Minute)
					if closes == (writes.Load() > 0) {
						t.Errorf("%s, after %s: the client has closed: %v, and the next leader got %d writes", name, how, closes, writes.Load())
					}
				})
			}
		}
	}
}

func TestAClientThatHalfClosesGetsTheAnswersThatAreOnTheirWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := openRouted(t, func(call *transport.Call) { time.AfterFunc(2*leastTimeout, func() { call.Reply(wire.Response{}) }) }).dial()
		c.send("SET a 1", "SET a 2", "SET b 1")
		c.Conn.(halfCloser).CloseWrite()
		c.expect("OK", "OK", "OK", "closed")
	})
}

func TestAClientThatHalfClosesIsServedWhileRepliesKeepComing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writes = 3 * maxPackedKeys
		c := open(t, func(d *frontend) {
			d.pauses = newPauseWatch()
			d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(leastTimeout * 9 / 10); return nil }
		}).dial()
		c.sendRaw(strings.Repeat("GETDEL a\r\n", writes))
		c.Conn.(halfCloser).CloseWrite()
		c.expect(append(slices.Repeat([]string{"nil"}, writes), "closed")...)
	})
}

// A FLUSH sees an undecided write only once its deadline has passed.
func TestAScriptWhoseLoadIsInDoubtCannotOutliveALaterFlush(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var stored atomic.Int64 // The latest deadline of a put.
		c := openRouted(t, func(call *transport.Call) {
			switch req := &call.Request; {
			case req.Op == wire.Put && stored.Swap(int64(req.Deadline)) == int64(req.Deadline):
				call.Answer(wire.Response{Code: wire.Forgotten})
			case req.Op == wire.Put:
				call.Answer(wire.Response{Code: wire.Unknown})
			default:
				call.Answer(wire.Response{Code: map[bool]wire.Code{true: wire.No}[req.Op == wire.Get]})
			}
		}).dial()
		c.script(loading("return 'in doubt'"))
		for c.send("SCRIPT FLUSH"); c.reply() != "OK"; {
			c.send("SCRIPT FLUSH")
		}
		if left := clock.Time(stored.Load()).Sub(clock.Now()); left > 0 {
			t.Errorf("the script can be stored for %v after the flush", left)
		}
	})
}

// A read tells for good only after a write's deadline, and its program may read as soon as it has the error.
func TestNoWriteEndsAsUnknownBeforeItsDeadline(t *testing.T) {
	for name, fail := range map[string]func(*transport.Call){
		"no answer": func(*transport.Call) {},
		"a refusal after a lost answer": func(call *transport.Call) {
			call.Answer(wire.Response{Code: map[bool]wire.Code{false: wire.Unknown, true: wire.Forgotten}[clock.Now().Sub(call.Request.Since) > 100*time.Millisecond]})
		},
	} {
		for _, lines := range []string{"INCR a", "INCR a\nINCR a", "MULTI\nINCR a\nINCR b\nEXEC", "EVAL return(1) 1 a", "SCRIPT FLUSH"} {
			bubble.Test(t, func(t *testing.T) {
				var latest atomic.Int64 // Of the deadlines that nodes were given.
				c := openRouted(t, func(call *transport.Call) {
					switch req := &call.Request; {
					case req.Op.Writes() && req.Op != wire.OrderedGet:
						latest.Store(max(latest.Load(), int64(req.Deadline)))
						fail(call)
					case req.Op == wire.Scan:
						call.Answer(wire.Response{Pairs: []wire.Pair{{Key: []byte(sharedPrefix + "a")}}})
					}
				}).dial()
				var reply string
				for line := range strings.SplitSeq(lines, "\n") {
					c.send(line)
					time.Sleep(300 * time.Millisecond)
				}
				for range strings.SplitSeq(lines, "\n") {
					reply = c.reply()
				}
				if early := clock.Time(latest.Load()).Sub(clock.Now()); early > 0 || reply != "-UNKNOWN" && lines != "INCR a\nINCR a" {
					t.Errorf("with %s, %q got %s, %v before its deadline", name, lines, reply, early)
				}
			})
		}
	}
}
