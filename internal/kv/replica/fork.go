package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A range's history forks when a voter that has forgotten a write helps to elect a leader that lacks it. Both branches
// may then hold confirmed writes, so Raft must not overwrite one with the other. A replica knows of a fork if its leader
// contradicts a committed entry. It cannot know which of its later entries have committed, so it guards all of
// them once the node has found that another voter ran from an old copy. See journal/bugs/forked-log-is-overwritten.md.

// ErrForked is wrapped, with ErrUnreadable, by the panic of a replica that is about to lose entries which
// may have been confirmed. Its store must be kept as it is, and never run again.
var ErrForked = errors.New("another disk has forgotten writes, and the cluster has gone on without them")

// cutMemory is how long after a leader has cut the log that may prove to have been a fork.
const cutMemory = time.Minute

// A replica that is removed and not guarded, or that awaits a snapshot, keeps its log for openingsWait,
// unless a member that can tell has answered.
const (
	openingsWait     = 1500 * time.Millisecond
	askOpeningsEvery = 200 * time.Millisecond
)

// A snapshotWait is how long offers are refused for the sake of an answer. It holds for the log as it
// was, and for offers that follow soon: the snapshot may never come, and the history may fork afterwards.
type snapshotWait struct {
	until  clock.Time
	last   ranges.Index // The end of the log.
	lapses uint8        // Each doubles waitHolds, or offers that come rarely would all be refused.
}

const waitHolds = 10 * time.Second

// Suspected reports whether a node of the range has run from an old copy of its disk, although it may have left since.
func (r *Replica) Suspected() bool { return r.suspected || r.listsSuspect() }

func (r *Replica) listsSuspect() bool { return r.listsAny(r.env.Suspects) }

func (r *Replica) listsAny(nodes []ranges.NodeID) bool {
	return slices.ContainsFunc(r.state.Desc.Replicas, func(other ranges.Replica) bool { return slices.Contains(nodes, other.Node) })
}

// Guard must follow a change to Shared.Suspects. The guard lasts until the replica has caught up with a leader.
func (r *Replica) Guard() {
	// After a crash the applied descriptor may be from before the suspect joined.
	r.guardAgain = len(r.env.Suspects) > 0 && r.Replaying()
	if !r.listsSuspect() {
		return
	}
	r.suspected = true
	if _, leads := r.Leads(); leads {
		return
	}
	if r.cutAt != 0 && r.env.Now().Sub(r.cutAt) < cutMemory {
		r.forked("has just had its log cut")
	}
	r.guard = r.log.Last()
	r.askSum()
}

func (r *Replica) forked(what string) {
	panic(unusable{fmt.Errorf("%w: %v %s", ErrForked, r, what)})
}

// checkAgrees takes a message from the present leader, before Raft does.
func (r *Replica) checkAgrees(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgApp {
		return
	}
	index, term := ranges.Index(m.GetIndex()), ranges.Term(m.GetLogTerm())
	for i := 0; index <= r.log.Last(); i++ {
		// Of an entry that has been truncated, the log knows only that its term is no later than the next ones'.
		if own, ok := r.log.Term(max(index, r.log.Truncated())); ok && term != 0 && own != term && (own < term || index >= r.log.Truncated()) {
			if index <= max(r.commit, r.guard) {
				r.forked(fmt.Sprintf("has entry %d of term %d, and its leader one of term %d", index, own, term))
			}
			r.cutAt = r.env.Now()
			return
		}
		if i > 0 && r.compares() {
			r.checkSame(m.Entries[i-1])
		}
		if i == len(m.Entries) {
			return
		}
		index, term = index+1, ranges.Term(m.Entries[i].GetTerm())
	}
}

const cannotTell = "is to be replaced, and cannot tell whether the others have its entries"

// AwaitsSnapshot takes an offer that could be admitted, and reports whether that must wait. Until an upgrade is finished a
// snapshot does not say how its terms began, so the members are asked, with each offer. A voter is offered
// a repair, which can wait for the answer, or a rescue, which cannot.
func (r *Replica) AwaitsSnapshot(o wire.Offer) bool {
	if r.allAnswer() || !r.sameLog(o.Desc) {
		return false
	}
	r.askOpenings(ofAnyMember, slices.DeleteFunc(slices.Clone(o.Desc.Replicas), func(m ranges.Replica) bool { return m.ID == r.id })...)
	w, now := &r.snapshotWait, r.env.Now()
	if w.until == 0 || w.last != r.log.Last() {
		*w = snapshotWait{until: now.Add(openingsWait), last: r.log.Last()}
	} else if now.Sub(w.until) > waitHolds<<w.lapses {
		w.until, w.lapses = now.Add(openingsWait), w.lapses+1
	}
	return o.Priority == ranges.Repair && now < w.until
}

// CheckReplaceable must come before a snapshot replaces the replica.
func (r *Replica) CheckReplaceable(snapshot *statemachine.State) {
	if r.sameLog(snapshot.Desc) {
		r.checkOneHistory(snapshot.Openings(), snapshot.Applied)
	}
	if own, ok := r.log.Term(snapshot.Applied); r.guard == 0 || ok && own == snapshot.AppliedTerm {
		return // In the second case the log keeps the entries that follow.
	}
	if !r.sameLog(snapshot.Desc) || !r.coveredBy(snapshot.Openings(), snapshot.Applied) {
		r.forked(cannotTell)
	}
}

// AwaitsRemoval takes proof of the replica's removal, and reports whether that must wait. A guarded log
// first asks the range's members how their terms began. Each that answers repeats the proof.
// Any other asks too, and is removed at once, but is not retired for a moment: see AwaitsOpenings.
func (r *Replica) AwaitsRemoval(proof *ranges.Descriptor) bool {
	if r.guard == 0 {
		if r.sameLog(proof) {
			r.retireAt = r.env.Now().Add(openingsWait)
			r.askRemoversAt = 0 // It may have asked while it was guarded.
			r.askRemovers(proof, askOpeningsEvery)
		}
		return false
	}
	if !r.allAnswer() || !r.sameLog(proof) {
		r.forked(cannotTell)
	}
	r.askRemovers(proof, glanceEvery)
	return true
}

// AwaitsOpenings reports whether a removed replica must keep its log, since an answer may yet show a fork.
// It asks again meanwhile: a node that has just started may hear of a removal before it can reach the members.
func (r *Replica) AwaitsOpenings(proof *ranges.Descriptor) bool {
	if r.env.Now() >= r.retireAt {
		return false
	}
	r.askRemovers(proof, askOpeningsEvery)
	return true
}

func (r *Replica) askRemovers(proof *ranges.Descriptor, every time.Duration) {
	if now := r.env.Now(); now >= r.askRemoversAt {
		r.askRemoversAt = now.Add(every)
		r.askOpenings(ofRemovers, proof.Replicas...)
	}
}

// A Sum of term zero asks how the terms began. Its After says who is to answer, and comes back in the answer.
const (
	ofRemovers  ranges.Index = 0 // Only a member that has applied the asker's removal, and so all that committed before.
	ofAnyMember              = noEntries
)

func (r *Replica) askOpenings(of ranges.Index, members ...ranges.Replica) {
	for _, member := range members {
		r.env.Send(member.Node, wire.Message{Kind: wire.KindAskSum, Range: r.Range(), From: r.id, To: member.ID, Sum: &wire.Sum{After: of}})
	}
}

func (r *Replica) tellOpenings(to ranges.Replica, asked wire.Sum) {
	if asked.After == ofRemovers && !r.state.Desc.Removed(to.ID) {
		return
	}
	sum := &wire.Sum{After: asked.After, Through: r.state.Applied, Openings: string(r.state.Openings().Append(nil))}
	r.env.Send(to.Node, wire.Message{Kind: wire.KindSum, Range: r.Range(), From: r.id, To: to.ID, Sum: sum})
}

func (r *Replica) heardOpenings(s wire.Sum) {
	encoded := codec.NewReader([]byte(s.Openings))
	theirs := statemachine.ReadOpenings(encoded)
	if encoded.Close() != nil {
		return
	}
	r.checkOneHistory(theirs, s.Through)
	if s.After != ofRemovers {
		if s.Through > r.commit && theirs.Reach(r.commit) {
			r.snapshotWait.until = r.env.Now()
		}
		return
	}
	if theirs.Reach(r.commit) { // A member that came by a snapshot, or has restarted, may remember less than the others.
		r.retireAt = 0
	}
	if r.guard == 0 || r.life != alive {
		return
	}
	if !r.coveredBy(theirs, s.Through) {
		r.forked(cannotTell)
	}
	r.guard = 0
}

// checkOneHistory takes how the terms began for another replica, which has applied so far. It acts only on proof of
// a fork, and so needs no suspect: a term that has had two leaders, or another entry in the place of a committed one.
func (r *Replica) checkOneHistory(theirs statemachine.Openings, applied ranges.Index) {
	if term, ok := r.log.Term(r.commit); ok && theirs.Deny(applied, r.commit, term) {
		r.forked(fmt.Sprintf("has committed entry %d of term %d, and the others one of another term", r.commit, term))
	}
	own, err := r.openings(r.log.Last())
	if err != nil {
		own = r.state.Openings()
	}
	if term, found := own.Conflict(theirs, r.log.Last()); found {
		r.forked(fmt.Sprintf("has other entries than the others at the start of term %d", term))
	}
}

// sameLog reports whether no recovery has started the range's log afresh between the replica's descriptor and d.
func (r *Replica) sameLog(d *ranges.Descriptor) bool {
	return d.Generation.Recovery() == r.state.Desc.Generation.Recovery()
}

// coveredBy reports whether another replica, which has applied so far, is shown to have all the guarded entries.
func (r *Replica) coveredBy(theirs statemachine.Openings, applied ranges.Index) bool {
	last := max(r.guard, r.state.Applied)
	term, _ := r.log.Term(last)
	own, err := r.openings(last)
	return err == nil && theirs.Cover(applied, own, last, term)
}
