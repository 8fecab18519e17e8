package coordinator

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// judgeTrouble finds the nodes that report, and yet cannot replicate at all. At least two of a
// node's peers must say so, and most of those that it shares ranges with. The verdicts of a node
// that reaches none of its peers are ignored, since the broken links are probably its own. A node
// that says that it cannot replicate is believed.
func (c *Coordinator) judgeTrouble() {
	type charge struct {
		observers int
		verdict   health.Verdict
	}
	charges, unheard := map[ranges.NodeID]charge{}, 0
	for _, m := range c.memberList.Members {
		observer := c.nodes[m.ID]
		if observer.run == 0 && !m.Dead && !m.Removed {
			unheard++
		}
		if observer.silent || observer.peers.Live == 0 {
			continue
		}
		for _, v := range observer.peers.Verdicts {
			if v.Verdict != health.DiskFull { // A full node still serves reads and deletes.
				charges[v.Node] = charge{charges[v.Node].observers + 1, v.Verdict}
			}
		}
	}
	for _, m := range c.memberList.Members {
		n, charged := c.nodes[m.ID], charges[m.ID]
		trouble := n.peers.Verdicts.On(m.ID)
		if trouble == health.OK && health.Convicts(charged.observers, n.peers.Peers) {
			trouble = charged.verdict
		}
		if trouble != n.trouble && !n.silent && !m.Dead {
			reason := "node replicates again"
			if trouble != health.OK {
				reason = fmt.Sprintf("node is suspect: it reports, but cannot replicate (%v)", trouble)
			}
			c.record(api.Event{Kind: api.EventNode, Node: m.ID, Reason: reason})
		}
		n.trouble, n.cleared = trouble, !health.Convicts(charged.observers+unheard, n.peers.Peers)
	}
}

// heardByPeers reports whether most of a node's peers report, and all of those exchange heartbeats with it.
// Such a node serves, whatever has become of its own reports, and its replicas are as good as any.
func (c *Coordinator) heardByPeers(id ranges.NodeID) bool {
	peers, observers := 0, 0
	for peer := range c.planner.Peers(id) {
		peers++
		if observer := c.nodes[peer]; observer != nil && !observer.silent && observer.peers.Peers > 0 {
			if observer.peers.Verdicts.On(id) != health.OK {
				return false
			}
			observers++
		}
	}
	return 2*observers > peers
}

// why returns the reason that a node is not live.
func (n *node) why() health.Verdict {
	if n.silent || n.trouble == health.OK {
		return health.Unreachable
	}
	return n.trouble
}

// missingFrom returns the voters of a range that cannot be counted on.
func (c *Coordinator) missingFrom(d *ranges.Descriptor) ranges.NodeVerdicts {
	missing := c.planner.MissingFrom(d.ID)
	for _, r := range d.Replicas {
		if n := c.nodes[r.Node]; n != nil && r.Role.InNewSet() && !c.live(r.Node) && missing.On(r.Node) == health.OK {
			missing = append(missing, ranges.NodeVerdict{Node: r.Node, Verdict: n.why()})
		}
	}
	return missing
}

// missingOn returns how many of a node's voters cannot be counted on, and why.
func (c *Coordinator) missingOn(n *node) (voters int, reason string) {
	voters, why := c.planner.MissingOn(n.id)
	if !c.live(n.id) {
		voters, why = c.planner.Totals(n.id).Replicas, n.why()
	}
	if voters == 0 {
		return 0, ""
	}
	return voters, why.String()
}

// An outage is a time in which a range has no leader that commits. A change of leader
// does not end it.
type outage struct {
	since     clock.Time
	grace     time.Duration // How long it may last before the range counts as unavailable.
	leader    ranges.NodeID // The range's last known one. See outages.
	inherited bool          // It was under way when this coordinator began, so it may be much older.
}

// outages holds each outage by its range, and by that range's last known leader: every node's report asks about its own.
type outages struct {
	byRange  map[ranges.RangeID]outage
	byLeader map[ranges.NodeID]map[ranges.RangeID]struct{}

	graced    *btree.BTreeG[graceEnd] // Those of which the planner has not been told. See endGraces.
	inherited int                     // How many of those are.
}

type graceEnd struct {
	at clock.Time
	id ranges.RangeID
}

func newOutages() outages {
	sooner := func(a, b graceEnd) bool { return a.at < b.at || a.at == b.at && a.id < b.id }
	return outages{byRange: map[ranges.RangeID]outage{}, byLeader: map[ranges.NodeID]map[ranges.RangeID]struct{}{}, graced: btree.NewBTreeG(sooner)}
}

func (all *outages) set(id ranges.RangeID, o outage) {
	all.end(id)
	if all.byLeader[o.leader] == nil {
		all.byLeader[o.leader] = map[ranges.RangeID]struct{}{}
	}
	all.byRange[id], all.byLeader[o.leader][id] = o, struct{}{}
	all.graced.Set(graceEnd{o.since.Add(o.grace), id})
	if o.inherited {
		all.inherited++
	}
}

func (all *outages) endGrace(id ranges.RangeID) {
	o := all.byRange[id]
	_, graced := all.graced.Delete(graceEnd{o.since.Add(o.grace), id})
	if graced && o.inherited {
		all.inherited--
	}
}

func (all *outages) end(id ranges.RangeID) {
	o, known := all.byRange[id]
	if !known {
		return
	}
	all.endGrace(id)
	delete(all.byRange, id)
	delete(all.byLeader[o.leader], id)
	if len(all.byLeader[o.leader]) == 0 {
		delete(all.byLeader, o.leader)
	}
}

// fileOutage puts a range's outage under the leader that the planner has for it.
func (c *Coordinator) fileOutage(id ranges.RangeID, o outage) {
	r, _ := c.planner.Report(id)
	o.leader = r.Leader
	c.outages.set(id, o)
}

// The grace for a range that may only be changing its leader.
const (
	transferGrace  = report.Interval + report.Interval/2 // The old leader may report before the new one.
	newLeaderGrace = health.Limit                        // The new one reports its first commit with its next vitals.
)

// noteOutage begins an outage of a range. If one has begun already, but does not yet make the range
// unavailable, it only gets the new grace.
func (c *Coordinator) noteOutage(now clock.Time, id ranges.RangeID, grace time.Duration) {
	o, known := c.outages.byRange[id]
	if !known {
		o.since, o.inherited = now, !c.warm && !mutant.On("planner-change-ends-outage")
	}
	if !c.out(now, id) {
		o.grace = grace
		c.fileOutage(id, o)
	}
}

// noteElection takes in a route from a range's own leader. If the range had no live leader
// before, it stays unavailable until the new one has committed.
func (c *Coordinator) noteElection(now clock.Time, route ranges.Route) {
	if old, known := c.planner.Report(route.Desc.ID); c.warm && known && route.Term > old.Term && !c.leads(old.Leader) && !mutant.On("election-ends-outage") {
		c.noteOutage(now, route.Desc.ID, 0)
	}
}

// out reports whether a range is unavailable because of an outage.
func (c *Coordinator) out(now clock.Time, id ranges.RangeID) bool {
	o, known := c.outages.byRange[id]
	return known && now.Sub(o.since) >= o.grace
}

// endGraces tells the planner of the ranges that have come to be out, so that it can keep count.
func (c *Coordinator) endGraces(now clock.Time) {
	for first, some := c.outages.graced.Min(); some && first.at <= now; first, some = c.outages.graced.Min() {
		c.outages.endGrace(first.id)
		c.planner.SetOut(first.id, true)
	}
}

// leadsOutage reports whether a node is the last known leader of a range that is out.
func (c *Coordinator) leadsOutage(now clock.Time, node ranges.NodeID) bool {
	for id := range c.outages.byLeader[node] {
		if c.out(now, id) {
			return true
		}
	}
	return false
}

// A countdown is how far a node has come toward dead-after or forget-after. Countdowns are kept in the
// system range, so that each planner goes on where the last one stopped. They are
// durations, so no two clocks are compared, and time without a planner is not counted.
type countdown struct {
	Suspect time.Duration `json:",omitempty"` // How long it has been silent or unable to replicate.
	Missing time.Duration `json:",omitempty"` // How long some of its voters have been missing.
	Unseen  time.Duration `json:",omitempty"` // For how long, of that, no planner has found any.
	Gone    time.Duration `json:",omitempty"` // How long it has been both removed and dead.

	// How long its voter of one range has proved itself to no leader.
	Unproven   time.Duration  `json:",omitempty"`
	UnprovenIn ranges.RangeID `json:",omitempty"`
}

// resumeCountdowns continues the countdowns that were loaded from the system range.
func (c *Coordinator) resumeCountdowns(now clock.Time) {
	resumed := c.Memory.makeUp(now, c.countdowns, c.deadAfter())
	for _, m := range c.memberList.Members {
		n, saved := c.nodes[m.ID], resumed[m.ID]
		if saved.Suspect > 0 {
			// It counts as silent sooner than others, but not before it could have reported.
			n.heard = now.Add(-min(saved.Suspect, suspectAfter-freshFor))
			if mutant.On("waiting-counts-against-all") {
				n.heard = now.Add(-saved.Suspect)
			}
			n.wellAt, n.inherited = now.Add(-saved.Suspect), true
			if saved.Suspect > c.deadAfter() { // Only the wait for a zone counts that far.
				n.zoneLostAt = now
			}
		}
		if m.Gone() {
			n.goneAt = now.Add(-saved.Gone)
		}
		if saved.Missing > 0 {
			c.planner.Inherit(now, m.ID, saved.Missing, saved.Unseen)
		}
		if saved.Unproven > 0 && !mutant.On("planner-change-ends-outage") {
			c.planner.InheritUnproven(now, m.ID, saved.UnprovenIn, saved.Unproven)
		}
	}
}

// currentCountdowns returns the countdowns to save. They are rounded, and stop at dead-after, so
// that they change rarely.
func (c *Coordinator) currentCountdowns() map[ranges.NodeID]countdown {
	now, current := c.Env.Now(), map[ranges.NodeID]countdown{}
	step := report.Interval / 2
	if now.Sub(c.began) < suspectAfter {
		step = PlanInterval // Otherwise a series of short tenures would lose most of its time to rounding.
	}
	settings, deadAfter := c.memberList.Settings(), c.deadAfter()
	round := func(d time.Duration) time.Duration { return min(d, deadAfter).Truncate(step) }
	goneStep := settings.ForgetAfter / 16
	for _, m := range c.memberList.Members {
		if m.Gone() {
			current[m.ID] = countdown{Gone: now.Sub(c.nodes[m.ID].goneAt).Truncate(goneStep)}
			continue
		}
		missing, unseen := c.planner.MissingFor(now, m.ID)
		cd := countdown{Missing: round(missing), Unseen: unseen.Truncate(step)}
		if in, d := c.planner.UnprovenFor(now, m.ID); d >= step {
			cd.Unproven, cd.UnprovenIn = d.Truncate(step), in
		}
		n := c.nodes[m.ID]
		troubled := (n.trouble != health.OK || n.inherited || c.overdue(now, n)) && !mutant.On("short-countdown-dropped")
		if suspect := now.Sub(n.wellAt); suspect > freshFor || troubled {
			cd.Suspect = round(suspect)
			if n.awaited(now, &settings) {
				cd.Suspect = suspect.Truncate(step)
			}
		}
		if cd != (countdown{}) && !m.Dead && !m.Removed {
			current[m.ID] = cd
		}
	}
	return current
}

// saveCountdowns writes the countdowns to the system range if they have changed. After a failure,
// the next call tries again.
func (c *Coordinator) saveCountdowns(ctx context.Context) {
	c.mu.Lock()
	c.judgeTrouble() // Reports have come since the last plan, and this save may be the only one of a tenure.
	for _, n := range c.nodes {
		n.noteWell(c.warm)
	}
	current := c.currentCountdowns()
	skip := maps.Equal(current, c.countdowns) || c.Env.Now().Sub(c.lastTick) > report.Interval // This process was paused.
	c.mu.Unlock()
	if skip {
		return
	}
	if c.system.store(ctx, countdownsKey, current) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.countdowns = current
	}
}

func (c *Coordinator) deadAfter() time.Duration {
	return max(c.memberList.Settings().DeadAfter, suspectAfter)
}
