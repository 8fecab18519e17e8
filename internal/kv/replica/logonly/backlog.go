package logonly

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/fitness"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// This file says when a voter should skip although the leader still has the entries that it lacks. To that voter it is
// as if the leader had dropped them. So safety rests on the package's rules alone, and a wrong verdict costs a snapshot.

const (
	// lap is how long a leader watches a voter's pace before each verdict. It waits for a backlog that will take two more.
	// With what is on the way by then, that is the time that it gives a voter which does not answer.
	lap = fitness.IgnoredAfter / 4

	// A skip is cheap if the snapshot that it makes necessary is at most cheapCopyPerBacklog times the backlog. Any other waits for
	// dearLaps, which is all that an election leaves of 5 s: a node that has missed a little of many large ranges may need all its data again.
	cheapCopyPerBacklog = 16
	dearLaps            = 3
)

// ShouldSkip reports, at most once a lap, whether writes would wait too long for f to take its backlog.
// The leader must ask in every Advance.
func ShouldSkip(j *fitness.Judge, f *view.Follower, writesWait bool) bool {
	if !writesWait || !couldSkip(j.Leader, f) || majorityIsAhead(j) || !mayHaveSecondCopy(j.Leader) {
		f.LapEnds, f.Laps = 0, 0
		return false
	}
	if f.LapEnds != 0 && !j.Due(f.LapEnds) {
		return false
	}
	slow := f.Laps > 0 && j.Backlog(f) > 2*(j.Log.BytesAfter(f.LapFrom)-j.Log.BytesAfter(f.Has()))
	cheap := j.FarBehind(f) && j.Backlog(f) >= j.State.Size.Credible()/cheapCopyPerBacklog
	skip := slow && (cheap || f.Laps >= dearLaps)
	f.LapFrom, f.LapEnds, f.Laps = f.Has(), j.Now().Add(lap), f.Laps+1
	j.Due(f.LapEnds)
	return skip
}

// couldSkip reports whether f is taking a backlog, and could take a snapshot instead.
func couldSkip(l *view.Leader, f *view.Follower) bool {
	if l.Backlog(f) == 0 || f.Has() < l.Log.Truncated() || !f.Peer.Answers() || f.Peer.Stalled() || f.Peer.Full() {
		return false
	}
	member, _ := l.Desc().Replica(f.ID)
	// A match from an earlier epoch may be out of date. And a range that is a copy short gives up no other.
	return member.Role != ranges.Learner && f.Epoch == f.Peer.Epoch() && !slices.ContainsFunc(l.Followers, func(other view.Follower) bool {
		member, _ := l.Desc().Replica(other.ID)
		return member.Role != ranges.Learner && (other.Absent || other.LogOnly)
	})
}

// majorityIsAhead reports whether the range can commit with the voters that have nothing to skip.
func majorityIsAhead(j *fitness.Judge) bool {
	return j.Desc().Quorum(func(other ranges.Replica) bool {
		f := j.Follower(other.ID)
		return f == nil || (f.Match >= j.State.Applied && f.Peer.Answers() && !f.Peer.Stalled() && !j.Ignores(f) && !j.Spare(f))
	})
}

// mayHaveSecondCopy reports whether some other voter has all that the leader has applied, or has been unable to say in this term.
// If none has, the one that Copies remembers has lost it, as with an old disk.
func mayHaveSecondCopy(l *view.Leader) bool {
	return slices.ContainsFunc(l.Followers, func(f view.Follower) bool {
		member, _ := l.Desc().Replica(f.ID)
		unknown := f.Match == 0 && (!f.Peer.Answers() || f.Peer.Stalled() || f.Peer.Full())
		return member.Role != ranges.Learner && (f.Match >= l.State.Applied || unknown)
	})
}
