package resp

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/messages"
)

func (f *fake) expireMessages() {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.data, func(key string, _ []byte) bool {
		_, epoch, _ := wire.OwnerOf([]byte(key))
		return wire.IsMessage([]byte(key)) && epoch != 0
	})
}

// keepPost adds its mark to outcomes. Each post is of a range of its own, so only After orders it. The lock must be held.
func (f *fake) keepPost(post *wire.Post, outcomes []byte) []byte {
	if post == nil {
		return outcomes
	}
	f.posted++
	post.Mark = wire.Mark{Range: ranges.RangeID(f.posted), Number: 1}
	f.posts = append(f.posts, *post)
	return wire.AppendOutcome(outcomes, wire.PostPlace, wire.Outcome{Value: post.Mark.Append(nil)})
}

// relay offers each post once, the newest first.
func (f *fake) relay() {
	f.mu.Lock()
	posts := f.posts
	f.posts = nil
	f.mu.Unlock()
	for i, post := range slices.Backward(posts) {
		messages.Relay(wire.PostOffer{Posts: []wire.Post{post}}, func(req wire.Request, done func(wire.Response)) {
			if f.before == nil || f.before(req, 0) == nil {
				done(f.apply(req))
			}
		}, func(r wire.Response) {
			if r.Number == 1 {
				posts = slices.Delete(posts, i, i+1)
			}
		})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.posts = append(posts, f.posts...)
}

func TestSubscribersGetTheBytesThatRedisSends(t *testing.T) {
	redis := startRedis(t)
	for _, protocol := range []string{"2", "3"} {
		d := open(t, nil)
		got, want := converse(d.dial(), d.dial(), protocol), converse(redis.another(), redis, protocol)
		if got != want {
			t.Errorf("in RESP%s it sent\n%q\nand Redis\n%q", protocol, got, want)
		}
	}
}

func (c *client) another() *client {
	socket, err := net.Dial("unix", c.RemoteAddr().String())
	if err != nil {
		c.Fatal(err)
	}
	return newClient(c.TB, socket)
}

// converse returns all that a subscriber gets.
func converse(listener, publisher *client, protocol string) string {
	listener.send("HELLO " + protocol)
	listener.reply()
	var got strings.Builder
	upTo := func(end string) {
		for !strings.HasSuffix(got.String(), end) {
			line, err := listener.in.ReadString('\n')
			if err != nil {
				listener.Fatalf("%v behind %q", err, got.String())
			}
			got.WriteString(line)
		}
	}
	publisher.script("PUBLISH a early => 0")
	listener.send("UNSUBSCRIBE", "SUBSCRIBE a b a", "PSUBSCRIBE a* [x]", "PUNSUBSCRIBE none", "GET k", "PING", "PING first")
	upTo("first\r\n")
	publisher.script(`PUBLISH a 1 => 2
		PUBLISH nobody 2 => 0
		MULTI => OK
		PUBLISH x 3 => QUEUED
		PUBLISH b 4 => QUEUED
		EXEC => [1 1]
		EVAL redis.call([[publish]],[[ab]],5) 0 => nil
		PUBSUB NUMSUB a c => ['a' 1 'c' 0]
		PUBSUB NUMPAT => 2
		PUBSUB CHANNELS b* => ['b']`)
	listener.send("UNSUBSCRIBE b a", "PUNSUBSCRIBE a*", "PUNSUBSCRIBE", "GET k", "PING last")
	upTo("last\r\n")
	return got.String()
}

func TestMessagesReachAnotherNodeInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, other := twoNodes(t)
		listener, publisher := d.dial(), other.dial()
		listener.script("SUBSCRIBE c => ['subscribe' 'c' 1]")
		publisher.script("PUBLISH c 1 => 1\nPUBLISH c 2 => 1\nPUBLISH c 3 => 1\nKEYS * => []\nDBSIZE => 0\nDELRANGE a z => 0")
		listener.expect("['message' 'c' '1']", "['message' 'c' '2']", "['message' 'c' '3']")

		d.fake.expireMessages()
		publisher.script("PUBLISH c 4 => 1")
		listener.expect("['message' 'c' '4']")
	})
}

func TestANodeThatMissesAMessageClosesItsSubscribers(t *testing.T) {
	for _, outage := range []struct {
		lasts   time.Duration
		expires bool
		want    string
	}{{time.Second, false, "['message' 'c' 'm']"}, {time.Second, true, "closed"}, {time.Minute, false, "closed"}} {
		bubble.Test(t, func(t *testing.T) {
			var down atomic.Bool
			d := open(t, func(d *frontend) {
				d.fake.before = func(req wire.Request, _ time.Duration) error {
					if down.Load() && !req.Op.Writes() {
						return router.ErrNotApplied
					}
					return nil
				}
			})
			listener := d.dial()
			listener.script("SUBSCRIBE c => ['subscribe' 'c' 1]")
			down.Store(true)
			time.Sleep(moment)
			d.dial().script("PUBLISH c m => 1")
			if outage.expires {
				d.fake.expireMessages()
			}
			time.Sleep(outage.lasts)
			down.Store(false)
			listener.expect(outage.want)
		})
	}
}

// Libraries repeat SUBSCRIBE on a new connection, and never after an error.
func TestASubscriberThatCannotBeServedWaitsAndIsThenClosed(t *testing.T) {
	for outage, want := range map[time.Duration]string{maxUnread / 2: "['subscribe' 'c' 1]", 2 * maxUnread: "closed"} {
		bubble.Test(t, func(t *testing.T) {
			until := time.Now().Add(outage)
			d := open(t, func(d *frontend) {
				d.fake.before = func(wire.Request, time.Duration) error {
					if time.Now().Before(until) {
						return router.ErrNotApplied
					}
					return nil
				}
			})
			d.dial().script("SUBSCRIBE c => " + want)
		})
	}
}

func TestASlowSubscriberIsClosedAndHoldsUpNoOther(t *testing.T) {
	d := open(t, nil)
	slow, quick, publisher, message := d.dial(), d.dial(), d.dial(), strings.Repeat("m", maxMessageBytes)
	slow.script("SUBSCRIBE c => ['subscribe' 'c' 1]")
	quick.script("SUBSCRIBE c => ['subscribe' 'c' 1]")
	for sent, receivers := 0, "2"; receivers == "2"; sent++ {
		if sent > 200 || d.held() > maxPipelineBytes+8<<20 {
			t.Fatalf("after %d messages the node holds %d bytes", sent, d.held())
		}
		publisher.sendRaw(encode("PUBLISH", "c", message))
		receivers = publisher.reply()
		quick.expect("['message' 'c' '" + message + "']")
	}
	if _, err := io.Copy(io.Discard, slow.in); err != nil && strings.Contains(err.Error(), "timeout") {
		t.Errorf("the slow one is still open: %v", err)
	}
	publisher.sendRaw(encode("PUBLISH", "c", message+"m") + encode("SUBSCRIBE", strings.Repeat("c", maxChannelBytes+1)))
	publisher.expect("-ERR", "-ERR")
}

func TestAScriptOrATransactionPublishesOnlyIfItCommitsAndNeedsNoLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var logIsDown atomic.Bool
		d := open(t, func(d *frontend) {
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if logIsDown.Load() && wire.IsMessage(req.Key) {
					return router.ErrNotApplied
				}
				return nil
			}
		})
		listener, c := d.dial(), d.dial()
		listener.script("SUBSCRIBE c => ['subscribe' 'c' 1]")
		c.script(`WATCH k => OK
			SET k 1 => OK
			MULTI => OK
			PUBLISH c watched => QUEUED
			EXEC => nil
			EVAL "while(1)do(redis.call)('publish','c','endless')end" 0 => -ERR
			MULTI => OK
			PUBLISH c 1 => QUEUED
			INCR k => QUEUED
			EXEC => [1 2]
			PUBLISH c 2 => 1
			EVAL "redis.call('publish','c',3)" 0 => nil
			EVAL "redis.call('publish','c',4)" 1 k => nil
			EVAL "return(redis.call('publish','c',5))" 1 k => 1`)
		for i := range 5 {
			listener.expect(fmt.Sprintf("['message' 'c' '%d']", i+1))
		}
		logIsDown.Store(true)
		began := time.Now()
		c.script("MULTI => OK\nPUBLISH c 6 => QUEUED\nINCR k => QUEUED\nEXEC => [1 3]")
		c.script(`EVAL "redis.call('publish','c',7)" 1 other => nil`)
		if took := time.Since(began); took > moment {
			t.Errorf("the replies have waited %v for the log", took)
		}
		logIsDown.Store(false)
		c.script("PUBLISH c 8 => 1")
		for range 2 {
			d.fake.relay()
		}
		listener.expect("['message' 'c' '6']", "['message' 'c' '7']", "['message' 'c' '8']")
	})
}

// Beside a write it would be left for a relay, as a script's is.
func TestAPipelinedMessageIsInTheLogBeforeItsReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var posts atomic.Int64
		c := open(t, func(d *frontend) {
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if req.Op == wire.Evaluate && bytes.Contains(req.Value, []byte("publish")) && string(req.Key) == "z" {
					posts.Add(1)
				}
				return nil
			}
		}).dial()
		c.send("SET z 1", "PUBLISH c old", "PUBLISH c older", "SET z 2")
		c.expect("OK", "0", "0", "OK")
		if posts.Load() > 0 {
			t.Error("a message has travelled with a write")
		}
	})
}
