package resp

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/messages"
)

// This file serves only a cluster that has yet to reach version.Posts. There the messages of a script or an EXEC
// come back with its reply, and its client's node publishes them before it passes that on. They can be lost on the way.

// withMessages begins a reply that has some. No reply of the protocol's does.
const withMessages = 1

func wrapMessages(batch, reply []byte) []byte {
	if len(batch) == 0 {
		return reply
	}
	return append(codec.AppendBytes([]byte{withMessages}, batch), reply...)
}

// sendMessages is the inverse of wrapMessages. It keeps c unfinished until they are published, or have had a command's time. The lock must be held.
// c has applied, and so succeeds either way.
func (p *pipeline) sendMessages(c *command, wrapped []byte) (reply []byte) {
	if len(wrapped) == 0 || wrapped[0] != withMessages {
		return wrapped
	}
	r := codec.NewReader(wrapped[1:])
	batch := bytes.Clone(r.Bytes())
	c.pending++
	go func() {
		var calls []queued
		for channel, message := range messages.Each(batch) {
			calls = append(calls, queued{verbs["publish"], [][]byte{channel, message}})
		}
		members := slices.Repeat([]*command{{shape: ofProgram, atom: new(atom)}}, len(calls))
		all := programOf(nil, calls, members, senderOf(ReadWrite, false), asOne)
		all.Keys = [][]byte{messages.EndKey}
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
