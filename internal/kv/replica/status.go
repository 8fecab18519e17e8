package replica

import "github.com/drover-kv/drover/internal/base/ranges"

// A Status is where a replica stands in its range's log, for checks and debugging.
type Status struct {
	ID              ranges.ReplicaID
	Desc            *ranges.Descriptor
	Term            ranges.Term
	Commit, Applied ranges.Index
	Hold            ranges.Index       // Entries after this are kept for other replicas.
	InDoubt         bool               // Its disk may be an old one, and it has yet to catch up.
	Busiest         map[string]float64 // Requests a second by key, as far as a leader has sampled them.
}

// Status returns the replica's status, and changes nothing.
func (r *Replica) Status() Status {
	return Status{
		ID: r.Self, Desc: r.State.Desc, Term: r.Term, Commit: r.Commit, Applied: r.State.Applied, Hold: r.hold, InDoubt: r.doubt.Active(),
		Busiest: r.reader.traffic.Busiest(),
	}
}

// Behind reports whether the replica has no leader, or has yet to apply what that has said to have committed.
func (r *Replica) Behind() bool {
	return r.life == alive && !r.lead.serves() && (!r.Follows() || r.State.Applied < r.leaderCommit)
}

// Follows reports whether the replica supports a leader whose node is alive.
func (r *Replica) Follows() bool { return r.support.active() }

// Report returns what the replica knows of its range. Only a leader knows rates.
func (r *Replica) Report() ranges.Report {
	report := ranges.Report{Route: r.Route(), Bytes: r.State.Size.Credible()}
	if l := r.lead; l != nil {
		report.WritesPerS, report.ReadsPerS, report.Stuck = l.meter.WritesPerS(), l.meter.ReadsPerS(), l.move.Stuck()
		report.Commits, report.Voters = l.health.Commits(), l.health.Verdicts()
		if l.transfer.Lingers() {
			report.Stuck = ranges.AwaitsWarmth
		}
	}
	return report
}
