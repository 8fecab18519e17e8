package resp

import (
	"bytes"

	"github.com/drover-kv/drover/internal/wire"
)

// Commands on one key take turns, so a pipeline of them would cost a round trip
// each. Instead, one request carries a command and the riders waiting behind it:
//
//   - A GET carries GETs.
//   - A plain SET carries SETs and GETs, and writes the last value.
//   - An increment carries those of the same sign, and adds their sum.
//
// All had been received before the request began, and none is answered before it
// ends. So they take effect at its one moment, in order, and nobody could tell.

// gather finds the riders of c, which is about to start.
func (c *command) gather() {
	if len(c.parts) != 1 {
		return
	}
	sum := c.number
	for last := c; len(last.followers) == 1 && c.carries(last.followers[0], sum); {
		last = last.followers[0]
		last.started, sum = true, sum+last.number
		c.riders = append(c.riders, last)
	}
}

// carries reports whether next may ride with c, whose request adds sum so far.
func (c *command) carries(next *command, sum int64) bool {
	if next.waitsFor != 1 || next.failed != "" || next.alone || len(next.parts) != 1 || !bytes.Equal(next.parts[0].key, c.parts[0].key) {
		return false
	}
	switch c.op {
	case wire.Get:
		return next.op == wire.Get
	case wire.Put:
		return next.op == wire.Get || next.op == wire.Put
	case wire.Increment:
		// With one sign, no step overflows unless the whole does.
		return next.op == wire.Increment && (sum > 0 && next.number > 0 && sum+next.number > 0 || sum < 0 && next.number < 0 && sum+next.number < 0)
	}
	return false
}

// load has c's request do the work of its riders.
func (c *command) load(req *wire.Request) {
	for _, rider := range c.riders {
		if req.Delta += rider.number; rider.op == wire.Put {
			req.Value = rider.parts[0].value
		}
	}
}

// unload gives c's riders their outcomes, and leaves r as c's own. It returns
// false if nothing was done, and each has to be tried by itself.
func (p *pipeline) unload(c *command, r *wire.Response, err error) bool {
	riders := c.riders
	c.riders = nil
	if err == nil && r.Code == wire.NotInteger { // Some of them may not overflow.
		for _, rider := range riders {
			rider.started, rider.alone = false, true
		}
		return false
	}
	for _, rider := range riders {
		r.Number -= rider.number
	}
	seen := *r
	if c.op == wire.Put {
		seen.Value = c.parts[0].value
	}
	for _, rider := range riders {
		if seen.Number += rider.number; rider.op == wire.Put {
			seen.Value = rider.parts[0].value
		}
		if rider.note(&seen, err) {
			p.keep(rider, &rider.parts[0], &seen)
		}
	}
	return true
}
