package chain

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/base/wire"
)

// takeOffer keeps the reply of a program, so that its next attempt may commit. If the receiver has no room, that attempt is refused in the same way.
// Earlier replies are kept for as long as an attempt may have committed with one. See wire.OfferReply.
func (c *Command) takeOffer(offer *wire.Response) {
	if c.open == 0 {
		c.offered, c.Delta = nil, 0
	}
	size := len(offer.Value)
	for _, reply := range c.offered {
		size += len(reply)
	}
	if keeper, ok := c.To.(Keeper); !ok || !keeper.MakeRoom(size) {
		return
	} else if c.offered == nil {
		c.offered = map[int64][]byte{}
	}
	c.offered[offer.Number], c.Delta = bytes.Clone(offer.Value), offer.Number
}

// addOffered completes an answer that has only the receipt of its reply.
func (c *Command) addOffered() {
	reply, kept := c.offered[c.number]
	if !kept {
		c.code = wire.ValueLost
	} else if len(c.read) > 0 {
		reply = slices.Concat(c.read, reply)
	}
	c.read, c.number = reply, 0
}
