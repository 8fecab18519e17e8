package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/instant"
	"github.com/drover-kv/drover/internal/kv/replica/expiry"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A tenure is a term in which a replica has served, and after which it still has all that its range had shown.
// The zero tenure is none.
type tenure struct {
	term   ranges.Term
	origin expiry.Origin
}

// tenure is none while a split or a merge is in the log: followers may have applied that, and serve the new ranges.
func (l *leadership) tenure() tenure {
	if !l.Serving || l.merger.Holds() && !mutant.On("instant-across-merge") || l.split.Keeps() != l.Desc().Span && !mutant.On("instant-across-split") {
		return tenure{}
	}
	return tenure{l.State.AppliedTerm, l.expiry.Origin()}
}

// A Witness is a replica, for package instant.
type Witness Replica

// holds reports whether the node holds, and sees that the replica goes on afterwards.
func (w *Witness) holds() bool {
	return w.env.HeldUntil != 0 && !w.Timer.Due(w.env.HeldUntil) && !mutant.On("instant-without-a-hold")
}

// Claim adds the replica to share, unless another must know better.
func (w *Witness) Claim(share *instant.Share) {
	last := w.served
	if w.lead.serves() {
		last = w.lead.tenure()
	}
	switch {
	case w.life != alive || w.logOnly:
	case last.term != 0 && w.Term <= last.term+1:
		share.Add(w.State, last.term, last.origin.Estimate(w.Peers.Agreed(share.At)))
	case w.State.Newborn() && !w.State.Dated(): // Only a leader can tell how old the deadlines are.
		share.Add(w.State, statemachine.Birth.Term, 0)
	}
}

// Ballot returns false if the replica may have forgotten a vote.
func (w *Witness) Ballot() (instant.Ballot, bool) {
	stands := (w.role == raft.StateCandidate || w.role == raft.StateLeader) && w.State.AppliedTerm < w.Term
	b := instant.Ballot{Range: w.Range(), Replica: w.Self, Vote: w.Vote, Term: w.Term, Stands: stands}
	return b, w.life == alive && (!w.doubt.Active() || mutant.On("instant-counts-doubted-voter"))
}
