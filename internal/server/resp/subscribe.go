package resp

import (
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/routing/router"
)

const (
	// subscriptionBytes is about what the node keeps for one, besides its name. A connection may have maxSubscribedBytes of them.
	subscriptionBytes, maxSubscribedBytes = 384, 8 << 20

	errNotSubscribing = "ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
)

// subscribing has the commands that change what a connection listens to.
var subscribing = []string{"subscribe", "psubscribe", "unsubscribe", "punsubscribe"}

// whileListening has all that a connection may send while it listensOnly.
var whileListening = append([]string{"ping", "quit"}, subscribing...)

// A subscriber is a connection that has subscriptions, or is about to. Its reader changes the names, under the hub's lock.
type subscriber struct {
	pipe    *pipeline
	raw     net.Conn
	resp3   atomic.Bool
	recheck atomic.Pointer[func() Access] // Of its password, if it has one.
	holder  atomic.Pointer[holder]

	names [2]map[string]struct{}
	bytes int // Reserved for those.
}

func (s *subscriber) count() int { return len(s.names[ofChannel]) + len(s.names[ofPattern]) }

func (s *subscriber) hasLapsed() bool {
	recheck := s.recheck.Load()
	if recheck == nil {
		return false
	}
	access := (*recheck)()
	return access == NoAccess || access == Limited && !s.holder.Load().limited
}

// close ends a connection that would otherwise miss a message unknowingly.
func (s *subscriber) close() {
	s.pipe.close()
	s.raw.Close()
}

// send writes an array or a push, of which body lacks the first byte.
func (s *subscriber) send(body []byte) {
	kind, p := "*", s.pipe
	if s.resp3.Load() {
		kind = ">"
	}
	p.mu.Lock()
	sends := p.open() && !p.hungUp
	fits := sends && p.held+len(body) < maxPipelineBytes && p.hold(len(kind)+len(body), true)
	if fits {
		p.replies.addReply(&command{text: []byte(kind)})
		p.replies.add(body)
		p.announce()
	}
	p.mu.Unlock()
	if sends && !fits {
		s.close()
	}
}

// confirm sends the reply for one name, which is nil if there was none to give up.
func (s *subscriber) confirm(verb string, name *string) {
	b := appendBulk([]byte("3\r\n"), verb)
	if name == nil {
		b = appendNil(b, s.resp3.Load())
	} else {
		b = appendBulk(b, *name)
	}
	s.send(appendInt(b, int64(s.count())))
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
		if refused := c.gated(verb, nil); refused != nil {
			return refused
		} else if !c.server.joined() {
			return refusing(errNoCluster)
		}
		bytes := 0
		for _, name := range names {
			if adds && len(name) > maxChannelBytes {
				return refusing(errLongChannel)
			}
			bytes += subscriptionBytes + len(name)
		}
		if c.subscriber == nil {
			c.subscriber = &subscriber{pipe: c.pipe, raw: c.raw, names: [2]map[string]struct{}{{}, {}}}
			c.updateSubscriber()
		}
		defer c.tidySubscriber()
		c.pipe.pause()
		err := c.server.hub.catchUp(c.subscriber)
		c.pipe.resume()
		switch {
		case !adds:
			c.server.hub.remove(c.subscriber, kind, verb, names)
		case err != nil:
			return refusing(tryAgain + " " + router.Reason(err))
		case c.subscriber.bytes+bytes > maxSubscribedBytes:
			return refusing("ERR a connection may have about 20000 subscriptions")
		case !c.pipe.reserve(bytes, true):
			return refusing(string(errNoMemory))
		default:
			c.subscriber.bytes += bytes
			c.server.hub.add(c.subscriber, kind, verb, names)
		}
		return replying(nil)
	}
}

// tidySubscriber makes an ordinary connection of one that has no subscriptions.
func (c *conn) tidySubscriber() {
	s := c.subscriber
	c.listing.channels.Store(int64(len(s.names[ofChannel])))
	c.listing.patterns.Store(int64(len(s.names[ofPattern])))
	if s.count() == 0 {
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
	for kind, names := range s.names {
		for name := range names {
			h.drop(s, kind, name)
		}
	}
	delete(h.subscribers, s)
	c.subscriber = nil
}

func (s *subscriber) release(name string) {
	s.bytes -= subscriptionBytes + len(name)
	s.pipe.release(subscriptionBytes + len(name))
}

// add takes names whose memory has been reserved.
func (h *hub) add(s *subscriber, kind int, verb string, names [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, arg := range names {
		name := string(arg)
		if _, has := s.names[kind][name]; has {
			s.release(name)
		} else if h.names[kind][name] == nil {
			h.names[kind][name] = map[*subscriber]struct{}{}
		}
		h.names[kind][name][s], s.names[kind][name] = struct{}{}, struct{}{}
		s.confirm(verb, &name)
	}
}

// remove gives up all names of the kind if it is given none.
func (h *hub) remove(s *subscriber, kind int, verb string, args [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var names []string
	for _, arg := range args {
		names = append(names, string(arg))
	}
	if len(args) == 0 {
		names = slices.Sorted(maps.Keys(s.names[kind]))
	}
	for _, name := range names {
		h.drop(s, kind, name)
		s.confirm(verb, &name)
	}
	if len(names) == 0 {
		s.confirm(verb, nil)
	}
}

func (h *hub) drop(s *subscriber, kind int, name string) {
	if _, has := s.names[kind][name]; !has {
		return
	}
	s.release(name)
	delete(s.names[kind], name)
	delete(h.names[kind][name], s)
	if len(h.names[kind][name]) == 0 {
		delete(h.names[kind], name)
	}
}

// pubsub tells of this node's subscribers.
func (c *conn) pubsub(args [][]byte) *command {
	h := c.server.hub
	h.mu.RLock()
	defer h.mu.RUnlock()
	switch {
	case is(args[0], "NUMPAT") && len(args) == 1:
		return replying(appendInt(nil, int64(len(h.names[ofPattern]))))
	case is(args[0], "NUMSUB"):
		b := appendArray(nil, 2*len(args[1:]))
		for _, channel := range args[1:] {
			b = appendInt(appendBulk(b, channel), int64(len(h.names[ofChannel][string(channel)])))
		}
		return replying(b)
	case is(args[0], "CHANNELS") && len(args) == 1:
		return c.listChannels(pattern("*"))
	case is(args[0], "CHANNELS") && len(args) == 2 && len(args[1]) > maxChannelBytes:
		return refusing(errLongChannel)
	case is(args[0], "CHANNELS") && len(args) == 2:
		return c.listChannels(args[1])
	}
	return refusing("ERR unknown subcommand: PUBSUB takes CHANNELS, NUMSUB and NUMPAT")
}

// listChannels needs the hub's lock.
func (c *conn) listChannels(match pattern) *command {
	var channels []string
	bytes, steps := 0, 0
	for channel := range c.server.hub.names[ofChannel] {
		steps += match.mostSteps(len(channel))
		if steps > maxMatchSteps/16 {
			return refusing("ERR the pattern is too costly for so many channels")
		} else if match.matches([]byte(channel)) {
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
