package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/machine"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/storage"
)

const (
	// A move is abandoned when its target is unreachable, or gets nowhere, this long.
	lostTargetAfter = 5 * time.Second
	stuckAfter      = 30 * time.Second

	// maxPinnedBytes bounds the log that one learner may have kept for it.
	maxPinnedBytes = 768 << 20

	// caughtUpBytes is how far behind a replica may be and yet be relied on.
	caughtUpBytes = 1 << 20

	// A learner that has not gained for gainWindow has its range slowed. Writes
	// then still trickle, in case it has stopped altogether.
	gainWindow = 2 * time.Second
	trickle    = 20 * time.Millisecond
)

// moveProgress is the leader's own notes on a move. The move itself is in the
// descriptor, and a new leader takes it up with blank notes.
type moveProgress struct {
	progressAt  clock.Time
	match       ranges.Index  // The learner's, as of progressAt.
	wish        ranges.NodeID // Who should lead afterwards.
	stuck       string
	snapshotErr error // Why the last one failed.

	gainAt    clock.Time
	lag       int64 // As of gainAt.
	throttled bool
	credit    int64 // Bytes that may be proposed while throttled.
}

// Move starts to replace the replica on node from by one on node to. Afterwards
// node wish should lead, if it is not zero.
func (r *Replica) Move(gen ranges.Generation, from, to ranges.NodeID, p ranges.Priority, wish ranges.NodeID) error {
	if err := r.mayPropose(); err != nil {
		return err
	}
	l, d := r.lead, r.state.Desc
	switch {
	case gen != 0 && gen != d.Generation:
		r.node.Rerouted(r)
		return fmt.Errorf("%v is at generation %d, not %d", d.ID, d.Generation, gen)
	case r.changing() || l.split != nil || l.handover.phase != none:
		return ErrBusy
	}
	next, err := d.BeginMove(from, to, p)
	if err != nil {
		return err
	}
	l.move = moveProgress{progressAt: r.node.Now(), wish: wish}
	r.proposeStep(machine.MoveStep{Step: ranges.AddLearner, Desc: next})
	return nil
}

// CancelMove abandons the move, unless its learner has been promoted.
func (r *Replica) CancelMove() error {
	if err := r.mayPropose(); err != nil {
		return err
	}
	switch step := r.state.Desc.NextStep(); {
	case r.changing():
		return ErrBusy
	case step == ranges.NoStep:
		return errors.New("the range is not moving")
	case step != ranges.EnterJoint:
		return errors.New("the new replica already votes, so the move will finish")
	}
	r.takeStep(ranges.Abandon, "cancelled")
	return nil
}

// changing reports whether the descriptor may be about to change. Only one change
// is ever in flight, so each is made from the descriptor that it will apply to.
func (r *Replica) changing() bool { return r.state.Applied < r.lead.change }

// driveMove takes the move's next step, if it is due.
func (r *Replica) driveMove() {
	step := r.state.Desc.NextStep()
	if step == ranges.NoStep || r.changing() || r.lead.handover.phase != none {
		return
	}
	switch {
	case step == ranges.EnterJoint:
		r.awaitLearner()
	case step == ranges.LeaveJoint && r.self().Role == ranges.Outgoing && r.handOverToAny(r.lead.move.wish):
		// The next leader goes on. If there is none to be had, we do, and leave
		// the range to an election: staying joint would be worse.
	default:
		r.takeStep(step, "")
	}
}

// awaitLearner promotes the learner once it has caught up, or gives up on it.
func (r *Replica) awaitLearner() {
	d, m, now := r.state.Desc, &r.lead.move, r.node.Now()
	f := r.lead.follower(d.Move.Target)
	if f.match > m.match {
		m.credit += (r.log.BytesAfter(m.match) - r.log.BytesAfter(f.match)) / 2
		m.match, m.progressAt = f.match, now
	}
	var stuck string
	switch {
	case !f.node.Live():
		stuck = fmt.Sprintf("%v does not answer", f.node.Node)
	case f.match == 0 && m.snapshotErr != nil:
		stuck = "the snapshot failed: " + m.snapshotErr.Error()
	case f.match == 0:
		stuck = "waiting for a snapshot"
	case !r.caughtUp(f):
		stuck = "catching up"
		r.watchGain(f)
	case !d.After(ranges.EnterJoint).Quorum(r.dependable):
		stuck = "the new voters would have no healthy majority"
	default:
		r.takeStep(ranges.EnterJoint, "")
		return
	}
	// Log from before the move is kept for some other replica, often the lost one that
	// this move replaces. Held against the learner, it would end every repair.
	pinned := r.log.BytesAfter(max(r.lead.change, f.match))
	switch {
	case pinned > cmp.Or(r.node.MaxPinnedBytes, maxPinnedBytes):
		r.takeStep(ranges.Abandon, "the range is written faster than it can be copied")
	case !f.node.Live() && r.due(m.progressAt.Add(lostTargetAfter)), r.due(m.progressAt.Add(stuckAfter)):
		r.takeStep(ranges.Abandon, "no progress: "+stuck)
	case m.throttled:
		r.setStuck("slowing writes, so that the new replica can catch up")
	case r.due(m.progressAt.Add(gainWindow)):
		r.setStuck(stuck)
	default:
		r.setStuck("")
	}
}

func (r *Replica) setStuck(why string) {
	if r.lead.move.stuck != why {
		r.lead.move.stuck = why
		r.node.Metered(r)
	}
}

// learnerHas returns the last entry that the leader will not have to send to a new
// replica. Later ones should stay in memory: they lie scattered through the log, and
// after a long snapshot each would cost a read from disk.
func (r *Replica) learnerHas() ranges.Index {
	if d := r.state.Desc; r.lead != nil && d.NextStep() == ranges.EnterJoint {
		return r.lead.follower(d.Move.Target).match
	}
	return r.log.Last()
}

// lag returns the committed bytes that f has yet to store and apply.
func (r *Replica) lag(f *follower) int64 {
	return r.log.BytesAfter(min(f.match, f.applied)) - r.log.BytesAfter(r.commit)
}

func (r *Replica) caughtUp(f *follower) bool {
	return f.match >= r.log.Truncated() && r.lag(f) <= caughtUpBytes
}

// dependable reports whether the range could count on a replica for its next write.
func (r *Replica) dependable(other ranges.Replica) bool {
	f := r.lead.follower(other.ID)
	return f == nil || (f.node.Fit() && f.epoch == f.node.Epoch() && r.caughtUp(f))
}

// watchGain slows the range if its learner is not gaining on it.
func (r *Replica) watchGain(f *follower) {
	m, now := &r.lead.move, r.node.Now()
	if m.throttled || now < m.gainAt.Add(gainWindow) {
		return
	}
	lag := r.lag(f)
	m.throttled = m.gainAt != 0 && lag >= m.lag
	m.gainAt, m.lag, m.credit = now, lag, 0
}

// writeBudget returns how many bytes the next entry may take. A throttled range
// writes one byte for every two that its learner takes, so the learner must gain.
func (r *Replica) writeBudget() int {
	switch m := &r.lead.move; {
	case !m.throttled:
		m.credit = 0
		return maxEntryBytes
	case m.credit > 0:
		return int(min(m.credit, maxEntryBytes))
	case r.due(r.lead.clockedAt.Add(trickle)):
		return 1
	}
	return 0
}

func (r *Replica) takeStep(step ranges.Step, reason string) {
	r.lead.move.throttled = false
	r.setStuck("")
	r.proposeStep(machine.MoveStep{Step: step, Desc: r.state.Desc.After(step), Reason: reason})
}

func (r *Replica) proposeStep(c machine.MoveStep) {
	cc := confChange(c.Step, moveOf(r.state.Desc, c.Desc))
	cc.Context = c.Encode()
	r.lead.change = r.proposed(r.raft.ProposeConfChange(cc))
	r.lead.urgent = r.lead.change
}

// moveOf returns the move that leads from one descriptor to the next.
func moveOf(before, after *ranges.Descriptor) ranges.Move {
	if before.Move.Active() {
		return before.Move
	}
	return after.Move
}

func (r *Replica) applyMoveStep(e *raftpb.Entry) {
	var cc raftpb.ConfChangeV2
	if err := proto.Unmarshal(e.Data, &cc); err != nil {
		panic("committed change: " + err.Error())
	}
	c, before := decode(cc.Context).(machine.MoveStep), r.state.Desc
	if c.Desc.Removed(r.id) {
		r.Remove()
		r.life = spent
		return
	}
	r.noteApplied(e)
	r.share(-1)
	var batch storage.Batch
	r.state.SetDescriptor(c.Desc, &batch)
	r.store(&batch)
	r.share(+1)
	r.raft.ApplyConfChange(&cc)
	if c.Step == ranges.LeaveJoint {
		// No entry may follow to record this commit. If a power cut made everyone forget
		// it, the range would need the old set's majority again, however much later.
		r.log.Append(r.hardState(), nil)
	}
	r.strangers = nil
	r.election.checkAt = 0
	r.election.reconsider()

	event := r.Event(Stepped)
	event.Step, event.Move, event.Reason = c.Step, moveOf(before, c.Desc), c.Reason
	event.From, event.To = nodeIn(event.Move.Source, before), nodeIn(event.Move.Target, before, c.Desc)
	r.node.Notify(event)
	if r.lead != nil {
		r.ledStep(before, event)
	} else if r.unled() {
		r.node.Rerouted(r)
	}
}

// ledStep is the leader's part in a step that has just been applied.
func (r *Replica) ledStep(before *ranges.Descriptor, event Event) {
	if r.self().Role == ranges.Learner {
		r.abdicate() // Raft has stepped down, but will not say so until its next Ready.
		return
	}
	d := r.state.Desc
	r.listFollowers()
	r.publishLease()
	r.node.Rerouted(r)
	for _, other := range before.Replicas {
		if d.Removed(other.ID) {
			r.tellRemoved(other)
		}
	}
	if event.Step == ranges.AddLearner {
		r.offerSnapshot(d.Move.Target)
	}
	if d.Move.Active() {
		return
	}
	wish := r.lead.move.wish
	r.lead.move = moveProgress{}
	if event.Kind = MoveAbandoned; event.Step != ranges.Abandon {
		event.Kind = MoveDone
		if wished, ok := d.On(wish); ok {
			r.handOver(wished.ID)
		}
	}
	r.node.Notify(event)
}

func nodeIn(id ranges.ReplicaID, descs ...*ranges.Descriptor) ranges.NodeID {
	for _, d := range descs {
		if member, ok := d.Replica(id); ok {
			return member.Node
		}
	}
	return 0
}
