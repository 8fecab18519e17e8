package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// RunWithCopies is Run, but most restarts are from a sound copy of the node's directory, and so in doubt, as those after a power cut always are.
func RunWithCopies(seed uint64, trace io.Writer) Result {
	d := newDice(seed)
	c := newCluster(d, drawProfile(d), trace)
	c.copies = true
	return c.result(seed, c.play)
}

// An identityDisk is what a node's identity file says of its boots.
type identityDisk struct {
	history identity.History
	doubted bool // A start has been in doubt, and the node has not caught up since.
}

// judgeStart does what a real node does with its token, once its log is open. It reports false if that retires the store.
func (n *node) judgeStart(log *raftlog.Log) bool {
	c := n.c
	if c.copies && n.boot > 1 && c.chance(0.7) {
		c.count("start-from-copy")
		n.token = identity.StartToken{}
	}
	history, err := n.history.EndedAt(uint64(log.Synced()))
	if err = cmp.Or(err, n.token.Check(history)); err != nil {
		if !n.wasPutBack {
			c.violated(Durable, "%v takes its sound disk for an old one: %v", n.id, err)
		}
		c.count("old-disk-retired")
		n.destroyed = true
		return false
	}
	if len(history) > 0 && !n.token.Names(history) && len(c.nodes) > 1 {
		if n.token.Begun && !n.wasPutBack { // Or the check of availability would excuse it.
			c.violated(Available, "%v starts in doubt, although it has kept its disk and its token", n.id)
		}
		c.count("start-in-doubt")
		// Doubt would hide many a bug in what a power cut leaves of a disk, so a sound one is sometimes trusted.
		n.doubted = !n.vouchedFor && (n.wasPutBack || !c.noisy || c.chance(0.7))
	}
	n.vouchedFor = false
	n.history = history.Begin(uint64(n.boot))
	n.token = identity.StartToken{Boot: n.history.Latest().Boot, Nonce: n.history.Latest().Nonce, Begun: true, Synced: uint64(log.Synced())}
	return true
}

// snapshotDisk copies the node's blocks. putBack stops the node if it runs, and puts them in place of its own.
func (n *node) snapshotDisk() (putBack func()) {
	files, data, id := n.files.Clone(), n.data.Clone(), n.identityDisk
	return func() {
		n.stop(false)
		n.c.tracef("%v has its blocks put back", n.id)
		n.files, n.data, n.identityDisk, n.wasPutBack = files, data.Crash(nil), id, true
	}
}

// doubts reports whether the node's replica of r is in doubt, or will be once it arrives.
func (n *node) doubts(r *rangeLedger) bool {
	if !n.doubted || n.process == nil {
		return n.doubted
	}
	s, present := n.process.store.Status(r.id)
	return !present || s.InDoubt || r.latest().Removed(s.ID)
}

// waitsInDoubt reports whether r needs a replica that is in doubt, and that replica a voter that cannot answer it.
func (c *cluster) waitsInDoubt(op wire.Op, r *rangeLedger, since ranges.Generation) bool {
	if c.hasMajorityOf(func(n *node) bool { return n.sound(op) && !n.doubts(r) }, r, since) {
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

// endDoubt does what a real node does. It also vouches for the disk, as its operator must, if one of its replicas
// has no other voter to ask, waits for one that is gone for good, or has waited a minute for an entry that is.
func (p *process) endDoubt() {
	if !p.doubted {
		return
	}
	var lacksVoter, lacksEntry bool
	for _, r := range p.c.ledger.known() { // A power cut may have taken it back to before a merge.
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
		p.c.count("disk-trusted")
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
