package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// A command is a call that an operator makes on the coordinator.
type command struct {
	name string
	run  func(*coordinator.Coordinator) error
	err  error // Of the latest try.
}

// planner returns the process that was last elected to lead the system range, if it is
// awake and runs a coordinator.
func (c *cluster) planner() *process {
	id := c.ledger.byID[ranges.SystemRange].leader.Node
	if id == 0 || !c.node(id).running() || c.node(id).process.coordinator() == nil {
		return nil
	}
	return c.node(id).process
}

// command repeats a call on the coordinator until it succeeds, and then runs then.
func (c *cluster) command(name string, run func(*coordinator.Coordinator) error, then func()) {
	cmd := &command{name: name, run: run, err: errNoPlanner}
	c.commands = append(c.commands, cmd)
	var try func()
	try = func() {
		if cmd.err == nil {
			c.tracef("COMMAND %s is done", name)
			c.commands = slices.DeleteFunc(c.commands, func(other *command) bool { return other == cmd })
			then()
			return
		}
		if p := c.planner(); p != nil && len(p.control.coordinatorHost.tasks) == 0 {
			s := p.control.coordinatorHost
			s.do(func() {
				if err := run(s.co); cmd.err != nil {
					cmd.err = err
				}
			})
		}
		c.after(c.around(200*ms), try)
	}
	c.after(0, try)
}

// join has a new machine apply to the cluster, unless one is doing so already. It becomes
// a node when it is admitted.
func (c *cluster) join() {
	if slices.ContainsFunc(c.commands, func(cmd *command) bool { return cmd.name == "join" }) {
		return
	}
	id := ranges.NodeID(len(c.nodes) + 1)
	var admitted *membership.List
	c.command("join", func(co *coordinator.Coordinator) error {
		r, err := co.Register(noWait, coordinator.JoinRequest{Token: membership.Token(id), Contact: c.contact(id)})
		if err == nil {
			admitted = r
		}
		return err
	}, func() {
		if m, _ := admitted.ByToken(membership.Token(id)); m.ID != id {
			c.violated(Invariant, "the machine that should be %v joins as %v", id, m.ID)
		}
		c.count("node-joins")
		n := c.addNode()
		n.memberList = admitted
		n.start()
	})
}

func (n *node) drain() {
	n.draining, n.drained = true, map[ranges.RangeID]ranges.ReplicaID{}
	for _, r := range n.c.ledger.all {
		if rep, holds := r.latest().On(n.id); holds && rep.Role != ranges.Learner {
			n.drained[r.id] = rep.ID
		}
	}
	n.c.command(fmt.Sprint("drain ", n.id), func(co *coordinator.Coordinator) error {
		return co.Drain(noWait, api.DrainRequest{Node: n.id})
	}, func() {})
}

// checkRemoved requires that a node which r calls removed, and which an operator may
// therefore switch off, has lost the voters that it had when its drain began.
func (c *cluster) checkRemoved(r *membership.List) {
	for _, n := range c.nodes {
		if m, _ := r.Member(n.id); !m.Removed {
			continue
		}
		for _, of := range c.ledger.all {
			if rep, holds := of.latest().Replica(n.drained[of.id]); holds && rep.Role != ranges.Learner {
				c.violated(Honest, "%v is called removed, but still votes in %v", n.id, of.latest())
			}
		}
	}
}

// resumePlanning undoes the pause, and the long dead-after, that some runs begin with.
func (c *cluster) resumePlanning(deadAfter time.Duration) {
	c.command("resume", func(co *coordinator.Coordinator) error {
		if err := co.Pause(noWait, false); err != nil {
			return err
		}
		return co.Set(noWait, "dead-after", deadAfter.String())
	}, func() {})
}

// commandPending names a command that has not succeeded yet.
func (c *cluster) commandPending() string {
	if len(c.commands) == 0 {
		return ""
	}
	return fmt.Sprintf("the command %q fails: %v", c.commands[0].name, c.commands[0].err)
}
