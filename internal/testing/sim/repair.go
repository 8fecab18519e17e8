package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// repairSlack is how much later than dead-after a sick node's voters may be replaced. Its peers
// take a while to notice, a new coordinator to hear from them, and the moves to finish.
const repairSlack = 15 * time.Second

// sicknesses are the faults that make a node useless to all its ranges.
var sicknesses = []fault{
	{"crash", crash},
	{"pause", pause},
	{"stall", stall},
	{"clog", clog},
	{"isolate", isolate},
	{"mute", func(n *node) func() { return n.c.cutBetween([]*node{n}, n.others(), false) }},
	{"deafen", func(n *node) func() { return n.c.cutBetween(n.others(), []*node{n}, false) }},
	{"muffle", func(n *node) func() {
		n.deafTo = func(m *wire.Message) bool { return m.Kind != wire.KindHeartbeat }
		return func() { n.deafTo = nil }
	}},
}

// checkSickNodeReplaced makes one node of a tidy cluster sick, under load, while the system
// range changes its leader more often than dead-after. The node's voters must be replaced in
// time, and it must be given up on, but no other node. Then it is healed.
func (c *cluster) checkSickNodeReplaced() {
	staying := c.stayingNodes()
	if len(staying) <= c.replicas {
		return
	}
	victim, sickness := pick(c.dice, staying), pick(c.dice, sicknesses)
	c.tracef("SICKNESS %s %v", sickness.name, victim.id)
	c.count("sick-for-good")
	heal, stopWatching := sickness.apply(victim), c.watchStatus()
	stopChanging := c.keepChangingPlanner(c.between(time.Second, c.profile.deadAfter), victim.id)
	limit, began := c.profile.deadAfter+repairSlack, c.now
	for ; ; c.runFor(250 * ms) {
		c.checkNoOtherIsDead(victim)
		i := slices.IndexFunc(c.ledger.all, func(r *rangeLedger) bool {
			rep, holds := r.latest().On(victim.id)
			return holds && rep.Role != ranges.Learner
		})
		if i < 0 {
			break
		}
		if c.now-began > limit {
			c.violated(Repairs, "after %v of the fault %s, %v still votes in %v", limit, sickness.name, victim.id, c.ledger.all[i].latest())
		}
	}
	stopChanging()
	if sickness.name != "clog" && sickness.name != "muffle" { // These do not show on a node that holds nothing.
		c.checkCalledDead(victim, max(began+limit, c.now+answerWithin))
	}
	stopWatching()
	c.tracef("HEAL %s %v", sickness.name, victim.id)
	heal()
}

// checkCalledDead requires that the status call victim dead by a deadline. The planner must
// stay meanwhile: only its own wait for a report can speak against a node that has no peers.
func (c *cluster) checkCalledDead(victim *node, deadline time.Duration) {
	for ; c.now <= deadline; c.runFor(250 * ms) {
		c.checkNoOtherIsDead(victim)
		s, _ := c.status() // There may be no planner at this moment.
		if slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.ID == victim.id && n.State == api.Dead }) {
			return
		}
	}
	c.violated(Repairs, "%v is still not called dead", victim.id)
}

func (c *cluster) checkNoOtherIsDead(victim *node) {
	s, _ := c.status() // There may be no planner at this moment.
	for _, shown := range s.Nodes {
		if n := c.node(shown.ID); shown.State == api.Dead && n != victim && !n.destroyed {
			c.violated(Repairs, "%v is given up on, although only %v is sick", n.id, victim.id)
		}
	}
}

// keepChangingPlanner has the system range's leader transfer its leadership once in each period. It
// never tries the sick node, since a transfer that fails would let the planner stay longer.
func (c *cluster) keepChangingPlanner(period time.Duration, sick ranges.NodeID) (stop func()) {
	stopped := false
	var change func()
	change = func() {
		if stopped {
			return
		}
		c.request(adminOp{"change-planner", func(p *process, d *ranges.Descriptor) error {
			for _, i := range c.Perm(len(d.Replicas)) {
				if to := d.Replicas[i].Node; to != p.id && to != sick && p.store.TransferLeader(d.ID, to) == nil {
					return nil
				}
			}
			return errors.New("no voter can take over")
		}}, c.ledger.byID[ranges.SystemRange])
		c.after(period, change)
	}
	change()
	return func() { stopped = true }
}
