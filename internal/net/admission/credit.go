package admission

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// This file is the part of a Ledger that grants credit to clients.

// A Load is what a Ledger cannot tell from its own calls.
type Load struct {
	Distance  time.Duration // See LateAfter.
	Lag       time.Duration // How long work waits for the node's loops.
	BusyLoops float64       // How many of those are in a round, on average.
	Cores     int
}

// A Client is one connection's place in a Ledger. The zero Client is ready for Open.
type Client struct {
	Party     Party
	Unused    [Kinds]bool // It has sent no such call since it was last Heard, so it is no rival for that pool.
	members   [Kinds]Member
	readUntil clock.Time // Its own part of the time for reads is used up until this.
	waited    waitRecord
	waiting   int // Its calls that wait for room.
}

// Backlogged reports whether so many of c's calls wait that no more should be read. Its credit allows far fewer.
func (c *Client) Backlogged() bool { return Cost(c.waiting) >= slack*fullPool/WriteCost }

// Grants are what a connection is told, by Kind.
type Grants [Kinds]Grant

// credit is a Pool for each Kind, and what has been served since their last review.
type credit struct {
	pools        [Kinds]Pool
	sizes        [Kinds]Cost // The most that each may grant.
	served, late [Kinds]Cost
	servedAt     [Kinds]clock.Time // The last review that found a call served.
	lateAfter    time.Duration
	periodEnds   clock.Time
}

func (c *credit) note(kind Kind, cost Cost, took time.Duration) {
	c.served[kind] += cost
	if took > c.lateAfter {
		c.late[kind] += cost
	}
}

// review ends a Period. While the loops lag, all writes count as late. A loop that is starved answers
// nothing for seconds, and its clients must lose their credit before that, since their calls are what starves it.
func (c *credit) review(now clock.Time, load Load) {
	for kind := range Kinds {
		pool := &c.pools[kind]
		for range min(int64(now.Sub(c.periodEnds)/Period), reviewsPerHeadcount) {
			pool.Review(0, 0)
		}
		if load.Lag > Late && kind != Reads {
			c.served[kind]++
			c.late[kind] = c.served[kind]
		}
		if now.Sub(c.servedAt[kind]) > refillAfter {
			pool.withheld = 0
		}
		if c.served[kind] > 0 {
			c.servedAt[kind] = now
		}
		pool.Review(c.served[kind], c.late[kind])
	}
	c.served, c.late = [Kinds]Cost{}, [Kinds]Cost{}
	c.lateAfter, c.periodEnds = LateAfter(load.Distance), now.Add(Period)
}

// grants returns what ask says of each pool, within that pool's size.
func (c *credit) grants(ask func(Kind, *Pool) Grant) (gs Grants) {
	for kind := range Kinds {
		g := ask(kind, &c.pools[kind])
		if size := c.pools[kind].size() + c.pools[kind].rate; size > c.sizes[kind] {
			g.Portion = max(g.Portion*c.sizes[kind]/size, 1)
		}
		gs[kind] = g
	}
	return gs
}

// Open counts a new connection, until Close is called for it. It returns its first Grants.
func (l *Ledger[T]) Open() Grants {
	return l.credit.grants(func(_ Kind, p *Pool) Grant { return p.Open() })
}

// Close undoes Open.
func (l *Ledger[T]) Close() {
	for kind := range Kinds {
		l.credit.pools[kind].Close()
	}
}

// Heard notes that something has arrived from c, and returns what that is to be told. Once in each Period is enough.
func (l *Ledger[T]) Heard(c *Client) Grants {
	return l.credit.grants(func(kind Kind, p *Pool) Grant {
		c.members[kind].Party = c.Party
		if c.Unused[kind] {
			return p.grantTo(&c.members[kind])
		}
		return p.Heard(&c.members[kind])
	})
}

// Read notes that reads of that cost have been served, each in so long a time.
func (l *Ledger[T]) Read(cost Cost, took time.Duration) { l.credit.note(Reads, cost, took) }

// Credit returns what share of each pool is granted. It is 1 unless calls have been late.
func (l *Ledger[T]) Credit() (shares [Kinds]float64) {
	for kind := range Kinds {
		shares[kind] = float64(l.credit.pools[kind].size()) / float64(fullPool)
	}
	return shares
}
