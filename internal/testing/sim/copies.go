package sim

import (
	"io"
	"slices"
	"time"
)

// RunWithCopies is Run, but most restarts are from a sound copy of the node's directory. Such a node waits
// for every voter, so a mere majority is owed no answer. All else must hold, and all must settle in the end.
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

// endDoubt does what a real node does, and what its operator must once some node is gone for good. A rotten entry
// that does not heal is as good as gone: the copy may have helped to commit it, and no other voter has it.
func (p *process) endDoubt() {
	if !p.doubted {
		return
	}
	if !slices.ContainsFunc(p.c.nodes, (*node).hasLostEntry) {
		p.noEntryLostAt = p.c.now
	}
	if p.c.now-p.noEntryLostAt > time.Minute || slices.ContainsFunc(p.c.nodes, func(n *node) bool { return n.destroyed }) {
		p.store.Trust()
	}
	p.doubted = !p.store.EndDoubt()
}

func (n *node) hasLostEntry() bool {
	if n.process == nil {
		return false
	}
	for g := range n.process.log.Groups() {
		if g.Lost() != 0 {
			return true
		}
	}
	return false
}
