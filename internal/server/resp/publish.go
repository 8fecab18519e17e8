package resp

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/messages"
	"github.com/drover-kv/drover/internal/server/numeral"
	"github.com/drover-kv/drover/internal/server/program"
	"github.com/drover-kv/drover/internal/server/script"
)

// Published messages go into the log of package messages. A node with subscribers follows that, and matches names and patterns itself.
// If it misses a message, it closes them all.

const (
	followGap = 5 * time.Millisecond

	// A node that has not read the log for maxUnread closes its subscribers, which may then find another.
	maxUnread = 45 * time.Second

	// maxChannelBytes bounds a pattern too, and so what one match costs.
	maxChannelBytes, maxMessageBytes = messages.MaxChannelBytes, messages.MaxMessageBytes

	errLongChannel = "ERR a channel or pattern is longer than 1 KiB"
)

// buildPublish adds the reply to the arguments, since only this node knows its subscribers.
func buildPublish(c *conn, args [][]byte) *command {
	if len(args[0]) > maxChannelBytes {
		return refusingUnlikeRedis(errLongChannel)
	} else if len(args[1]) > maxMessageBytes {
		return refusingUnlikeRedis("ERR a message is longer than 1022 KiB")
	}
	cmd := programOn(1)(nil, nil)
	cmd.atom.publishes = true
	if c != nil {
		receivers := bytes.TrimSpace(appendInt(nil, c.server.hub.receiversOf(args[0]))[1:])
		cmd.atom.call = queued{verbs["publish"], [][]byte{args[0], args[1], receivers}}
	}
	return c.gated("publish", cmd)
}

// cutReceivers is the inverse of that. A script's PUBLISH counts none.
func (in *interpreter) cutReceivers(name string, args [][]byte) [][]byte {
	if name != "publish" || in.inScript || len(args) != 3 {
		return args
	}
	in.receivers, _ = numeral.ParseInt(args[2])
	return args[:2]
}

func publish(in *interpreter, args [][]byte) ([]byte, error) {
	if err := in.requireCollections("publish"); err != nil {
		return appendError(nil, err.Error()), nil
	}
	in.outbox.Add(args[0], args[1])
	if in.outbox.Count > 8<<10 || in.outbox.Bytes > 8<<20 {
		return nil, errManyMessages
	}
	return appendInt(nil, in.receivers), in.keys.Reserve(2 * (len(args[0]) + len(args[1])))
}

var errManyMessages = fmt.Errorf("%w: it would publish more than 8192 messages, or more than 8 MiB", script.ErrLimit)

// withAfter stands where a call's count would, and ends the code of a program. The mark of its connection's latest post follows.
const withAfter, afterBytes = maxArgs + 1, 32

// followPosts keeps what c publishes behind what the connection has published. Its earlier programs must have ended. The lock must be held.
func (p *pipeline) followPosts(c *command) {
	if p.posted != (wire.Mark{}) && c.atom != nil && c.atom.mayPublish {
		part := &c.parts[0]
		part.Value = p.posted.Append(codec.AppendUint(slices.Clip(part.Value), uint32(withAfter)))
	}
}

// takePost returns the reply within the answer to a program. The lock must be held.
func (p *pipeline) takePost(c *command, answer []byte) []byte {
	mark, reply, found := program.CutMark(answer)
	if found {
		p.posted = mark
		p.server.hub.poke()
	}
	return p.sendMessages(c, reply)
}

// A hub has a node's subscribers, and follows the log while there are any. It is safe for concurrent use. Its lock comes before a pipeline's.
type hub struct {
	server *server
	hurry  chan struct{}

	mu          sync.RWMutex
	subscribers map[*subscriber]struct{}
	names       [2]map[string]map[*subscriber]struct{} // Channels, and patterns.
	following   bool
	next        *round // That which has yet to begin.
}

const ofChannel, ofPattern = 0, 1

// A round is one reading of the log, up to where that ends as it begins.
type round struct {
	done chan struct{}
	err  error
}

func newHub(s *server) *hub {
	return &hub{
		server: s, hurry: make(chan struct{}, 1), subscribers: map[*subscriber]struct{}{},
		names: [2]map[string]map[*subscriber]struct{}{{}, {}}, next: &round{done: make(chan struct{})},
	}
}

func (h *hub) poke() {
	select {
	case h.hurry <- struct{}{}:
	default:
	}
}

// catchUp waits until all that has been published so far has been delivered. It makes s one of the subscribers, with or without names.
func (h *hub) catchUp(s *subscriber) error {
	h.mu.Lock()
	h.subscribers[s] = struct{}{}
	next := h.next
	if !h.following {
		h.following = true
		go h.follow()
	}
	h.mu.Unlock()
	h.poke()
	select {
	case <-next.done:
		return next.err
	case <-time.After(h.server.budget):
		return errors.New("the published messages cannot be read just now")
	}
}

// follow runs until there are no subscribers.
func (h *hub) follow() {
	reader, readAt, rechecked := messages.Reader{Do: h.server.read, Deliver: h.deliver}, time.Now(), time.Now()
	for {
		h.mu.Lock()
		this := h.next
		h.next, h.following = &round{done: make(chan struct{})}, len(h.subscribers) > 0
		goesOn := h.following
		h.mu.Unlock()
		if !goesOn {
			close(this.done)
			return
		}
		this.err = reader.CatchUp()
		if this.err == messages.ErrGap || this.err != nil && time.Since(readAt) >= maxUnread {
			h.closeIf(func(*subscriber) bool { return true })
		}
		if this.err == nil || this.err == messages.ErrGap {
			this.err, readAt = nil, time.Now()
		}
		close(this.done)
		if time.Since(rechecked) >= recheckInterval {
			h.closeIf((*subscriber).hasLapsed)
			rechecked = time.Now()
		}
		select {
		case <-h.hurry:
		case <-time.After(followGap):
		}
	}
}

// closeIf spares those that have yet to subscribe to anything.
func (h *hub) closeIf(must func(*subscriber) bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for s := range h.subscribers {
		if s.count() > 0 && must(s) {
			s.close()
		}
	}
}

// read makes a request for the node itself. It returns an error unless the answer is OK or No.
func (s *server) read(req wire.Request) (wire.Response, error) {
	r, err := s.call(0, req, s.budget)
	if err == nil && r.Code != wire.OK && r.Code != wire.No {
		err = errors.New(r.Detail)
	}
	return r, err
}

func (s *server) get(key []byte) ([]byte, error) {
	r, err := s.read(rawGet(key))
	return r.Value, err
}

// matching yields the subscribers of a channel, and then those of each pattern that fits it. The lock must be held.
func (h *hub) matching(channel []byte, yield func(pattern *string, all map[*subscriber]struct{})) {
	if all := h.names[ofChannel][string(channel)]; all != nil {
		yield(nil, all)
	}
	for glob, all := range h.names[ofPattern] {
		if pattern(glob).matches(channel) {
			yield(&glob, all)
		}
	}
}

func (h *hub) receiversOf(channel []byte) (n int64) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	h.matching(channel, func(_ *string, all map[*subscriber]struct{}) { n += int64(len(all)) })
	return n
}

func (h *hub) deliver(channel, message []byte) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	h.matching(channel, func(glob *string, all map[*subscriber]struct{}) {
		head := []byte("3\r\n$7\r\nmessage\r\n")
		if glob != nil {
			head = appendBulk([]byte("4\r\n$8\r\npmessage\r\n"), *glob)
		}
		body := appendBulk(appendBulk(head, channel), message)
		for s := range all {
			if s.mayHear(channel) {
				s.send(body)
			} else {
				s.close()
			}
		}
	})
}

// wrote follows a program of this node's clients that may have changed these keys.
func (s *server) wrote(keys [][]byte) {
	s.blocked.wrote(keys)
	if slices.ContainsFunc(keys, wire.IsMessage) {
		s.hub.poke()
	}
}
