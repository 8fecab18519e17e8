package placement

// This file says how far the moves under way have come.

// progress is kept since the moves under way began.
type progress struct {
	mostLacking float64 // The greatest part of all replicas that nodes have lacked.
	requests    float64 // All of them, at the last plan.
}

// A gain is what a node has been given since then. Requests also come and go where nothing moves, and
// nodes report that at different moments. So they count only when a leadership takes them along.
type gain struct {
	receives bool    // It has lacked a replica, or been sent one.
	requests float64 // The part of all that came with leaderships, less what left with them.
}

func (p *Planner) allRequests() (all float64) {
	for _, n := range p.nodes {
		all += float64(n.held.traffic[requests].now)
	}
	return all
}

func (n *node) lackingReplicas() float64 {
	return max(n.share-float64(n.held.replicas-n.arriving.replicas), 0)
}

// lackingReplicas returns the part of all replicas that has yet to reach the nodes that are below their shares.
func (p *Planner) lackingReplicas() (lack float64) {
	for _, n := range p.nodes {
		lack += n.lackingReplicas() / max(p.userRanges()*float64(p.copies), 1)
	}
	return lack
}

// followProgress begins afresh whenever nothing is to move.
func (p *Planner) followProgress() {
	idle := !p.replicaBalancing.active && p.running+p.reserved+p.misplaced() == 0
	if idle {
		p.progress = progress{}
	}
	p.progress = progress{max(p.progress.mostLacking, p.lackingReplicas()), p.allRequests()}
	for _, n := range p.nodes {
		if idle {
			n.gain = gain{}
		}
		n.gain.receives = n.gain.receives || n.lackingReplicas() >= 1 || n.incoming > 0
	}
}

// passRequests notes that ri's requests have gone from one leader to another. Either may be nil.
func (p progress) passRequests(ri *rangeInfo, from, to *node) {
	if from == to || p.requests == 0 {
		return
	}
	part := min(float64(ri.rates[requests].now)/p.requests, 1)
	if from != nil {
		from.gain.requests -= part
	}
	if to != nil {
		to.gain.requests += part
	}
}

// moved returns how much of what nodes lacked they have been given.
func (p *Planner) moved() Fractions {
	part := func(lacks, lacked float64) float64 {
		if lacked == 0 {
			return 0
		}
		return max(1-lacks/lacked, 0)
	}
	var lacks, lacked float64 // Of the requests.
	all := p.allRequests()
	for _, n := range p.nodes {
		if n.gain.receives && all > 0 {
			short := (p.fair[requests].of(n) - float64(n.held.traffic[requests].now)) / all
			lacks, lacked = lacks+max(short, 0), lacked+max(short+n.gain.requests, 0)
		}
	}
	return Fractions{part(p.lackingReplicas(), p.progress.mostLacking), part(lacks, lacked)}
}
