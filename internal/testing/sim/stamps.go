package sim

import (
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// stamper returns what the client knows of a range's clock.
func (cl *client) stamper(id ranges.RangeID) *wire.Stamper {
	if cl.stampers[id] == nil {
		if cl.stampers == nil {
			cl.stampers = map[ranges.RangeID]*wire.Stamper{}
		}
		cl.stampers[id] = new(wire.Stamper)
	}
	return cl.stampers[id]
}

func (cl *client) mustAskClock(id ranges.RangeID) bool {
	return cl.stamper(id).Due(clock.Time(cl.c.now))
}

// askClock reads a range's clock at a node, and calls then once: with wire.Unknown if no answer comes in time.
func (cl *client) askClock(id ranges.RangeID, key []byte, target *node, forward bool, then func(wire.Response)) {
	c, asked, over := cl.c, clock.Time(cl.c.now), false
	end := func(resp wire.Response) {
		if over {
			return
		}
		over = true
		cl.asking--
		if resp.Code.Final() {
			cl.stamper(id).Told(&resp, asked)
		}
		then(resp)
	}
	cl.asking++
	c.after(attemptTimeout, func() { end(wire.Response{Code: wire.Unknown}) })
	if p := target.process; p != nil && !target.hidden {
		ask := &operation{client: cl, req: wire.AskClock(id, key)}
		ask.req.Forward, ask.req.Deadline = forward, p.Now().Add(wire.RetryWindow)
		ask.deliver(target, &ask.req, c.clientDelay(), 0, end)
	}
}
