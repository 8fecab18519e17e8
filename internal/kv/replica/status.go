package replica

import "github.com/drover-kv/drover/internal/base/ranges"

// A Status is where a replica stands in its range's log, for checks and debugging.
type Status struct {
	ID              ranges.ReplicaID
	Desc            *ranges.Descriptor
	Term            ranges.Term
	Commit, Applied ranges.Index
	Hold            ranges.Index // Entries after this are kept for other replicas.
	InDoubt         bool         // Its disk may be an old one, and it has yet to catch up.
}

// Status returns the replica's status, and changes nothing.
func (r *Replica) Status() Status {
	return Status{ID: r.id, Desc: r.state.Desc, Term: r.term, Commit: r.commit, Applied: r.state.Applied, Hold: r.hold, InDoubt: r.inDoubt()}
}
