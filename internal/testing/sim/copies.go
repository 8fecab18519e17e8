package sim

import (
	"io"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// RunWithCopies is Run, but most restarts are from a sound copy of the node's directory. Until it has caught up, such a node
// counts toward a range's majority only if all voters are sound. All else must hold.
func RunWithCopies(seed uint64, trace io.Writer) Result {
	d := newDice(seed)
	c := newCluster(d, drawProfile(d), trace)
	c.copies = true
	return c.result(seed, c.play)
}

func (n *node) startsInDoubt() bool {
	if n.c.copies && n.boot > 1 && n.c.chance(0.7) {
		n.c.count("start-from-copy")
		n.doubted = true
	}
	return n.doubted
}

// doubts reports whether the node's replica of r is in doubt, or will be once it arrives.
func (n *node) doubts(r *rangeLedger) bool {
	if !n.doubted || n.process == nil {
		return n.doubted
	}
	s, present := n.process.store.Status(r.id)
	return !present || s.InDoubt || r.latest().Removed(s.ID)
}

// waitsOnCopy reports whether r needs a replica that is in doubt, and that replica a voter that cannot answer it.
func (c *cluster) waitsOnCopy(op wire.Op, r *rangeLedger, since ranges.Generation) bool {
	if !c.copies || c.hasMajorityOf(func(n *node) bool { return n.sound(op) && !n.doubts(r) }, r, since) {
		return false
	}
	voters := c.votersSince(r, since)
	return !c.allConnected(voters) || slices.ContainsFunc(voters, func(n *node) bool { return !n.sound(op) }) || c.lacksSoundEntry(r)
}

// votersSince returns the nodes that have been voters of r since a generation, or since the latest that a sound node knows.
func (c *cluster) votersSince(r *rangeLedger, since ranges.Generation) (voters []*node) {
	var known ranges.Generation
	for _, n := range c.nodes {
		if n.sound(wire.Get) {
			if s, present := n.process.store.Status(r.id); present {
				known = max(known, s.Desc.Generation)
			}
		}
	}
	for _, d := range r.descs {
		for _, rep := range d.Replicas {
			if n := c.node(rep.Node); d.Generation >= min(known, since) && rep.Role != ranges.Learner && !slices.Contains(voters, n) {
				voters = append(voters, n)
			}
		}
	}
	return voters
}

// lacksSoundEntry reports whether an entry of r has rotted, and no replica that runs has a sound copy of it, or has applied it.
// A replica in doubt may have helped to commit it. See journal/bugs/copy-waits-for-a-rotten-entry.md.
func (c *cluster) lacksSoundEntry(r *rangeLedger) bool {
	return slices.ContainsFunc(c.nodes, func(n *node) bool {
		if n.process == nil {
			return false
		}
		g := n.process.log.Lookup(r.id)
		return g != nil && slices.ContainsFunc(g.AllLost(), func(index ranges.Index) bool {
			term, _ := g.Term(index)
			return !slices.ContainsFunc(c.nodes, func(other *node) bool { return other.hasSoundEntry(r, index, term) })
		})
	})
}

func (n *node) hasSoundEntry(r *rangeLedger, index ranges.Index, term ranges.Term) bool {
	if n.process == nil {
		return false
	}
	s, present := n.process.store.Status(r.id)
	if !present || r.latest().Removed(s.ID) {
		return false
	}
	g := n.process.log.Lookup(r.id)
	own, _ := g.Term(index)
	return s.Applied >= index || (own == term && !slices.Contains(g.AllLost(), index))
}

// endDoubt does what a real node does. It also vouches for the copy, as its operator must, if one of its replicas
// has no other voter to ask, waits for one that is gone for good, or has waited a minute for an entry that is.
func (p *process) endDoubt() {
	if !p.doubted {
		return
	}
	var lacksVoter, lacksEntry bool
	for _, r := range p.c.ledger.all {
		if s, _ := p.store.Status(r.id); s.InDoubt {
			voters := p.c.votersSince(r, r.latest().Generation)
			lacksVoter = lacksVoter || p.votesAlone(r, s.Desc) || slices.ContainsFunc(voters, func(n *node) bool { return n.destroyed })
			lacksEntry = lacksEntry || p.c.lacksSoundEntry(r)
		}
	}
	if !lacksEntry {
		p.noEntryLostAt = p.c.now
	}
	if lacksVoter || p.c.now-p.noEntryLostAt > time.Minute {
		p.c.count("copy-trusted")
		p.store.Trust()
	}
	p.doubted = !p.store.EndDoubt()
}

// votesAlone reports whether desc has no voter but p, and no node that runs could tell p of a later one.
func (p *process) votesAlone(r *rangeLedger, desc *ranges.Descriptor) bool {
	return !slices.ContainsFunc(desc.Replicas, func(rep ranges.Replica) bool {
		other := p.c.node(rep.Node).process
		switch {
		case rep.Node != p.id && rep.Role != ranges.Learner:
			return true
		case other == nil:
			return false
		}
		s, present := other.store.Status(r.id)
		return present && s.Desc.Generation > desc.Generation
	})
}
