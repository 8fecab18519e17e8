package replica

import (
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// In Raft only a leader says how far the log has committed. Replicas without a leader also tell each other.

// adoptChange is adoptCommit, if the log may hold a change of membership that this
// replica does not know to have committed.
//
// Without it a range can deadlock with all but its leader up: only a demoted voter
// knows that the joint configuration ended, so it cannot campaign, while the others
// still need its vote and have a shorter log.
func (r *Replica) adoptChange(from ranges.ReplicaID, hint wire.Extra) {
	if r.Commit < r.lastChange && !mutant.On("no-commit-with-votes") {
		r.adoptCommit(from, hint)
	}
}

// adoptCommit learns from a replica that does not lead how far the log committed.
func (r *Replica) adoptCommit(from ranges.ReplicaID, hint wire.Extra) {
	if hint.Commit <= r.Commit {
		return
	}
	r.handleReady()
	if term, ok := r.Log.Term(hint.Commit); !ok || term != hint.CommitTerm || r.lead != nil || r.support.active() {
		return
	}
	// The term rises with the commit index, for the reason given on statemachine.State.Term.
	r.raft.AdoptCommit(from, max(r.Term, hint.Term), hint.Commit)
	r.handleReady()
}
