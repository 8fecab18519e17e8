package placement

import "github.com/drover-kv/drover/internal/base/ranges"

// Merges is a planner, for the coordinator that orders merges.
type Merges Planner

// AtRest returns the report of a range that needs nothing, has nothing under way, and takes no writes.
func (m *Merges) AtRest(id ranges.RangeID) (_ ranges.Report, atRest bool) {
	ri := m.ranges[id]
	if ri == nil {
		return ranges.Report{}, false
	}
	waits := ri.queue == settled || ri.queue == straying || ri.queue == parked && m.members < m.copies
	return ri.Report, waits && !ri.unavailable && ri.reportedBy == ri.leader && ri.WritesPerS == 0 && !ri.Desc.Generation.JustMerged()
}

// Room returns how many merges may begin now, of at most so many. Each move under way takes the place of one.
func (m *Merges) Room(most int) int {
	if m.paused || m.overloaded || m.unavailable > 0 || !m.wasComplete {
		return 0
	}
	return most - m.running - m.reserved
}

// Forget takes out a range that has ended.
func (m *Merges) Forget(id ranges.RangeID) {
	p := (*Planner)(m)
	ri := p.ranges[id]
	if ri == nil {
		return
	}
	goal := p.account(ri, -1)
	for _, n := range goal.all() {
		n.peers.link(n, goal, -1)
	}
	for _, a := range ri.absences {
		a.count(-1)
	}
	p.copysets.unfile(ri.copyset)
	p.enqueue(ri, settled)
	p.rising.stop(&ri.rising)
	p.warmingUp.stop(&ri.warmingUp)
	p.largest.note(ri.Bytes, 0)
	recount(&p.unavailable, &ri.unavailable, false)
	recount(&p.underReplicated, &ri.underReplicated, false)
	recount(&p.unhealed, &ri.unhealed, false)
	recount(&p.out, &ri.onlyOut, false)
	recount(&p.unjudged, &ri.unjudged, false)
	p.crowded[ri.crowding]--
	p.exposed[ri.exposure]--
	p.cover.count(ri.Desc, -1)
	ri.Desc = &ranges.Descriptor{ID: id}
	p.indexByNode(ri)
	delete(p.ranges, id)
}
