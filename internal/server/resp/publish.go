package resp

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/numeral"
	"github.com/drover-kv/drover/internal/server/script"
)

// Published messages go into one log, which is hidden keys that expire:
//
//	wire.MessageKey(0, 0)          -> epoch(8) number(8), those of the latest
//	wire.MessageKey(epoch, number) -> channel message
//
// So they have one order, and outlive a change of leader. Those of a script or an EXEC are no part of its transaction, or all that
// publish would race for one key. They come back with its reply, and its node publishes them before it passes that on.
// A node with subscribers follows the log, and matches names and patterns itself. If it misses a message, it closes them all.

const (
	messageTTL = 15 * time.Second

	// The log's end is forgotten after endTTL without a message, and the next begins a new epoch.
	// A node that has not read it for maxUnread could have missed the last of an epoch without noticing.
	endTTL, maxUnread = time.Minute, 45 * time.Second

	followGap = 5 * time.Millisecond

	// maxChannelBytes bounds a pattern too, and so what one match costs.
	maxChannelBytes, maxMessageBytes = 1 << 10, wire.MaxValueBytes - 2<<10

	errLongChannel = "ERR a channel or pattern is longer than 1 KiB"
)

var logEndKey = wire.MessageKey(0, 0)

// A position is that of a message. It is zero while the log is empty.
type position struct{ epoch, number uint64 }

func positionIn(value []byte) position {
	r := codec.NewReader(value)
	if at := (position{r.Fixed(), r.Fixed()}); r.Err() == nil {
		return at
	}
	return position{}
}

// nextKey returns the key of the message behind p.
func (p position) nextKey() []byte { return wire.MessageKey(p.epoch, p.number+1) }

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
	defer in.keys.LiftRights()() // The log is everybody's, and checkCall has judged the channel.
	if err := in.keys.Reserve(2 * (len(args[0]) + len(args[1]))); err != nil {
		return nil, err
	} else if in.inScript || in.form == asExec {
		return appendInt(nil, in.receivers), in.outbox.add(args[0], args[1])
	}
	seen, err := in.take(wire.Step{Op: wire.Get, Key: logEndKey})
	if err != nil {
		return nil, err
	}
	end := positionIn(seen[0].Value)
	if end.epoch == 0 {
		end.epoch = rand.Uint64() | 1
	}
	_, err = in.take(
		wire.Step{Op: wire.Put, Key: end.nextKey(), Value: append(codec.AppendBytes(nil, args[0]), args[1]...), Options: wire.Options{TTL: messageTTL}},
		wire.Step{Op: wire.Put, Key: logEndKey, Value: codec.AppendFixed(codec.AppendFixed(nil, end.epoch), end.number+1), Options: wire.Options{TTL: endTTL}})
	return appendInt(nil, in.receivers), err
}

// An outbox has the messages of one program.
type outbox struct {
	count    int
	messages []byte
}

// withOutbox begins a reply that has one. No reply of the protocol's does.
const withOutbox = 1

var errManyMessages = fmt.Errorf("%w: it would publish more than 8192 messages, or more than 8 MiB", script.ErrLimit)

func (o *outbox) add(channel, message []byte) error {
	o.count, o.messages = o.count+1, codec.AppendBytes(codec.AppendBytes(o.messages, channel), message)
	if o.count > 8<<10 || len(o.messages) > 8<<20 {
		return errManyMessages
	}
	return nil
}

func (o *outbox) wrap(reply []byte) []byte {
	if o.count == 0 {
		return reply
	}
	return append(codec.AppendBytes([]byte{withOutbox}, o.messages), reply...)
}

// sendOutbox is the inverse of wrap. It keeps c unfinished until the messages are published, or have had a command's time. The lock must be held.
// c has applied, and so succeeds either way.
func (p *pipeline) sendOutbox(c *command, wrapped []byte) (reply []byte) {
	if len(wrapped) == 0 || wrapped[0] != withOutbox {
		return wrapped
	}
	r := codec.NewReader(wrapped[1:])
	messages := codec.NewReader(bytes.Clone(r.Bytes()))
	c.pending++
	go func() {
		var calls []queued
		for messages.More() {
			calls = append(calls, queued{verbs["publish"], [][]byte{messages.Bytes(), messages.Bytes()}})
		}
		members := slices.Repeat([]*command{{shape: ofProgram, atom: new(atom)}}, len(calls))
		all := programOf(nil, calls, members, senderOf(ReadWrite, false), asOne)
		all.Keys = [][]byte{logEndKey}
		req := all.Request()
		req.Options.Flags = wire.PastGate
		if _, err := p.server.call(p.party(), req, p.server.budget); err != nil && p.server.Log != nil {
			p.server.Log.Debug("the messages of a script or transaction may be lost", "reason", err)
		}
		p.server.hub.poke()
		p.mu.Lock()
		p.requestEnded(c)
	}()
	return r.Rest()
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
	f, rechecked := follower{hub: h}, time.Now()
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
		this.err = f.read()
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

// A follower is how far a hub has read.
type follower struct {
	*hub
	at     position
	readAt time.Time // When the latest round began that has succeeded. It is zero before the first.
}

func (f *follower) read() error {
	began := time.Now()
	value, err := f.server.get(logEndKey)
	end := positionIn(value)
	whole := !f.readAt.IsZero() && time.Since(f.readAt) < maxUnread
	if err == nil && whole {
		whole, err = f.readUpTo(end)
	}
	if !whole {
		f.closeIf(func(*subscriber) bool { return true })
	}
	if err == nil {
		f.at, f.readAt = end, began
	}
	return err
}

// readUpTo delivers messages, and reports whether none is missing so far.
func (f *follower) readUpTo(end position) (whole bool, _ error) {
	if f.at.epoch != end.epoch {
		f.at = position{epoch: end.epoch}
	}
	for from := f.at.nextKey(); f.at.number < end.number && len(from) > 0; {
		page, err := f.server.read(wire.Request{Op: wire.Scan, Key: from, End: end.nextKey(), Options: wire.Options{Flags: wire.Raw}})
		if err != nil {
			return true, err
		}
		for _, pair := range page.Pairs {
			if !bytes.Equal(pair.Key, f.at.nextKey()) {
				return false, nil
			}
			r := codec.NewReader(pair.Value)
			f.deliver(r.Bytes(), r.Rest())
			f.at.number++
		}
		from = page.Resume
	}
	return f.at == end, nil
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
