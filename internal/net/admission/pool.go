package admission

import (
	"fmt"
	"time"
)

const (
	// A node reviews its Pool once in each Period in which requests arrive.
	Period = 2 * Horizon

	// A call is late anywhere once it has taken longer than Late. See also LateAfter.
	Late = 4 * Horizon

	// A full pool is room for about 2,000 writes or 32 MiB, beyond what answers earn. It is
	// what carries clients over a hiccup, and over links and commits that outlast Horizon.
	fullPool  Cost = 16 << 10
	leastPool      = fullPool / 16
)

// LateAfter returns how long a node may take to serve a call before its Pool counts the call as late.
// distance is the round trip to the node's farthest peer. In an overload the pool settles where half of
// the work is late, so this is about the median latency then. A commit across a long distance must
// not pass for a queue, or the pool would shrink to its least under any load.
func LateAfter(distance time.Duration) time.Duration {
	if distance > Horizon/2 {
		return Late
	}
	return Late / 2
}

// A Grant is what a node tells each of its connections.
type Grant struct {
	Share Cost // Of the pool.

	// Congested says that the node's calls have been late. Otherwise, a call that is long
	// overdue waits for something other than the node, such as its range's election.
	Congested bool
}

// A Pool is the credit that a node divides among its connections. The zero Pool is full.
//
// Invariant: its size is between leastPool and fullPool.
type Pool struct {
	withheld Cost

	// A connection counts as active if it was heard in this census or the last. One Period
	// would be too short: the longer the queue, the fewer connections send in each.
	reviews          int64
	heard, heardLast int
}

const reviewsPerCensus = int64(MaxWait / Period)

// A Member is a connection's place in a Pool. The zero Member has not been heard yet.
type Member struct{ census int64 }

// Heard notes that something has arrived on a connection. Once in each Period is enough.
func (p *Pool) Heard(m *Member) {
	if census := 1 + p.reviews/reviewsPerCensus; m.census != census {
		m.census = census
		p.heard++
	}
}

// Grant returns what each connection is to be told.
func (p *Pool) Grant() Grant {
	active := Cost(max(p.heard, p.heardLast, 1))
	return Grant{Share: max((fullPool-p.withheld)/active, 1), Congested: p.withheld > 0}
}

// Review takes in the calls served in the last Period, and the late ones among them. It goes
// by the majority of the work, so that a few slow ranges do not throttle a node's other ranges.
func (p *Pool) Review(served, late Cost) {
	size := fullPool - p.withheld
	if 2*late > served {
		size = max(size-size/4, leastPool)
	} else {
		size = min(size+size/4, fullPool)
	}
	if size < leastPool || size > fullPool {
		panic(fmt.Sprintf("admission: the pool has a size of %d", size))
	}
	p.withheld = fullPool - size
	p.reviews++
	if p.reviews%reviewsPerCensus == 0 {
		p.heard, p.heardLast = 0, p.heard
	}
}
