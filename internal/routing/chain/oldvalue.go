package chain

import (
	"bytes"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A write such as GETDEL destroys the value that it returns, so its client must have room for that, and a retry must be
// able to get it from any leader. Its length is not known beforehand. So the write is made in up to three ways:
//
//  1. With room for what any session keeps. A longer value comes back with wire.TooLong, and stays in its key.
//  2. On condition that the key still holds that value. Its client has it by now, so no answer can lose it.
//  3. If another write has come between, with room for twice the new value, which the session then keeps.
//     That costs every replica memory and a write to its disk, but succeeds however busy the key is.

// maxRestarts bounds the tries at one write. It takes more than two only if answers are lost, or the value goes on doubling.
const maxRestarts = 8

// restartAll follows the answer wire.TooLong to the head. None of the links can apply, so they will get new numbers.
func (ch *Chain) restartAll() {
	head := ch.head
	for c := head; c != nil && c.stage != waiting; c = c.next {
		c.restart()
	}
	ch.links, ch.writes, ch.bytes, ch.limited, ch.failures = 0, 0, 0, 0, 0
	ch.unsent, ch.long = head, true
	head.restarts++
	ch.lacksRoom = head.restarts > maxRestarts || !head.prepareFor(head.read)
	head.read = nil
}

// prepareFor reports whether c can be made again, now that its key is known to have held value.
func (c *Command) prepareFor(value []byte) bool {
	keeper, ok := c.To.(Keeper)
	switch {
	case !ok:
		return false
	case len(value) == 0: // The first answer was lost.
		return true
	case c.seen == nil && !c.Options.KeepsLong():
		if !keeper.MakeRoom(len(value)) {
			return false
		}
		c.seen, c.Options.Seen = bytes.Clone(value), wire.DigestOf(value)
		return true
	}
	c.seen, c.Options.Seen, c.Options.Room = nil, wire.Digest{}, uint32(min(2*len(value), wire.MaxValueBytes))
	return keeper.MakeRoom(int(c.Options.Room))
}

// makeRoomFor follows wire.NeedsRoom. If the receiver has none yet, the next attempt is refused in the same way.
func (c *Command) makeRoomFor(bytes int64) {
	if keeper, ok := c.To.(Keeper); ok && c.Op == wire.Commit && bytes > c.Delta && keeper.MakeRoom(int(bytes)) {
		c.Delta = bytes
	}
}

// LacksRoom reports whether Collect has found that the head cannot be given its old value. Nothing in the chain has applied.
func (ch *Chain) LacksRoom() bool { return ch.lacksRoom }
