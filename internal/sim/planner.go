package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/placement"
	"github.com/drover-kv/drover/internal/ranges"
)

const (
	reportPeriod = 250 * ms
	suspectAfter = time.Second
	deadAfter    = 6 * time.Second
)

// A planner stands in for package control around the real placement.Planner.
// Nodes report what changed, and repeat it until it has arrived. The planner
// lives on the node that leads the system range, and starts afresh when that
// changes.
type planner struct {
	c *cluster
	*placement.Planner
	host    *process
	term    ranges.Term
	started time.Duration
	heard   map[ranges.NodeID]time.Duration
	owed    map[*process][]ranges.RangeID
}

func (c *cluster) startPlanner() {
	if c.planner != nil {
		return
	}
	c.planner = &planner{c: c}
	c.every(reportPeriod, func() {
		pl := c.planner
		if r := c.ledger.byID[ranges.SystemRange]; r.leaderTerm != pl.term || (pl.host != nil && c.noisy && c.chance(0.01)) {
			c.count("planner-restarts")
			pl = &planner{
				c: c, Planner: placement.New(), host: c.node(r.leader.Node).process, term: r.leaderTerm, started: c.now,
				heard: map[ranges.NodeID]time.Duration{}, owed: map[*process][]ranges.RangeID{},
			}
			c.planner = pl
		}
		if pl.host == nil {
			return
		}
		for _, n := range c.nodes {
			if n.running() {
				pl.collect(n.process)
			}
		}
		if !pl.host.dead && !pl.host.paused {
			pl.plan()
		}
	})
}

func (pl *planner) now() clock.Time { return pl.host.Now() }

// carry runs f at the far end of a control call, or returns false.
func (pl *planner) carry(from, to *process, f func()) bool {
	c := pl.c
	if to == nil || to.dead || !c.net.connected(from.id, to.id) || (c.noisy && c.chance(2*c.profile.loss)) {
		return false
	}
	to.post(c.clientDelay(), f)
	return true
}

func (pl *planner) collect(p *process) {
	ids, known := pl.owed[p]
	if !known {
		ids = p.store.Ranges()
	}
	for _, route := range p.store.TakeRerouted() {
		ids = append(ids, route.Desc.ID)
	}
	ids = append(ids, p.store.TakeMetered()...)
	slices.Sort(ids)
	ids = slices.Compact(ids)
	var reports []ranges.Report
	for _, id := range ids {
		if report, ok := p.store.Report(id); ok && report.Leader == p.id {
			reports = append(reports, report)
		}
	}
	if pl.carry(p, pl.host, func() {
		pl.heard[p.id] = pl.c.now
		for _, report := range reports {
			pl.SetRange(pl.now(), report)
		}
	}) {
		ids = nil
	}
	pl.owed[p] = ids
}

func (pl *planner) plan() {
	c := pl.c
	for _, n := range c.nodes {
		at, heard := pl.heard[n.id]
		view := placement.Node{ID: n.id, Zone: n.zone(), Draining: n.draining, Full: n.full}
		switch silence := c.now - max(at, pl.started); {
		case silence > deadAfter:
			view.Health = placement.Dead
		case silence > suspectAfter || !heard:
			view.Health = placement.Suspect
		}
		pl.SetNode(pl.now(), view)
	}
	for _, o := range pl.Plan(pl.now()) {
		c.count("planner-orders")
		p := c.node(o.Via).process
		sent := pl.carry(pl.host, p, func() {
			err := carryOut(p, o)
			c.tracef("PLANNER %v: %v", o, err)
			if err != nil {
				pl.carry(p, pl.host, func() { pl.Refused(pl.now(), o, err.Error()) })
			}
		})
		if !sent {
			pl.Refused(pl.now(), o, "unreachable")
		}
	}
}

func carryOut(p *process, o placement.Order) error {
	switch o.Kind {
	case placement.Move:
		return p.store.Move(o.Range, o.Generation, o.From, o.To, o.Priority, o.Leader)
	case placement.TransferLeader:
		return p.store.TransferLeader(o.Range, o.To)
	}
	return p.store.CancelMove(o.Range)
}

func (n *node) zone() string { return fmt.Sprint("z", int(n.id)%n.c.profile.zones) }

// startAtlas stands in for package atlas: each node hears of descriptors late,
// and in noisy times of old ones.
func (c *cluster) startAtlas() {
	c.every(oneOf(c.dice, 100*ms, time.Second), func() {
		n := pick(c.dice, c.nodes)
		if !n.running() {
			return
		}
		for _, r := range c.ledger.all {
			desc, p := r.latest(), n.process
			if c.noisy {
				desc = pick(c.dice, r.descs)
			}
			if !c.noisy || c.chance(0.3) {
				p.post(c.clientDelay(), func() { p.store.Learn(desc) })
			}
		}
	})
}
