// Package move decides how a range gains and loses replicas: when a move takes its next step or is abandoned, and
// who is offered a snapshot, and how urgently. It proposes and applies nothing itself.
//
// It promises that a learner is promoted, or a voter removed, only if the new voters have a healthy majority, that a move which gets nowhere
// is reported and then abandoned, and that a replica is offered one snapshot at a time.
package move

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

const (
	// A move is abandoned after lostTargetAfter without progress if its target does not answer or
	// its disk has stalled, and after stuckAfter without progress in any case.
	lostTargetAfter = 5 * time.Second
	stuckAfter      = 30 * time.Second

	// A move that has got nowhere for this long is reported as stuck.
	slowAfter = 2 * time.Second

	// maxPinnedBytes bounds the log that may be kept for the sake of a paced snapshot.
	maxPinnedBytes = 768 << 20
)

// Outrun is the reason for abandoning a move that has pinned too much of the log.
const Outrun = "the range is written faster than it can be copied"

// Health is what a move needs to know of the range's voters. See package fitness.
type Health interface {
	// AwaitsVerdict reports whether some voter has yet to show that it keeps up with this leader.
	AwaitsVerdict() bool
	// Ignores reports whether f has long acknowledged nothing, although it seems able to.
	Ignores(f *view.Follower) bool
	// GainsRoom reports whether f is full, and should catch up for the sake of the deletes that it lacks.
	GainsRoom(f *view.Follower) bool
}

// A Mover is a leader's own notes on its range's move, and on the snapshots that it sends. The move itself is in
// the descriptor, and a new leader takes it up with blank notes.
//
// No move slows its range's writes. A learner that cannot keep up with them could not
// keep up as a voter either, so slowing them would gain nothing lasting.
type Mover struct {
	*view.Leader
	health    Health
	maxPinned int64

	progress
	copies    []copying
	departure departure
	tooSlow   []ranges.NodeID // Their learners followed the log, and were given up.
}

// progress is how far one move has come.
type progress struct {
	progressAt      clock.Time    // When the snapshot last advanced, or the learner last gained.
	applied         ranges.Index  // What the learner has both stored and applied.
	advancedAt      clock.Time    // When that last rose.
	leastLag        int64         // The nearest that the learner has come to the leader.
	preferredLeader ranges.NodeID // Who should lead afterwards.
	stuck           string
	snapshotErr     error // Why the last one failed.
}

// A copying is how snapshots to one follower have gone, and how it follows the log.
type copying struct {
	to     ranges.ReplicaID
	outrun bool // Its last snapshot was too slow for the range's writes, or for its majority.
	laps   laps
	attempt
}

// An attempt lasts while a snapshot is being sent. If that is not paced, it lasts until the receiver has caught up: see keep.go.
type attempt struct {
	snapshotAt       ranges.Index // Zero if there is none.
	unpaced, arrived bool
}

// NewMover returns that of a leader which has just been elected. maxPinned replaces the usual bound on the log
// that is kept for a paced snapshot, unless it is zero.
func NewMover(l *view.Leader, health Health, maxPinned int64) Mover {
	return Mover{Leader: l, health: health, maxPinned: maxPinned, progress: progress{progressAt: l.Now()}}
}

// copyTo returns the notes on f, which are valid until the next call.
func (m *Mover) copyTo(f *view.Follower) *copying {
	m.copies = slices.DeleteFunc(m.copies, func(c copying) bool { return m.Follower(c.to) == nil })
	i := slices.IndexFunc(m.copies, func(c copying) bool { return c.to == f.ID })
	if i < 0 {
		i, m.copies = len(m.copies), append(m.copies, copying{to: f.ID})
	}
	return &m.copies[i]
}

// Begin starts the notes on the move that next shows, and returns the step that leads there.
// Afterwards the node preferredLeader should lead, if that is not zero.
func (m *Mover) Begin(next *ranges.Descriptor, preferredLeader ranges.NodeID) (ranges.Step, error) {
	step := ranges.AddLearner
	switch {
	case next.Joint() && !next.Quorum(m.dependable) && !mutant.On("removal-leaves-no-majority"):
		return 0, errors.New("the other voters would have no healthy majority")
	case next.Joint():
		step = ranges.EnterJoint
	}
	m.progress = progress{progressAt: m.Now(), preferredLeader: preferredLeader}
	return step, nil
}

// End drops them.
func (m *Mover) End() { m.progress = progress{} }

// PreferredLeader returns what Begin was given.
func (m *Mover) PreferredLeader() ranges.NodeID { return m.preferredLeader }

// Stuck says why the move has got nowhere for a while, if it has not.
func (m *Mover) Stuck() string { return m.stuck }

// Next returns the step that is to be proposed now, or ranges.NoStep. The descriptor must not be Changing.
func (m *Mover) Next() (step ranges.Step, reason string) {
	step = m.Desc().NextStep()
	if step == ranges.EnterJoint {
		step, reason = m.awaitLearner()
	}
	if step != ranges.NoStep {
		m.stuck = ""
	}
	return step, reason
}

// Cancel returns an error unless the move may be abandoned. The descriptor must not be Changing.
func (m *Mover) Cancel() error {
	switch m.Desc().NextStep() {
	case ranges.NoStep:
		return errors.New("the range is not moving")
	case ranges.EnterJoint:
		m.stuck = ""
		return nil
	}
	return errors.New("the new replica already votes, so the move will finish")
}

// LearnerHas returns the index through which the range's learner, if it has one, needs no entries from this
// leader. The caller keeps later entries in memory. They lie scattered through the node's shared log, so after
// a long snapshot each would cost a read from the disk.
func (m *Mover) LearnerHas() ranges.Index {
	if d := m.Desc(); d.NextStep() == ranges.EnterJoint {
		return m.Follower(d.Move.Target).Match
	}
	return m.Log.Last()
}

// awaitLearner returns the step that promotes the learner once it has caught up, or the one that gives up on it.
func (m *Mover) awaitLearner() (_ ranges.Step, reason string) {
	d, now := m.State.Desc, m.Now()
	f := m.Follower(d.Move.Target)
	advanced := m.noteLearner(now, min(f.Match, f.Applied), m.Lag(f))
	m.timeFollowers(now)
	caughtUp := m.keepsUp(f) && (f.Applied >= m.Log.Truncated() || mutant.On("unapplied-learner-promoted"))
	// A repair settles for a learner that follows the log without gaining. As a voter it lets the range survive another
	// failure, and as a learner it does not. So does a drain that comes back to the node, as it does when no other is left.
	lastResort := d.Move.Priority >= ranges.Drain && slices.Contains(m.tooSlow, f.Peer.Node)
	holdsGround := d.Move.Priority >= ranges.Drain && m.copyTo(f).laps.level >= promptLaps // It would neither catch up nor be outrun.
	goodEnough := advanced && now.Sub(m.progressAt) >= slowAfter && (m.repairing() || lastResort || holdsGround)
	var stuck string
	switch {
	case !f.Peer.Live():
		stuck = fmt.Sprintf("%v does not answer", f.Peer.Node)
	case f.Peer.Stalled():
		stuck = fmt.Sprintf("the disk of %v has stopped", f.Peer.Node)
	case f.Match == 0 && m.snapshotErr != nil:
		stuck = "the snapshot failed: " + m.snapshotErr.Error()
	case f.Match == 0:
		stuck = "waiting for a snapshot"
	case !caughtUp && !goodEnough:
		stuck = fmt.Sprintf("%v does not keep up with the range's writes", f.Peer.Node)
	case !d.After(ranges.EnterJoint).Quorum(m.dependable):
		stuck = "the new voters would have no healthy majority"
	case d.Move.Source == m.Self && d.Move.Priority < ranges.Drain && m.health.AwaitsVerdict():
		// Under a series of such moves, a slow voter would get no entries from any leader.
		stuck = "a voter has yet to answer the new leader"
	default:
		return ranges.EnterJoint, ""
	}
	// The learner is outrun if the range's writes pile up more log than may be kept for it. Only
	// entries since the move began count. Drains and repairs have to finish, so they are not
	// abandoned for that. Their snapshots lose their pacing instead: see Sender.priority.
	// If even that fails, they begin again with smaller ranges.
	behind, c := m.leftBehind(f), m.copyTo(f)
	c.outrun = c.outrun || behind
	outrun := c.outrun || m.pinsTooMuch(max(m.Change, f.Match))
	lost := !f.Peer.Live() || f.Peer.Stalled()
	switch {
	case outrun && (d.Move.Priority < ranges.Drain || mutant.On("outrun-repair-abandoned")), behind && c.unpaced && !lost:
		return ranges.Abandon, Outrun
	case lost && m.Due(m.progressAt.Add(lostTargetAfter)), m.Due(m.progressAt.Add(stuckAfter)):
		trailed := m.advancedAt.Sub(m.progressAt) >= slowAfter // A disk that is too slow also seems to have stopped now and then.
		if (!lost || trailed) && m.applied != 0 && !slices.Contains(m.tooSlow, f.Peer.Node) {
			m.tooSlow = append(m.tooSlow, f.Peer.Node)
		}
		return ranges.Abandon, "no progress: " + stuck
	case m.Due(m.progressAt.Add(slowAfter)):
		m.stuck = stuck
	default:
		m.stuck = ""
	}
	return ranges.NoStep, ""
}

// noteLearner takes how far the learner is, and reports whether it has advanced. That
// is progress only if it has also gained on the range.
func (m *Mover) noteLearner(now clock.Time, applied ranges.Index, lag int64) (advanced bool) {
	if applied <= m.applied {
		return false
	}
	if m.applied == 0 || lag < m.leastLag {
		m.leastLag, m.progressAt = lag, now
	}
	m.applied, m.advancedAt = applied, now
	return true
}

// repairing reports whether the move makes up for a voter that is missing or of no use.
func (m *Mover) repairing() bool {
	d := m.State.Desc
	source, replaces := d.Replica(d.Move.Source)
	return d.Move.Priority == ranges.Repair && !(replaces && m.dependable(source))
}

// pinsTooMuch reports whether the log after index is more than one replica may have kept for it.
func (m *Mover) pinsTooMuch(index ranges.Index) bool {
	return m.Log.BytesAfter(index) > cmp.Or(m.maxPinned, maxPinnedBytes)
}
