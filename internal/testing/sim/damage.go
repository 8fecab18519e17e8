package sim

import (
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// errUnreadable is what the engine returns in place of data that it cannot read.
var errUnreadable = errors.New("the disk cannot be read")

// A loss records that damage has taken the data of a node's replica.
type loss struct {
	of      *rangeLedger
	replica ranges.ReplicaID
	needs   ranges.Index // A snapshot must reach this entry.
}

// A storedReplica is one replica's share of a node's storage.
type storedReplica struct {
	home engine.Home
	desc *ranges.Descriptor
}

// rot makes the node's next read of its data fail, and that damage takes some of its
// replicas. Healing stands for the scrub, which finds the damage if no read has.
func rot(n *node) func() {
	n.unreadable, n.rotten = true, true
	return n.meetDamage
}

// failRead makes the node's next read of its data fail, although the data is sound.
func failRead(n *node) func() {
	n.unreadable = true
	return n.meetDamage
}

// readError returns the outcome of a read of the node's data that happens now.
func (n *node) readError() error {
	if n.unreadable {
		return errUnreadable
	}
	return nil
}

// failed reports whether err stops the process, as a failed read stops a real one.
func (p *process) failed(err error) bool {
	if !errors.Is(err, errUnreadable) {
		must(err)
		return false
	}
	p.c.count("read-failed")
	p.when(0, func() {
		p.unreadable = true // The fault may have ended during a pause, but this read has failed.
		p.meetDamage()
	})
	return true
}

// meetDamage restarts a node that has a bad block, without the replicas that it costs.
// The real salvage may take any that share a file with the block, or all of them.
func (n *node) meetDamage() {
	if !n.unreadable || !n.running() {
		n.unreadable, n.rotten = false, false
		return
	}
	c, share := n.c, 0.0
	if n.rotten {
		share = oneOf(c.dice, 0.3, 0.6, 1)
	}
	n.unreadable, n.rotten = false, false
	n.restartWithout(func(stored storedReplica, costs []*rangeLedger) bool {
		return c.chance(share) && !slices.ContainsFunc(costs, func(r *rangeLedger) bool { return !c.heals(r) })
	})
}

// restartWithout restarts a running node, and deletes meanwhile the data that lose picks.
// It tells lose which ranges that costs: the stored one, and any that split from it later.
func (n *node) restartWithout(lose func(stored storedReplica, costs []*rangeLedger) bool) {
	c, log := n.c, n.process.log
	n.stop(false)
	all := n.storedReplicas()
	for _, stored := range all {
		costs := slices.DeleteFunc(slices.Clone(c.ledger.all), func(r *rangeLedger) bool {
			apart := slices.ContainsFunc(all, func(other storedReplica) bool { return other.home.Range == r.id })
			return r.id != stored.home.Range && (apart || !holds(stored.desc, startOf(r.latest())))
		})
		before := n.losses
		for _, r := range costs {
			lost := loss{of: r}
			if g := log.Lookup(r.id); g != nil {
				lost.replica, lost.needs = g.State().Replica, g.Truncated()
			}
			n.losses = append(n.losses, lost)
		}
		if !lose(stored, costs) {
			n.losses = before
			continue
		}
		c.tracef("%v loses its data of %v", n.id, stored.desc)
		c.count("replica-damaged")
		var drop engine.Batch
		drop.Drop(stored.home, stored.desc.Span)
		n.data.Persist(n.data.Write(&drop))
	}
	n.data = n.data.Crash(nil) // Numbers the batches afresh.
	n.start()
}

func (n *node) storedReplicas() (all []storedReplica) {
	must(n.data.Load(func(home engine.Home, records []engine.Record) error {
		state, err := statemachine.Load(home, records)
		if err == nil {
			all = append(all, storedReplica{home, state.Desc})
		}
		return err
	}))
	return all
}

// lossOf returns what the node has lost of its replica of r, if it still lacks it.
func (n *node) lossOf(r *rangeLedger) (loss, bool) {
	for _, lost := range slices.Backward(n.losses) {
		if lost.of == r {
			return lost, !r.latest().Removed(lost.replica) || lost.replica == 0
		}
	}
	return loss{}, false
}

// forgetHealed drops the losses of the ranges that p has a replica of again.
func (p *process) forgetHealed() {
	p.losses = slices.DeleteFunc(p.losses, func(lost loss) bool {
		_, present := p.store.Status(lost.of.id)
		return present || lost.of.ended && !p.store.Waits(lost.of.id)
	})
}

// heals reports whether r is within what Drover promises to survive: it has a sound copy
// on a replica that no move is about to remove, and from that all can be brought back.
func (c *cluster) heals(r *rangeLedger) bool {
	if c.logIsRotten() {
		return false
	}
	d := r.latest()
	var members []*node
	for _, rep := range d.Replicas {
		if n := c.node(rep.Node); !n.destroyed && rep.ID != d.Move.Source && rep.ID != d.Move.Target {
			members = append(members, n)
		}
	}
	_, reach := r.revivable(members)
	return reach >= r.last && !slices.ContainsFunc(c.nodes, func(n *node) bool {
		lost, damaged := n.lossOf(r)
		return damaged && lost.needs > reach
	})
}

// revivable returns group without the nodes whose damaged replica of r cannot be brought
// back from within the group, and the last committed entry that the rest can apply.
func (r *rangeLedger) revivable(group []*node) (able []*node, reach ranges.Index) {
	var damaged []*node
	for _, n := range group {
		if _, lost := n.lossOf(r); lost {
			damaged = append(damaged, n)
			continue
		}
		able = append(able, n)
		if p := n.process; p != nil {
			if s, present := p.store.Status(r.id); present && !r.latest().Removed(s.ID) {
				reach = max(reach, r.lastCommittedOn(s.ID))
			}
		}
	}
	for range len(damaged) { // The log of one that is back may bring the next within reach.
		damaged = slices.DeleteFunc(damaged, func(n *node) bool {
			lost, _ := n.lossOf(r)
			if reach == 0 || lost.needs > reach {
				return false
			}
			able, reach = append(able, n), max(reach, r.lastCommittedOn(lost.replica))
			return true
		})
	}
	return able, reach
}

// lastCommittedOn returns the last committed entry that a replica's durable log holds.
func (r *rangeLedger) lastCommittedOn(id ranges.ReplicaID) ranges.Index {
	for i := r.last; i > statemachine.BirthIndex; i-- {
		if e := r.entries[i]; e != nil && r.disk(id).through[ranges.Term(e.GetTerm())] >= i {
			return i
		}
	}
	return statemachine.BirthIndex
}

// damaged reports whether any range lacks a replica, or may come to, because of damage.
func (c *cluster) damaged() bool {
	return c.logIsRotten() || slices.ContainsFunc(c.nodes, func(n *node) bool {
		return slices.ContainsFunc(n.losses, func(lost loss) bool {
			_, lacks := n.lossOf(lost.of)
			return lacks
		})
	})
}
