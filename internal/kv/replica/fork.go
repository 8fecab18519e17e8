package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A range's history forks when a voter that has forgotten a write helps to elect a leader that lacks it. Doubt prevents
// that, unless an operator trusts an old disk, or a machine is put back with its memory. A replica from the other branch
// must not go on as if the two were one. So it checks one thing, of each leader and each snapshot: do they have other
// entries where it has committed ones, or where the terms are the same? Raft would not notice the second, which takes a
// term with two leaders. How the terms began shows it: see statemachine.Openings.

// ErrForked is wrapped, with ErrUnreadable, by the panic of a replica that is about to lose entries which
// may have been confirmed. Its store must be kept as it is, and never run again.
var ErrForked = errors.New("another disk has forgotten writes, and the cluster has gone on without them")

const (
	// noEntries, as a Sum's After, asks only how the terms began.
	noEntries = ^ranges.Index(0)

	// compareEvery is how often a replica asks its leader that, until it has an answer. It follows meanwhile.
	compareEvery = time.Second
)

// A junction is where a leader's log joins this replica's.
type junction struct {
	leader   ranges.ReplicaID
	term     ranges.Term
	had      ranges.Index // The log's last entry before this leader's first append.
	at       ranges.Index // The last entry that was taken for the leader's without having come from it.
	compared ranges.Index // Through here the terms are known to begin alike.
	askAt    clock.Time
}

func (r *Replica) forked(format string, args ...any) {
	panic(unusable{fmt.Errorf("%w: %v %s", ErrForked, r, fmt.Sprintf(format, args...))})
}

// checkAgrees takes an append from the present leader, before Raft does.
func (r *Replica) checkAgrees(m *raftpb.Message) {
	index, term := ranges.Index(m.GetIndex()), ranges.Term(m.GetLogTerm())
	for i := 0; index <= r.Commit; i++ {
		// Of an entry that has been truncated, the log knows only that its term is no later than the next ones'.
		if own, ok := r.Log.Term(max(index, r.Log.Truncated())); ok && term != 0 && own != term && (own < term || index >= r.Log.Truncated()) {
			r.forked("has entry %d of term %d, and its leader one of term %d", index, own, term)
		}
		if i == len(m.Entries) {
			return
		}
		index, term = index+1, ranges.Term(m.Entries[i].GetTerm())
	}
}

// askOpenings takes the same append, and asks its sender how the terms began, as far as Raft will take the two logs for one.
// That is in memory, so an ordinary election reads no old entries.
func (r *Replica) askOpenings(leader ranges.ReplicaID, m *raftpb.Message) {
	j, index := &r.junction, ranges.Index(m.GetIndex())
	if own, ok := r.Log.Term(index); index >= r.Commit && (!ok || own != ranges.Term(m.GetLogTerm())) {
		return // Raft will refuse it.
	}
	if term := ranges.Term(m.GetTerm()); j.leader != leader || j.term != term {
		*j = junction{leader: leader, term: term, at: max(index, r.Commit), had: r.Log.Last()}
	}
	for _, e := range m.Entries {
		index := ranges.Index(e.GetIndex())
		if own, _ := r.Log.Term(index); index > j.had || own != ranges.Term(e.GetTerm()) {
			break
		}
		j.at = max(j.at, index)
	}
	if j.at > max(j.compared, statemachine.BirthIndex) && r.env.Now() >= j.askAt {
		j.askAt = r.env.Now().Add(compareEvery)
		r.sendTo(leader, wire.Message{Kind: wire.KindAskSum, Sum: &wire.Sum{Term: j.term, After: noEntries, Through: j.at}})
	}
}

// tellOpenings answers a follower's KindAskSum. One that gets no answer asks again.
func (r *Replica) tellOpenings(to ranges.ReplicaID, s wire.Sum) {
	if r.lead == nil || s.Term != r.Term {
		return
	}
	s.Lacks = s.Through > r.Log.Last()
	if !s.Lacks {
		openings, err := r.openings(s.Through)
		if err != nil || r.sumForOldPeer(&s) != nil {
			return
		}
		s.Openings = string(openings.Append(nil))
	}
	r.sendTo(to, wire.Message{Kind: wire.KindSum, Sum: &s})
	r.reassure(to) // A follower that runs 0.2.0 may have dropped an append until it had this.
}

func (r *Replica) heardOpenings(from ranges.ReplicaID, s wire.Sum) {
	j := &r.junction
	if from != j.leader || s.Term != j.term || s.Term < r.Term || s.Through > r.Log.Last() {
		return
	}
	if s.Lacks {
		r.forked("has committed entry %d, and its leader's log ends before that", s.Through)
	}
	encoded := codec.NewReader([]byte(s.Openings))
	theirs := statemachine.ReadOpenings(encoded)
	own, err := r.openings(s.Through)
	if err != nil || encoded.Close() != nil {
		return
	}
	if term, found := own.Conflict(theirs, s.Through); found {
		r.forked("has other entries than its leader at the start of term %d", term)
	}
	j.compared = max(j.compared, s.Through)
}

// CheckReplaceable must come before a snapshot replaces the replica.
func (r *Replica) CheckReplaceable(snapshot *statemachine.State) {
	if snapshot.Desc.Generation.Recovery() != r.State.Desc.Generation.Recovery() {
		return // A recovery has started the log afresh.
	}
	theirs := snapshot.Openings()
	if term, ok := r.Log.Term(r.Commit); ok && theirs.Deny(snapshot.Applied, r.Commit, term) {
		r.forked("has committed entry %d of term %d, and the others one of another term", r.Commit, term)
	}
	own, err := r.openings(r.Log.Last())
	if err != nil {
		own = r.State.Openings()
	}
	if term, found := own.Conflict(theirs, r.Log.Last()); found {
		r.forked("has other entries than the others at the start of term %d", term)
	}
}

// openings returns those of the applied entries, and of the log's as far as through.
func (r *Replica) openings(through ranges.Index) (statemachine.Openings, error) {
	all, before := r.State.Openings(), r.State.AppliedTerm
	for i := r.State.Applied + 1; i <= through; i++ {
		term, _ := r.Log.Term(i)
		if all.Wants(i, term, before) {
			entries, err := r.Log.Entries(i, i+1, 0)
			if err != nil {
				return nil, err
			}
			all = all.Add(i, term, before, entries[0].Data)
		}
		before = term
	}
	return all, nil
}
