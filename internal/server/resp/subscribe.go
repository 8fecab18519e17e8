package resp

import (
	"cmp"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/messages"
)

const (
	// maxSubscribedBytes bounds the subscriptionBytes of a connection.
	maxSubscribedBytes = 20 << 20

	errNotSubscribing = "ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
)

// subscriptionBytes returns about what the node keeps for one whose name has some length.
func subscriptionBytes(kind, length int) int { return 640 + length + kind*(256+length) }

// subscribing has the commands that change what a connection listens to.
var subscribing = []string{"subscribe", "psubscribe", "unsubscribe", "punsubscribe"}

// whileListening has all that a connection may send while it listensOnly.
var whileListening = append([]string{"ping", "quit"}, subscribing...)

// A subscriber is a connection that has subscriptions, or is about to.
type subscriber struct {
	pipe    *pipeline
	raw     net.Conn
	party   admission.Party
	resp3   atomic.Bool
	recheck atomic.Pointer[func() Access] // Of its password, if it has one.
	holder  atomic.Pointer[holder]

	// The hub's lock guards these.
	topics [2]map[*topic]struct{}
	bytes  int    // Reserved for those.
	heard  uint64 // The hub's count of messages, as of the latest that it got.

	// While its subscriptions change, what it is sent is withheld. The pipeline's lock guards these.
	changing bool
	withheld []byte
}

func (s *subscriber) count() int { return len(s.topics[ofChannel]) + len(s.topics[ofPattern]) }

func (s *subscriber) hasLapsed() bool {
	recheck := s.recheck.Load()
	if recheck == nil {
		return false
	}
	access := (*recheck)()
	return access == NoAccess || access == Limited && !s.holder.Load().limited
}

// close ends a connection that would otherwise miss something unknowingly.
func (s *subscriber) close() {
	s.pipe.close()
	s.raw.Close()
}

// send writes an array or a push, of which head lacks the first byte. It returns false if there is no room for that.
func (s *subscriber) send(head, tail []byte) bool {
	kind, p := []byte("*"), s.pipe
	if s.resp3.Load() {
		kind = []byte(">")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	bytes := len(kind) + len(head) + len(tail)
	switch {
	case !p.open() || p.hungUp:
	case p.replies.len()+len(s.withheld)+bytes >= maxPipelineBytes || !p.hold(bytes, true):
		return false
	case s.changing:
		s.withheld = append(append(append(s.withheld, kind...), head...), tail...)
	default:
		p.replies.addReply(&command{text: kind})
		p.replies.add(head)
		p.replies.add(tail)
		p.announce()
	}
	return true
}

// change has its client hear nothing until every node that counts subscribers has heard of what f does.
func (s *subscriber) change(f func()) {
	p := s.pipe
	p.mu.Lock()
	s.changing = true
	p.mu.Unlock()
	f()
	p.server.Audience.own.awaitHearing()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(s.withheld) > 0 {
		p.replies.addReply(&command{text: s.withheld})
		p.announce()
	}
	s.changing, s.withheld = false, nil
}

// confirm sends the reply for one name, which is nil if there was none to give up.
func (s *subscriber) confirm(verb string, name *string) {
	b := appendBulk([]byte("3\r\n"), verb)
	if name == nil {
		b = appendNil(b, s.resp3.Load())
	} else {
		b = appendBulk(b, *name)
	}
	if !s.send(appendInt(b, int64(s.count())), nil) {
		s.close()
	}
}

// updateSubscriber follows a change of the connection's protocol or password.
func (c *conn) updateSubscriber() {
	if c.subscriber == nil {
		return
	}
	c.subscriber.resp3.Store(c.resp3)
	c.subscriber.holder.Store(new(c.holder))
	if c.password != nil {
		c.subscriber.recheck.Store(&c.password.recheck)
	}
}

// listensOnly reports whether the connection may send nothing but what concerns its subscriptions, as in RESP2 while it has any.
func (c *conn) listensOnly() bool { return c.subscriber != nil && !c.resp3 }

// changingSubscriptions builds one of those commands. It sends its own replies, since no message may pass them.
func changingSubscriptions(verb string) func(*conn, [][]byte) *command {
	kind, adds := ofChannel, !strings.Contains(verb, "un")
	if verb[0] == 'p' {
		kind = ofPattern
	}
	return func(c *conn, names [][]byte) *command {
		if adds && slices.ContainsFunc(names, func(name []byte) bool { return len(name) > maxChannelBytes }) {
			return refusing(errLongChannel)
		}
		if c.subscriber == nil {
			c.subscriber = &subscriber{pipe: c.pipe, raw: c.raw, party: c.pipe.party(), topics: [2]map[*topic]struct{}{{}, {}}}
			c.updateSubscriber()
		}
		defer c.tidySubscriber()
		c.pipe.pause()
		defer c.pipe.resume()
		s, h, refused := c.subscriber, c.server.hub, ""
		if follows := c.awaitLog(adds); c.gated(verb, nil) != nil {
			return c.gated(verb, nil)
		} else if !adds {
			s.change(func() { h.remove(s, kind, verb, names) })
		} else if follows {
			s.change(func() { refused = h.add(s, kind, verb, names) })
		} else {
			c.quitting = true
		}
		if refused != "" {
			return refusing(refused)
		}
		return replying(nil)
	}
}

// awaitLog reports whether the node follows the log, and has delivered what that has. Libraries repeat SUBSCRIBE on a new connection, and never
// after an error, so it would leave them deaf. One that must follow therefore waits, for as long as a subscriber would stay open, and is then closed.
func (c *conn) awaitLog(must bool) bool {
	for began := time.Now(); !c.server.joined() || c.server.hub.catchUp(c.subscriber) != nil; time.Sleep(roomRecheck) {
		c.pipe.mu.Lock()
		closing := c.pipe.closing()
		c.pipe.mu.Unlock()
		if !must || closing || c.leaving() || time.Since(began) > maxUnread {
			return false
		}
	}
	return true
}

// tidySubscriber makes an ordinary connection of one that has no subscriptions.
func (c *conn) tidySubscriber() {
	s, h := c.subscriber, c.server.hub
	h.mu.Lock()
	channels, patterns := len(s.topics[ofChannel]), len(s.topics[ofPattern])
	h.mu.Unlock()
	c.listing.channels.Store(int64(channels))
	c.listing.patterns.Store(int64(patterns))
	if channels+patterns == 0 {
		c.endSubscriptions()
	}
}

func (c *conn) endSubscriptions() {
	s, h := c.subscriber, c.server.hub
	if s == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dropAll(s)
	delete(h.subscribers, s)
	c.subscriber = nil
}

// pubsub tells of the subscribers of all nodes.
func (c *conn) pubsub(args [][]byte) (cmd *command) {
	var look func(*topics)
	switch {
	case is(args[0], "NUMPAT") && len(args) == 1:
		look = func(all *topics) { cmd = replying(appendInt(nil, int64(len(all.byName[ofPattern])))) }
	case is(args[0], "NUMSUB"):
		look = func(all *topics) {
			b := appendArray(nil, 2*len(args[1:]))
			for _, channel := range args[1:] {
				b = appendInt(appendBulk(b, channel), int64(cmp.Or(all.byName[ofChannel][string(channel)], new(topic)).count))
			}
			cmd = replying(b)
		}
	case is(args[0], "CHANNELS") && len(args) == 1:
		look = func(all *topics) { cmd = c.listChannels(all, pattern("*")) }
	case is(args[0], "CHANNELS") && len(args) == 2 && len(args[1]) > maxChannelBytes:
		return refusing(errLongChannel)
	case is(args[0], "CHANNELS") && len(args) == 2:
		look = func(all *topics) { cmd = c.listChannels(all, args[1]) }
	default:
		return refusing("ERR unknown subcommand: PUBSUB takes CHANNELS, NUMSUB and NUMPAT")
	}
	c.pipe.pause()
	defer c.pipe.resume()
	if _, err := c.server.get(messages.EndKey); err != nil { // A node that is cut off would take all others for gone.
		return refusing(tryAgain + " " + router.Reason(err))
	} else if err := c.server.Audience.census.view(c.server.budget/2, look); err != nil {
		return refusing(tryAgain + " " + err.Error())
	}
	return cmd
}

func (c *conn) listChannels(all *topics, match pattern) *command {
	var channels []string
	bytes, steps := 0, 0
	for channel := range all.byName[ofChannel] {
		fits, took := match.match([]byte(channel))
		steps += took
		if steps > maxSteps {
			return refusing("ERR the pattern is too costly for so many channels")
		} else if fits {
			channels, bytes = append(channels, channel), bytes+len(channel)+argOverhead
		}
	}
	if bytes > maxReplyBytes || !c.pipe.reserve(bytes, true) {
		return refusing(string(errNoMemory))
	}
	c.reserved += bytes
	slices.Sort(channels)
	return replying(appendStrings(appendArray(nil, len(channels)), channels...))
}
