package transport

import (
	"math"
	"sync"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// leadsCache holds the encoding of a node's wire.Leads for a Period, so that no number of clients makes it list them more often.
type leadsCache struct {
	mu      sync.Mutex
	encoded []byte
	until   clock.Time
}

// get has list read the clocks as they will be when the cache expires, since stamps must err high.
func (lc *leadsCache) get(list func(at clock.Time) wire.Leads) []byte {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	if now := clock.Now(); now >= lc.until {
		lc.until = now.Add(admission.Period)
		lc.encoded = list(lc.until).Append(nil)
	}
	return lc.encoded
}

// putLeads answers an itemLeads. They are only hints, so it gives none if they do not fit.
func (c *servedConn) putLeads(id uint64) {
	appendLeads := wire.Leads(nil).Append
	if c.leads != nil {
		if encoded := c.port.leads.get(c.leads); c.account.Fits(len(encoded)) {
			appendLeads = func(b []byte) []byte { return append(b, encoded...) }
		}
	}
	c.answered = true
	c.out.put(itemLeads, id, math.MaxInt, appendLeads)
}

// A leadsWaiter is told only of an answer.
type leadsWaiter func(wire.Leads)

func (leadsWaiter) Answered(wire.Response) {}
func (leadsWaiter) Unanswered()            {}

// AskLeads passes the node's wire.Leads to then, if they come. It never blocks, and then must not.
// Nothing waits for them, so it does not ask a node that is short of credit.
func (c *Conn) AskLeads(then func(wire.Leads)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	claim := admission.Claim{Kind: admission.Reads, Cost: admission.LookupCost}
	if c.turnstiles[claim.Kind].Open(claim.Flow, claim.Cost) {
		_ = c.send(itemLeads, noBody, claim, leadsWaiter(then)) // A failure is as good as no answer.
	}
}
