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

	// maxCopyPerBacklog bounds the snapshot that a skip makes necessary. A node that has missed a little of many large ranges
	// would otherwise need all its data again. Its log would fill meanwhile, and stop those ranges for much longer.
	maxCopyPerBacklog = 16
)

// ShouldSkip reports, at most once a lap, whether writes would wait too long for f to take its backlog.
// The leader must ask in every Advance.
func ShouldSkip(j *fitness.Judge, f *view.Follower, writesWait bool) bool {
	if !writesWait || !gainsBySkipping(j.Leader, f) || majorityIsAhead(j) || !mayHaveSecondCopy(j.Leader) {
		f.LapEnds = 0
		return false
	}
	if f.LapEnds != 0 && !j.Due(f.LapEnds) {
		return false
	}
	slow := f.LapEnds != 0 && j.Backlog(f) > 2*(j.Log.BytesAfter(f.LapFrom)-j.Log.BytesAfter(f.Match))
	f.LapFrom, f.LapEnds = f.Match, j.Now().Add(lap)
	j.Due(f.LapEnds)
	return slow
}

// gainsBySkipping reports whether f is taking a backlog that is worth a snapshot, and could take that instead.
func gainsBySkipping(l *view.Leader, f *view.Follower) bool {
	if !l.FarBehind(f) || f.Match < l.Log.Truncated() || !f.Peer.Answers() || f.Peer.Stalled() || f.Peer.Full() {
		return false
	}
	if l.Backlog(f) < l.State.Size.Credible()/maxCopyPerBacklog {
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
