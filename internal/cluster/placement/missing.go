package placement

import (
	"iter"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A voter is missing when its leader says that it does not keep up: either of that one
// voter, in the range's report, or of its whole node. The planner times each absence across
// changes of leader, and replaces a voter that has been missing for dead-after.

// An absence is a voter that is missing.
type absence struct {
	node    *node
	verdict health.Verdict
	since   clock.Time
}

// absences sums up those of one node's voters.
type absences struct {
	total     int
	byVerdict [health.Verdicts]int
	since     clock.Time // Since when total has not been zero.
	nextLook  clock.Time
}

// An inheritance says since when earlier planners found voters missing on a node, and until when this one takes their word.
type inheritance struct{ since, until clock.Time }

func (i inheritance) holds(now clock.Time) bool { return now < i.until }

// An unprovenVoter is a node's voter of one range, which no report has had as OK for some time.
type unprovenVoter struct {
	of    ranges.RangeID
	since clock.Time
}

// inheritFor is how long a new planner takes the voters that it finds missing for those
// that its predecessor knew of. A leader that was elected with it needs health.Limit to
// reach a verdict, and then has to report it.
const inheritFor = 2 * health.Limit

// unprovenFor is longer than one leader takes to reach a verdict, and to report it.
const unprovenFor = health.Limit + health.Recovery

// SetDeadAfter says how long a voter may be missing before it is replaced.
func (p *Planner) SetDeadAfter(d time.Duration) { p.deadAfter = d }

// SetVerdicts says which nodes an observer finds in trouble. They hold for the voters
// there of the ranges that the observer leads.
func (p *Planner) SetVerdicts(observer ranges.NodeID, verdicts ranges.NodeVerdicts) {
	n := p.node(observer)
	for _, v := range slices.Concat(n.verdicts, verdicts) {
		if subject := p.byID[v.Node]; subject != nil && n.verdicts.On(v.Node) != verdicts.On(v.Node) {
			subject.stale = len(subject.ranges)
		}
	}
	n.verdicts = verdicts
}

// Inherit says that, by earlier planners' count, a node has had voters missing for d, although they have found none for
// the last unseen of it. They and this one share one inheritFor, or a series of short tenures would never end it.
func (p *Planner) Inherit(now clock.Time, id ranges.NodeID, d, unseen time.Duration) {
	p.node(id).inherited = inheritance{since: now.Add(-d), until: now.Add(inheritFor - unseen)}
}

// MissingFor returns what Inherit takes.
func (p *Planner) MissingFor(now clock.Time, id ranges.NodeID) (d, unseen time.Duration) {
	switch n := p.byID[id]; {
	case n == nil:
	case n.absences.total > 0:
		return now.Sub(n.absences.since), 0
	case n.inherited.holds(now):
		return now.Sub(n.inherited.since), inheritFor - n.inherited.until.Sub(now)
	}
	return 0, 0
}

// InheritUnproven says that, by an earlier planner's count, a node's voter of a range has proved itself to no leader for d.
func (p *Planner) InheritUnproven(now clock.Time, id ranges.NodeID, of ranges.RangeID, d time.Duration) {
	p.node(id).unproven, p.inheritUntil = unprovenVoter{of, now.Add(-d)}, now.Add(inheritFor)
}

// UnprovenFor returns what InheritUnproven takes. It stops at the time that makes a voter missing.
func (p *Planner) UnprovenFor(now clock.Time, id ranges.NodeID) (of ranges.RangeID, d time.Duration) {
	if v, ok := p.longestUnproven(now, p.byID[id]); ok {
		return v.of, min(now.Sub(v.since), unprovenFor)
	}
	return 0, 0
}

// longestUnproven returns the one voter on n whose time goes to the next planner. One for each range could be
// thousands, and one keeps the cluster from seeming healthy. When it has proved itself, the next to be reported takes its place.
func (p *Planner) longestUnproven(now clock.Time, n *node) (_ unprovenVoter, ok bool) {
	if n == nil || n.unproven.of == 0 {
		return unprovenVoter{}, false
	}
	ri := p.ranges[n.unproven.of]
	if ri == nil || ri.reportedBy == nil { // It is inherited.
		return n.unproven, now < p.inheritUntil
	}
	since, ok := ri.unproven[n.ID]
	return n.unproven, ok && since == n.unproven.since
}

// MissingOn returns how many of a node's voters are missing, and the commonest reason.
func (p *Planner) MissingOn(id ranges.NodeID) (voters int, why health.Verdict) {
	n := p.byID[id]
	if n == nil {
		return 0, health.OK
	}
	counts := n.absences.byVerdict[:]
	return n.absences.total, health.Verdict(slices.Index(counts, slices.Max(counts)))
}

// MissingFrom returns a range's missing voters.
func (p *Planner) MissingFrom(id ranges.RangeID) (missing ranges.NodeVerdicts) {
	if ri := p.ranges[id]; ri != nil {
		for _, a := range ri.absences {
			missing = append(missing, ranges.NodeVerdict{Node: a.node.ID, Verdict: a.verdict})
		}
	}
	return missing
}

// LedBy yields the ranges that a node was last heard to lead.
func (p *Planner) LedBy(id ranges.NodeID) iter.Seq[ranges.RangeID] {
	return func(yield func(ranges.RangeID) bool) {
		for _, ri := range p.node(id).ranges {
			if ri.Leader == id && !yield(ri.Desc.ID) {
				return
			}
		}
	}
}

// timeUnproven takes the verdicts of a leader's report. A leader needs health.Limit to find a voter missing, so leaders
// that change sooner would never do so. A voter that has proved itself to none of them for unprovenFor is Silent.
func (p *Planner) timeUnproven(ri *rangeInfo, verdicts ranges.NodeVerdicts) ranges.NodeVerdicts {
	if ri == p.system {
		return verdicts // Its leader is the planner, and leaves a voter with a full disk Unproven.
	}
	var unproven map[ranges.NodeID]clock.Time
	verdicts = slices.Clone(verdicts)
	for i, v := range verdicts {
		n := p.byID[v.Node]
		if v.Verdict == health.OK || !ri.nodes.has(n) {
			continue
		}
		since, was := ri.unproven[v.Node]
		if !was {
			since = p.now
		}
		if longest, ok := p.longestUnproven(p.now, n); ok && longest.of == ri.Desc.ID {
			since = longest.since
		} else if !ok || since < longest.since {
			n.unproven = unprovenVoter{ri.Desc.ID, since}
		}
		if unproven == nil {
			unproven = map[ranges.NodeID]clock.Time{}
		}
		unproven[v.Node] = since
		if v.Verdict == health.Unproven && p.now.Sub(since) >= unprovenFor {
			verdicts[i].Verdict = max(ri.Voters.On(v.Node), health.Silent) // An earlier leader may have known more.
		}
	}
	ri.unproven = unproven
	return verdicts
}

// countUnjudged follows a report of ri. An Unproven voter keeps its earlier verdict, but a new planner has
// none. So it cannot vouch for a range until one report has had a verdict on each voter, or on its node.
func (p *Planner) countUnjudged(ri *rangeInfo) {
	if ri.judged || ri.leader == nil {
		return
	}
	ri.judged = !slices.ContainsFunc(ri.Voters, func(v ranges.NodeVerdict) bool {
		return v.Verdict == health.Unproven && ri.leader.verdicts.On(v.Node) == health.OK
	})
	recount(&p.unjudged, &ri.unjudged, !ri.judged)
}

// findAbsences brings those of ri up to date.
func (p *Planner) findAbsences(ri *rangeInfo) {
	var found []absence
	for i, r := range ri.Desc.Replicas {
		a, was := ri.absenceOf(ri.nodes[i])
		if verdict := p.verdictOn(ri, ri.nodes[i]); verdict != health.Unproven {
			a.verdict = verdict
		}
		if !r.Role.InNewSet() || !a.verdict.Missing() {
			continue
		}
		if !was {
			a.node, a.since = ri.nodes[i], p.now
			if a.node.inherited.holds(p.now) {
				a.since = a.node.inherited.since
			}
		}
		found = append(found, a)
		a.count(+1)
	}
	for _, a := range ri.absences {
		a.count(-1)
	}
	ri.absences = found
}

// count adds a to its node's sums, or with a sign of -1 takes it out of them.
func (a absence) count(sign int) {
	sum := &a.node.absences
	if sum.total == 0 || a.since < sum.since {
		sum.since = a.since
	}
	sum.total += sign
	sum.byVerdict[a.verdict] += sign
}

// watchAbsences has the ranges of n looked at again, now and then, while some of its voters
// may have been missing for dead-after.
func (p *Planner) watchAbsences(n *node) {
	if sum := &n.absences; sum.total > 0 && !n.Awaited && p.now.Sub(sum.since) > p.deadAfter && p.now >= sum.nextLook && n.stale == 0 {
		n.stale, sum.nextLook = len(n.ranges), p.now.Add(searchPause)
	}
}

// verdictOn returns what the leader of ri says of its voter on n, or what its followers say of the leader's own disk.
func (p *Planner) verdictOn(ri *rangeInfo, n *node) health.Verdict {
	if ri.leader == nil {
		return health.Unproven
	}
	// The system range is replicated to full disks too.
	if v := ri.leader.verdicts.On(n.ID); v != health.OK && (v != health.DiskFull || ri != p.system) {
		return v
	}
	if n == ri.leader {
		// A node reports the full disks of its peers, and not its own.
		findsFull := func(other *node) bool { return other.Health == Live && other.verdicts.On(n.ID) == health.DiskFull }
		if ri != p.system && slices.ContainsFunc(ri.nodes.all(), findsFull) {
			return health.DiskFull
		}
		return health.OK
	}
	if ri.reportedBy != ri.leader {
		return health.Unproven
	}
	return ri.Voters.On(n.ID)
}

func (ri *rangeInfo) absenceOf(n *node) (absence, bool) {
	if i := slices.IndexFunc(ri.absences, func(a absence) bool { return a.node == n }); i >= 0 {
		return ri.absences[i], true
	}
	return absence{}, false
}

// lost reports whether the replica of ri on n has been given up on, and must be replaced.
func (p *Planner) lost(ri *rangeInfo, n *node) bool {
	a, missing := ri.absenceOf(n)
	return n.Health == Dead || (missing && !n.Awaited && p.now.Sub(a.since) > p.deadAfter)
}
