package resp

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/messages"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// This file serves only a cluster that has yet to reach version.Posts. There the messages of a script or an EXEC
// come back with its reply, and its client's node publishes them before it passes that on. They can be lost on the way.
// A PUBLISH has its reply as a third argument, which counts the subscribers of its client's node.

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

// addReceivers gives a PUBLISH that argument. c may be nil.
func (c *conn) addReceivers(cmd *command, args [][]byte) {
	if c == nil || !c.server.joined() || c.server.Cluster.ClusterVersion() >= version.Posts {
		return
	}
	census := &c.server.Audience.census // Until then it has only this node.
	<-census.open()
	n, _ := census.receivers(args[0], new(int))
	cmd.atom.call = queued{verbs["publish"], [][]byte{args[0], args[1], strconv.AppendInt(nil, n, 10)}}
}

// cutReceivers is the inverse of that.
func (in *interpreter) cutReceivers(name string, args [][]byte) [][]byte {
	in.receivers = nil
	if name != "publish" || in.inScript || len(args) != 3 {
		return args
	}
	n, _ := numeral.ParseInt(args[2])
	in.receivers = &n
	return args[:2]
}
