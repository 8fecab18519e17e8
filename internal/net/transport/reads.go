package transport

import (
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// waitBytes is about what a goroutine takes while it waits.
const waitBytes = 4 << 10

// readInTurn serves the reads among calls when the ledger lets it, and returns the other calls. Those do not wait for the reads.
func (c *servedConn) readInTurn(calls []Call) (others []Call) {
	first := len(calls)
	for i := first - 1; i >= 0; i-- { // This keeps the order of the others.
		if call := &calls[i]; !call.isRead() || call.Request.Options.Has(wire.ReturnClock) {
			first--
			calls[i], calls[first] = calls[first], calls[i]
		}
	}
	reads, others := calls[:first], calls[first:]
	if len(reads) == 0 {
		return others
	}
	wait := c.port.lock().ReadTurn(&c.place, len(reads))
	c.port.unlock(false)
	if wait == 0 {
		c.serveTimed(reads)
		return others
	}
	for i := range reads {
		reads[i].waited = true
	}
	c.account.Expect(waitBytes)
	c.helpers.Go(func() {
		clock.Sleep(c.ctx, wait)
		c.account.Expect(-waitBytes)
		c.serveTimed(reads)
		c.out.offer()
	})
	return others
}

func (c *servedConn) serveTimed(reads []Call) {
	began := c.port.now()
	c.handler.Serve(c.who, reads)
	took := c.port.now().Sub(began)
	c.port.lock().ReadsTook(len(reads), took)
	c.port.unlock(false)
}
