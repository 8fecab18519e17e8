package resp

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// One after another, each of a pipeline's commands would wait for the commit of the last. So those that have come together take
// one turn, and one instant: plain reads as a together.Read, other commands on strings as a transaction, and any with a program as a program.
// They share its TRYAGAIN or UNKNOWN. If it gives way to others, or fails in any other way, it changes nothing, and they are sent one by one.
// Nothing waits in a pack for more input. See journal/decisions/one-order-for-a-connection.md.

const (
	maxPackedKeys, maxPackedPrograms, maxPackBytes = 1024, 128, 1 << 20

	// A pack's replies must fit what a session keeps for a retry, as each of them might by itself.
	maxPackReplyBytes = 60 << 10

	// Plain reads can be made again, and so may bring more.
	maxPackReadBytes = 4 << 20

	// Fewer plain reads than the first are quicker one after another than in two passes. So are fewer
	// other reads than the second than through the log. As many plain reads as the third join no writes, which would lock their keys.
	leastPlainReads, leastLoggedReads, readsApart = 3, 8, 16

	// A pack of programs gives up once it has lost so many races. By itself each would wait in the queue of its own key, and need not race.
	maxRacesOfPack = 2

	// It also does once it has scouted so often. Then each of its reads depends on the last, and they would not fit one deadline.
	maxScoutingsOfPack = 3
)

// A pack is the commands that the reader has yet to submit.
type pack struct {
	members []*command
	calls   []queued // As they were read.
	from    sender

	bytes, keys, programs int
	replyBytes            int  // As expected.
	reads                 int  // How many of the last members are plain reads.
	spread                bool // They have more than one first key.
	busy                  bool // One has a busy key.
}

// isPackable reports whether the building of such a command needs nothing of those before it, and changes nothing.
func isPackable(name string) bool {
	if of := collections[name]; of != nil {
		return !of.MayBlock()
	}
	return !slices.Contains(spansKeys, name) && (strings.HasPrefix(name, "eval") || !slices.Contains(ofConnection, name))
}

// mayPack takes a command that has just been built. A value that is destroyed needs the steps of chain.Keeper.
func (c *conn) mayPack(cmd *command) bool {
	return cmd.failed == "" && cmd.shape != literal && cmd.shape != oldValue && cmd.verb.packable && cmd.held < maxPackBytes/4 &&
		cmd.firstKey() != nil && c.server.joined() && (cmd.shape != ofProgram || c.server.Cluster.ClusterVersion() >= version.Collections)
}

func (c *command) firstKey() (first []byte) {
	c.hasKey(func(key []byte) bool { first = key; return true })
	return first
}

func (c *command) isPublish() bool { return c.verb.name == "publish" }

func (c *command) isPlainRead() bool {
	return c.op == wire.Get && c.shape != ofProgram && c.shape != expiry
}

// submitOrPack takes each command that has been read, with its arguments, of which the list is only lent. together says that more may have come with it.
func (c *conn) submitOrPack(cmd *command, args [][]byte, together bool) {
	for key := range cmd.keys {
		cmd.busy = c.server.busy.use(key, c.listing.id, c.pipe.now) || cmd.busy
	}
	if (!together || c.pipe.barred) && c.pack == nil || !c.mayPack(cmd) && (c.pack == nil || cmd.shape == literal) {
		c.sendPack()
		c.pipe.submit(alone(cmd))
		return
	}
	call := queued{cmd.verb, slices.Clone(args[1:])}
	if c.pack != nil && !(c.mayPack(cmd) && c.takes(cmd)) {
		c.sendPack()
		cmd = c.buildAgain(cmd, call)
	}
	if !c.mayPack(cmd) {
		c.pipe.submit(alone(cmd))
		return
	}
	c.addToPack(cmd, call)
	if k := c.pack; k.reads == readsApart && len(k.members) > readsApart {
		writes := len(k.members) - readsApart
		c.pack = nil
		c.send(&pack{members: k.members[:writes], calls: k.calls[:writes], from: k.from})
		for i := writes; i < len(k.members); i++ {
			c.addToPack(k.members[i], k.calls[i])
		}
	}
}

// alone returns what is to be submitted for a command that is in no pack.
func alone(cmd *command) *command {
	if len(cmd.parts) > 1 {
		return newAtom(nil, cmd).standingFor(cmd)
	} else if cmd.shape == ofProgram && cmd.parts != nil {
		cmd.atom.call = queued{} // Its request has a copy.
	}
	return cmd
}

// standingFor has c take the place of a command that has been read.
func (c *command) standingFor(read *command) *command {
	c.verb, c.resp3, c.held, c.quirk, c.owesQueued = read.verb, read.resp3, read.held, read.quirk, read.owesQueued
	c.place, c.offset, c.readAt, c.busy = read.place, read.offset, read.readAt, read.busy
	return c
}

// buildAgain is for a command that has waited since it was built. Rights and absolute times are judged in its turn.
func (c *conn) buildAgain(stale *command, call queued) *command {
	reading := c.reserved
	c.recheckPassword()
	cmd := c.buildVerb(call.verb, call.args).standingFor(stale)
	cmd.held, c.reserved, c.buildBy = cmd.held+c.reserved-reading, reading, 0
	return cmd
}

// replyGuess returns how long the reply to cmd is expected to be. A program's cannot pass the limit, so it may be taken for short.
func (p *pipeline) replyGuess(cmd *command) int {
	const least = 16
	switch {
	case cmd.shape == ofProgram:
		return least + p.values.Most(0)
	case cmd.shape != oneValue && cmd.shape != manyValues && cmd.shape != valueSlice:
		return least
	case p.values.Known():
		return (least + p.values.Most(0)) * len(cmd.parts)
	}
	return firstForecastBytes * len(cmd.parts)
}

// takes reports whether the pack has room for cmd.
func (c *conn) takes(cmd *command) bool {
	k := c.pack
	keys, replyBytes := k.keys+max(len(cmd.parts), 1), k.replyBytes+c.pipe.replyGuess(cmd)
	switch onlyReads := k.reads == len(k.members); {
	case keys > maxPackedKeys || k.bytes+cmd.held > maxPackBytes || c.pipe.account.Backlogged(c.kept()-replyBytes):
		return false
	case cmd.isPublish() != k.members[0].isPublish(): // Beside other commands, a message would reach the log only after its reply.
		return false
	case onlyReads && cmd.isPlainRead():
		return replyBytes <= maxPackReadBytes && keys <= cmp.Or(c.maxPackedReads, maxPackedKeys)
	case onlyReads && k.reads >= readsApart, replyBytes > maxPackReplyBytes:
		return false
	case (k.programs > 0 || cmd.shape == ofProgram) && len(k.members) >= maxPackedPrograms:
		return false
	}
	return !k.busy && !cmd.busy || !k.spread && !k.isSpreadBy(cmd)
}

func (k *pack) isSpreadBy(cmd *command) bool {
	return len(cmd.parts) > 1 || len(k.members) > 0 && !bytes.Equal(cmd.firstKey(), k.members[0].firstKey())
}

func (c *conn) addToPack(cmd *command, call queued) {
	if c.pack == nil {
		c.pack = &pack{from: c.sender()}
	}
	k := c.pack
	cmd.quirk = 0
	k.spread, k.busy = k.spread || k.isSpreadBy(cmd), k.busy || cmd.busy
	k.members, k.calls = append(k.members, cmd), append(k.calls, call)
	k.bytes, k.keys, k.replyBytes = k.bytes+cmd.held, k.keys+max(len(cmd.parts), 1), k.replyBytes+c.pipe.replyGuess(cmd)
	k.reads++
	if !cmd.isPlainRead() {
		k.reads = 0
	}
	if cmd.shape == ofProgram {
		k.programs++
	}
}

// sendPack carries out what is packed, ahead of the command that is being read.
func (c *conn) sendPack() {
	if k := c.pack; k != nil {
		c.pack = nil
		c.send(k)
	}
}

// send keeps no member that has had its reply, since that has been paid for only until it is written.
func (c *conn) send(k *pack) {
	p := c.pipe
	defer p.offset.Store(p.offset.Load())
	for together := true; len(k.members) > 0; {
		p.offset.Store(k.members[0].offset)
		p.awaitRoom()
		answered := 0
		if together {
			answered = c.sendTogether(k)
			together = answered > 0
		}
		if p.account.Closed() {
			return
		} else if answered == 0 {
			answered = 1
			p.submit(alone(c.buildAgain(k.members[0], k.calls[0])))
			p.awaitTurn()
		}
		clear(k.members[:answered])
		clear(k.calls[:answered])
		k.members, k.calls = k.members[answered:], k.calls[answered:]
	}
}

// sendTogether returns how many of the first members have had their replies.
func (c *conn) sendTogether(k *pack) (answered int) {
	p := c.pipe
	members, least := k.members, 2
	plain := !slices.ContainsFunc(members, func(m *command) bool { return !m.isPlainRead() })
	if plain {
		members, least = members[:min(len(members), cmp.Or(c.maxPackedReads, maxPackedKeys))], leastPlainReads
	} else if !slices.ContainsFunc(members, func(m *command) bool { return m.op.Writes() }) {
		least = leastLoggedReads
	}
	if len(members) < least {
		return 0
	}
	all := k.commandOf(members)
	if all.atom == nil {
		return 0
	}
	if all.parts != nil {
		all.held, all.parts[0].GivesWay = len(all.parts[0].Value), true
		p.reserve(all.held, false)
	}
	p.submit(all)
	p.awaitTurn()
	if p.account.Closed() {
		return 0
	}
	answered = len(all.atom.packed)
	switch {
	case all.errorText() != "":
	case plain && answered < len(members):
		c.maxPackedReads = max(2*answered, leastPlainReads)
	case plain:
		c.maxPackedReads = min(2*c.maxPackedReads, maxPackedKeys)
	}
	return answered
}

// commandOf returns the one that carries out the first members together.
func (k *pack) commandOf(members []*command) (all *command) {
	if slices.ContainsFunc(members, func(m *command) bool { return m.shape == ofProgram }) {
		calls := slices.Clone(k.calls)
		for i, m := range members {
			if m.shape == ofProgram {
				calls[i] = m.atom.call
			}
		}
		all = newProgram(nil, calls, members, k.from, asPack)
	} else {
		all = newAtom(nil, members...)
	}
	if all.atom != nil {
		first := members[0]
		all.resp3, all.place, all.offset, all.atom.hidesNil, all.atom.packed = first.resp3, first.place, first.offset, true, members
	}
	return all
}

func (c *command) isPack() bool { return c.atom != nil && c.atom.packed != nil }

// unpack follows the end of a pack. It leaves packed with the members that are to have their replies, and takes over what those hold.
func (c *command) unpack() {
	shared := c.undecided() || c.failed == tryAgain && !c.atom.gaveWay && (c.why != noMemory || c.op.Writes())
	if !shared && (c.failed != "" || c.shape == ofProgram && c.text == nil) {
		c.failed, c.atom.packed = "", c.atom.packed[:0]
	}
	for _, m := range c.atom.packed {
		c.held += m.held
		if shared {
			m.failed, m.why, m.unknown, m.oks = tryAgain, c.why, c.undecided() && m.op.Writes(), 0
		}
	}
}
