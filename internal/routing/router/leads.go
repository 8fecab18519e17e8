package router

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A client that seldom uses any one range would take a round trip before most writes, to read the range's clock, and
// another whenever its leader had moved. So when it lacks either for one range, it asks the node about all that it leads.
// No call waits for that. See journal/decisions/leads.md.

const (
	// Leads that writes rely on are renewed when half of their time is over.
	renewLeadsAfter = wire.LeadsLast / 2

	// A node to which calls are redirected is asked this often at most.
	redirectedLeadsAfter = time.Second
)

// nodeLeads is what one node has last said that it leads.
type nodeLeads struct {
	mu       sync.Mutex
	leads    wire.Leads // For the ranges whose routes have been learned since.
	asOf     clock.Time // When those were asked for.
	askedAt  clock.Time
	neededAt clock.Time
}

// stampFromLeads is for a write to t whose range has told the router no clock lately. It
// reports whether the write must ask for that after all.
//
// Leads are renewed only for a client that writes often enough to use them.
func (c *call) stampFromLeads(t target, due bool) (mustAsk bool) {
	l, now := &t.node.leads, clock.Now()
	l.mu.Lock()
	renews := l.askedAt == 0 || now.Sub(l.neededAt) < renewLeadsAfter
	leads, asOf := l.leads, l.asOf
	l.neededAt = now
	l.mu.Unlock()
	if renews {
		c.router.askLeads(t, renewLeadsAfter, now)
	}
	if !due {
		return false
	}
	lead, found := leads.Find(c.home.id)
	c.home.mu.Lock()
	defer c.home.mu.Unlock()
	if found {
		c.home.stamper.List(lead.Clock, asOf)
	}
	return c.home.stamper.Due(now)
}

// askLeads asks t for its leads, unless it has been asked within the given time.
func (r *Router) askLeads(t target, within time.Duration, now clock.Time) {
	l := &t.node.leads
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.askedAt != 0 && now.Sub(l.askedAt) < within {
		return
	}
	l.askedAt = now
	t.conn.AskLeads(func(leads wire.Leads) { go r.learnLeads(t.node, leads, now) })
}

func (r *Router) learnLeads(of *node, leads wire.Leads, asked clock.Time) {
	of.leads.mu.Lock()
	of.leads.leads, of.leads.asOf = leads, asked
	of.leads.mu.Unlock()
	for _, lead := range leads {
		if s := r.table.withID(lead.Range); s != nil {
			resumeAll(s.hearLead(of, lead, asked))
		}
	}
}

// hearLead returns the calls that the news frees.
func (s *rangeState) hearLead(of *node, lead wire.Lead, asked clock.Time) (freed []*call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stamper.List(lead.Clock, asked)
	if lead.Term <= s.newest {
		return nil
	}
	s.leader, s.term, s.newest = of.id, lead.Term, lead.Term
	s.unavailable.Store(false)
	return s.pop(len(s.queue))
}
