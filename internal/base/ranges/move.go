package ranges

import (
	"fmt"
	"slices"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
)

// A Priority says why a replica is being copied. Higher goes first.
type Priority uint8

const (
	Balance Priority = iota // Evening out load.
	Manual                  // An operator asked for it.
	Drain                   // Emptying a node.
	Repair                  // The range is short of a copy.

	// Rescue is never the priority of a move. It marks a snapshot that is not paced, because its
	// range has no majority without it, or is written so fast that a paced one would never catch up.
	// A voter whose disk is full is sent one too.
	Rescue
)

func (p Priority) String() string {
	return [...]string{"balance", "manual", "drain", "repair", "rescue"}[p]
}

// A Move is the one change of membership that a range may have under way. It is
// part of the descriptor, so any leader can finish what another began.
type Move struct {
	Target   ReplicaID // The new replica. Zero when the move only removes one.
	Source   ReplicaID // The replica that it replaces. Zero when it only adds one.
	Priority Priority
}

// Active reports whether there is a move.
func (m Move) Active() bool { return m.Target != 0 || m.Source != 0 }

// A Step is one entry in the log on a move's way:
//
//	AddLearner → EnterJoint → LeaveJoint → RemoveSource
//	          ↘ Abandon
//
// A move without a target begins at EnterJoint. The source is demoted first and removed later. Removed at once, it might
// delete itself while the others, still joint, needed its vote.
type Step uint8

const (
	NoStep Step = iota
	AddLearner
	EnterJoint
	LeaveJoint
	RemoveSource
	Abandon
)

func (s Step) String() string {
	return [...]string{"none", "add-learner", "enter-joint", "leave-joint", "remove-source", "abandon"}[s]
}

// NextStep returns the step that takes d's move forward. When it is EnterJoint,
// and only then, Abandon may be taken instead.
func (d *Descriptor) NextStep() Step {
	target, _ := d.Replica(d.Move.Target)
	switch {
	case !d.Move.Active():
		return NoStep
	case target.Role == Learner:
		return EnterJoint
	case d.Joint():
		return LeaveJoint
	}
	return RemoveSource
}

// BeginMove returns d after the first step of a move between two nodes. With no
// from, the move only adds a replica, and with no to it only removes one.
func (d *Descriptor) BeginMove(from, to NodeID, priority Priority) (*Descriptor, error) {
	source, hasSource := d.On(from)
	_, hasTarget := d.On(to)
	switch {
	case d.Move.Active():
		return nil, fmt.Errorf("%v is already moving", d.ID)
	case from != 0 && !hasSource:
		return nil, fmt.Errorf("%v has no replica on %v", d.ID, from)
	case from == 0 && len(d.Replicas) >= MaxCopies:
		return nil, fmt.Errorf("%v already has %d replicas", d.ID, MaxCopies)
	case to == from || hasTarget:
		return nil, fmt.Errorf("%v cannot take another replica of %v", to, d.ID)
	case to == 0 && len(d.Replicas) <= Copies && (len(d.Replicas) != 2 || priority != Drain): // Two outlive no more failures than one.
		return nil, fmt.Errorf("%v cannot spare one of its %d replicas", d.ID, len(d.Replicas))
	}
	n := d.next()
	if to == 0 {
		n.Move = Move{Source: source.ID, Priority: priority}
		n.setRole(source.ID, Outgoing)
		return n, nil
	}
	n.Move = Move{Target: d.NextReplica, Source: source.ID, Priority: priority}
	n.Replicas = append(n.Replicas, Replica{ID: d.NextReplica, Node: to, Role: Learner})
	n.NextReplica++
	return n, nil
}

// After returns d after a later step of its move. The step must be due.
func (d *Descriptor) After(step Step) *Descriptor {
	if due := d.NextStep(); step != due && (step != Abandon || due != EnterJoint) {
		panic(fmt.Sprintf("%v: %v when %v is due", d, step, due))
	}
	n := d.next()
	switch step {
	case EnterJoint:
		n.setRole(d.Move.Target, Incoming)
		n.setRole(d.Move.Source, Outgoing)
	case LeaveJoint:
		n.setRole(d.Move.Target, Voter)
		n.setRole(d.Move.Source, Learner)
		if d.Move.Source == 0 {
			n.Move = Move{}
		}
	case RemoveSource, Abandon:
		if mutant.On("replica-id-reused") && step == Abandon {
			n.NextReplica--
		}
		n.Replicas = slices.DeleteFunc(n.Replicas, func(r Replica) bool { return r.Role == Learner })
		n.Move = Move{}
	}
	return n
}

func (d *Descriptor) setRole(id ReplicaID, role Role) {
	for i := range d.Replicas {
		if d.Replicas[i].ID == id {
			d.Replicas[i].Role = role
		}
	}
}

// A Report is a leader's account of its range, for the planner and for people.
type Report struct {
	Route
	Bytes      int64 // Live keys and values; an estimate.
	WritesPerS float64
	ReadsPerS  float64
	Stuck      string // Why the move is not advancing, if it is not.

	// Commits is Unproven until the leader has committed an entry of its own, and Silent
	// while entries wait and none has committed for health.Limit, or the range has been frozen for that long.
	Commits health.Verdict
	Voters  NodeVerdicts
}
