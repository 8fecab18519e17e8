package resp

import (
	"bytes"

	"github.com/drover-kv/drover/internal/wire"
)

// Commands on one key take turns, so a pipeline of GETs would cost a round trip
// each. Instead, one request carries a GET and the GETs waiting behind it, its riders.
// All had been received before the request began, so its answer is fresh for each.
//
// Writes never ride. They would share a doubt, and those after an UNKNOWN are owed
// a TRYAGAIN.

// gather finds the riders of c, which is about to start.
func (c *command) gather() {
	if c.op != wire.Get || len(c.parts) != 1 {
		return
	}
	for last := c; len(last.followers) == 1 && c.carries(last.followers[0]); {
		last = last.followers[0]
		last.started = true
		c.riders = append(c.riders, last)
	}
}

func (c *command) carries(next *command) bool {
	return next.op == wire.Get && next.waitsFor == 1 && next.failed == "" &&
		len(next.parts) == 1 && bytes.Equal(next.parts[0].key, c.parts[0].key)
}

// unload gives c's riders their outcome.
func (p *pipeline) unload(c *command, r *wire.Response, err error) {
	for _, rider := range c.riders {
		if rider.note(r, err) {
			p.keep(rider, &rider.parts[0], r)
		}
	}
	c.riders = nil
}
