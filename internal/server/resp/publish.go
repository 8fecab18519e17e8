package resp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/messages"
	"github.com/drover-kv/drover/internal/server/program"
	"github.com/drover-kv/drover/internal/server/script"
)

const (
	// maxChannelBytes bounds a pattern too, and so what one match costs.
	maxChannelBytes, maxMessageBytes = messages.MaxChannelBytes, messages.MaxMessageBytes

	errLongChannel = "ERR a channel or pattern is longer than 1 KiB"
)

func buildPublish(c *conn, args [][]byte) *command {
	if len(args[0]) > maxChannelBytes {
		return refusingUnlikeRedis(errLongChannel)
	} else if len(args[1]) > maxMessageBytes {
		return refusingUnlikeRedis("ERR a message is longer than 1022 KiB")
	}
	cmd := programOn(1)(nil, nil)
	cmd.atom.publishes = true
	c.addReceivers(cmd, args)
	return c.gated("publish", cmd)
}

// publish counts the subscribers that there are before the commit. Its reply is nil if that cannot be done.
func publish(in *interpreter, args [][]byte) ([]byte, error) {
	if err := in.requireCollections("publish"); err != nil {
		return appendError(nil, err.Error()), nil
	}
	in.outbox.Add(args[0], args[1])
	if in.outbox.Count > 8<<10 || in.outbox.Bytes > 8<<20 {
		return nil, errManyMessages
	}
	if err := in.keys.Reserve(2 * (len(args[0]) + len(args[1]))); err != nil {
		return nil, err
	} else if in.receivers != nil {
		return appendInt(nil, *in.receivers), nil
	} else if err := in.keys.Wait(in.census.open()); err != nil {
		return nil, errStillCollating
	} else if n, known := in.census.receivers(args[0], &in.outbox.steps); known {
		return appendInt(nil, n), nil
	}
	return appendNil(nil, in.resp3), nil
}

// An outbox is what one run of a program publishes.
type outbox struct {
	messages.Outbox
	steps int // Taken in counting the receivers.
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

// wrote follows a program of this node's clients that may have changed these keys.
func (s *server) wrote(keys [][]byte) {
	s.blocked.wrote(keys)
	if slices.ContainsFunc(keys, wire.IsMessage) {
		s.hub.poke()
	}
}
