package resp

import (
	"bytes"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Programs of one connection that share a key must run in order, and each would wait for the commit of the last. So those that
// have been read together are sent as one. If that meets any limit it changes nothing and answers nil, and they are sent one by one.
// They share its TRYAGAIN or UNKNOWN. Nothing waits in a pack for more input.

const (
	maxPacked, maxPackBytes = 128, 1 << 20

	// A pack's replies must fit what a session keeps for a retry, as each of them might by itself.
	maxPackReplyBytes = 60 << 10

	// Fewer reads than this are quicker one after another than through the log.
	leastPackedReads = 8
)

// A pack is the programs that the reader has yet to submit. All have the first key of the first.
type pack struct {
	members []*command
	bytes   int
	from    sender
	offset  uint64 // See command.offset.
}

// isPackable reports whether the building of such a command needs nothing of those before it, and can make a program.
func isPackable(v *verb) bool {
	if of := collections[v.name]; of != nil {
		return !of.MayBlock()
	}
	return v.name == "publish" || strings.HasPrefix(v.name, "eval")
}

// submitOrPack takes each command that has been read. followed says that some of the next has been read too.
func (c *conn) submitOrPack(cmd *command, followed bool) {
	packs := cmd.shape == ofProgram && (followed || c.pack != nil) && c.mayPack(cmd)
	if c.pack != nil && !(packs && c.pack.takes(cmd)) {
		c.sendPack()
	}
	if !packs {
		c.submitAlone(cmd)
		return
	} else if c.pack == nil {
		c.pack = &pack{from: c.sender(), offset: c.pipe.offset.Load()}
	}
	c.pack.members, c.pack.bytes = append(c.pack.members, cmd), c.pack.bytes+cmd.held
	if !followed {
		c.sendPack()
	}
}

func (c *conn) mayPack(cmd *command) bool {
	return cmd.failed == "" && cmd.atom.call.verb != nil && isPackable(cmd.verb) && !cmd.atom.anyKey && len(cmd.atom.keys) > 0 &&
		cmd.held < maxPackBytes/4 && c.toCache <= c.pipe.places && c.server.Cluster.ClusterVersion() >= version.Collections
}

func (k *pack) takes(cmd *command) bool {
	first := k.members[0].atom.keys[0]
	return len(k.members) < maxPacked && k.bytes+cmd.held <= maxPackBytes && cmd.hasKey(func(key []byte) bool { return bytes.Equal(key, first) })
}

func (c *conn) submitAlone(cmd *command) {
	if cmd.shape == ofProgram && cmd.parts != nil {
		cmd.atom.call = queued{} // Its request has a copy.
	}
	c.pipe.submit(cmd)
}

// sendPack submits what is packed, ahead of the command that is being read.
func (c *conn) sendPack() {
	k, p := c.pack, c.pipe
	if k == nil {
		return
	}
	c.pack = nil
	defer p.offset.Store(p.offset.Swap(k.offset))
	defer func() { p.begun.Store(max(p.begun.Load(), p.places+1)) }()
	writes := slices.ContainsFunc(k.members, func(m *command) bool { return m.op == wire.Evaluate })
	if (len(k.members) >= leastPackedReads || writes && len(k.members) > 1) && c.sendTogether(k) {
		p.release(k.bytes)
		return
	}
	for _, m := range k.members {
		c.submitAlone(m)
	}
}

// sendTogether reports whether the members have had their replies.
func (c *conn) sendTogether(k *pack) (answered bool) {
	var calls []queued
	for _, m := range k.members {
		calls = append(calls, m.atom.call)
	}
	all := newProgram(nil, calls, k.members, k.from, asPack)
	if all.atom == nil {
		return false
	}
	all.resp3, all.atom.hidesNil = k.from.resp3, true
	for _, m := range k.members {
		all.atom.packed = append(all.atom.packed, m.verb)
	}
	c.pipe.submit(all)
	c.pipe.await(func() bool { return all.finished })
	return all.replies() > 0
}

// replies returns how many a pack that has finished stands for.
func (c *command) replies() int {
	if c.errorText() == "" && c.text == nil {
		return 0
	}
	return len(c.atom.packed)
}

func (c *command) isPack() bool { return c.atom != nil && c.atom.packed != nil }
