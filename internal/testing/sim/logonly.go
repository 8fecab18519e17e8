package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// FirstLaggingSeed begins the seeds, of any kind of run, in which voters often fall behind the log and are then needed.
const FirstLaggingSeed = 1_000_000_000_000

// lag gives a world short logs, long snapshots, and nodes that fail in turn.
func (p *profile) lag(d dice) {
	p.initialVoters, p.valueBytes, p.lingering = ranges.Copies, 600, oneOf(d, 0.4, 0.49)
	p.log.SegmentBytes, p.log.RetentionBytes, p.log.LimitBytes = 4<<10, 4<<10, 16<<10
	p.transferStep, p.think, p.longest, p.lull = 200*ms, d.between(50*ms, 200*ms), 8*time.Second, min(p.lull, 5*time.Second)
	p.deadAfter = oneOf(d, p.deadAfter, 15*time.Second)
	for range len(p.faults) {
		p.faults = append(p.faults, fault{"relay", relay})
	}
}

// relay takes a node away, and another as it returns, and so on.
func relay(n *node) func() {
	c, heal := n.c, oneOf(n.c.dice, kill, kill, crash, isolate, pause)(n)
	c.after(c.between(2*time.Second, 4*time.Second), func() {
		if heal != nil && c.noisy {
			heal()
			heal = relay(pick(c.dice, n.others()))
		}
	})
	return func() {
		heal()
		heal = nil
	}
}

// hasWithData reports whether a replica has synced an entry, in a log that it did not skip to.
func (r *rangeLedger) hasWithData(id ranges.ReplicaID, index ranges.Index, term ranges.Term) bool {
	for later, through := range r.disk(id).through {
		if later >= term && through >= index && !r.disk(id).skipped { // A snapshot may have taken it past the entry's term.
			return true
		}
	}
	return false
}

func (r *rangeLedger) anySkipped() bool {
	return slices.ContainsFunc(r.latest().Replicas, func(rep ranges.Replica) bool { return r.disk(rep.ID).skipped })
}

// noteSkip takes a voter that has skipped for one that has lost its data. If it is the second, the loss of any one disk must
// still leave a copy that reaches its log.
func (p *process) noteSkip(r *rangeLedger, self ranges.ReplicaID) {
	g := p.log.Lookup(r.id)
	term, _ := g.Term(g.Truncated())
	r.disk(self).skipped = false
	holders := slices.DeleteFunc(slices.Clone(r.latest().Replicas), func(rep ranges.Replica) bool { return !r.hasWithData(rep.ID, g.Truncated(), term) })
	if r.anySkipped() && len(holders) < 2 {
		p.c.violated(Durable, "%v is the second voter of %v to skip, to entry %d, which only %v have with their data", p.id, r.latest(), g.Truncated(), holders)
	}
	r.disk(self).skipped = true
	p.losses = append(p.losses, loss{of: r, replica: self, needs: g.Truncated()})
}

// checkChange requires that a newly committed split or step of a move be with a majority that has data.
func (l *ledger) checkChange(r *rangeLedger, e *raftpb.Entry, since ranges.Generation) {
	if !r.anySkipped() {
		return
	}
	if e.GetType() == raftpb.EntryNormal {
		command, _ := statemachine.Decode(e.Data)
		_, merges := command.(statemachine.Merge)
		if _, splits := command.(statemachine.Split); !splits && !merges {
			l.c.count("commit-while-log-only")
			return
		}
	}
	has := func(rep ranges.Replica) bool {
		return r.hasWithData(rep.ID, ranges.Index(e.GetIndex()), ranges.Term(e.GetTerm()))
	}
	if !slices.ContainsFunc(r.descs, func(d *ranges.Descriptor) bool { return d.Generation >= since && majorities(d, has) }) {
		l.c.violated(Durable, "entry %d changes %v, and commits with the help of a voter that has only a log", e.GetIndex(), r.latest())
	}
}
