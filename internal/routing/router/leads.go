package router

import (
	"sync"
	"sync/atomic"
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

	// A node that is gaining ranges is asked this often, until so many lists in a row have had no news. Leaders move in bursts.
	gainingLeadsAfter = time.Second
	listsWithoutNews  = 4
)

// nodeLeads is what one node has last said that it leads.
type nodeLeads struct {
	gaining atomic.Int32 // How many more lists to ask for.
	begun   atomic.Bool  // It has been asked.

	mu       sync.Mutex
	leads    wire.Leads // For the ranges whose routes have been learned since.
	asOf     clock.Time // When those were asked for.
	askedAt  clock.Time
	neededAt clock.Time
}

// followLeads asks t for its leads if the call has been redirected there, and from then on until they bring no news.
func (c *call) followLeads(t target) {
	why, refused := c.lastErr.(refusal)
	if refused && why.node != t.node.id && (why.code == wire.NotLeader || why.code == wire.WrongRange) {
		c.router.askLeads(t, gainingLeadsAfter, clock.Now())
	} else if t.node.leads.gaining.Load() > 0 && c.lastErr == nil {
		c.router.askLeads(t, gainingLeadsAfter, c.since)
	} else if !t.node.leads.begun.Load() && c.router.writes.Load() {
		c.router.askLeads(t, renewLeadsAfter, clock.Now()) // A write will come to this node too.
	}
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
	c.router.writes.Store(true)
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
	l.begun.Store(true)
	l.gaining.Store(max(l.gaining.Load()-1, 0))
	t.conn.AskLeads(func(leads wire.Leads) { go r.learnLeads(t.node, leads, now) })
}

// learnLeads looks only at the ranges whose terms are news since the node's last list. Each costs misses of the CPU's
// caches, and a quiet client would spend more on them than on its calls. A write finds its clock in the list itself.
func (r *Router) learnLeads(of *node, leads wire.Leads, asked clock.Time) {
	of.leads.mu.Lock()
	before := of.leads.leads
	of.leads.leads, of.leads.asOf = leads, asked
	of.leads.mu.Unlock()
	gaining := false
	for _, lead := range leads {
		for len(before) > 0 && before[0].Range < lead.Range {
			before = before[1:]
		}
		if len(before) > 0 && before[0].Range == lead.Range && before[0].Term == lead.Term {
			continue
		}
		if s := r.table.withID(lead.Range); s != nil {
			freed, news := s.hearLead(of, lead, asked)
			gaining = gaining || news
			resumeAll(freed)
		}
	}
	if gaining {
		of.leads.gaining.Store(listsWithoutNews)
	}
}

// hearLead returns what learn does.
func (s *rangeState) hearLead(of *node, lead wire.Lead, asked clock.Time) (freed []*call, news bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stamper.List(lead.Clock, asked)
	if lead.Term <= s.newest {
		return nil, false
	}
	s.leader, s.term, s.newest = of.id, lead.Term, lead.Term
	s.unavailable.Store(false)
	return s.pop(len(s.queue)), true
}
