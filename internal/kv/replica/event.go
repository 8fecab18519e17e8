package replica

import "github.com/drover-kv/drover/internal/base/ranges"

// An EventKind says what an Event is about.
type EventKind uint8

const (
	Elected EventKind = iota
	SteppedDown
	Stepped       // A step of a move was applied. Every replica says so.
	MoveDone      // Only the leader says so.
	MoveAbandoned // Likewise.
	DidSplit
	Installed
	Removed
	Zombie  // A removed replica, on node From, was heard and told so.
	Proved  // A voter that was Unproven to this leader is now OK.
	Skipped // A voter has given up its log for one that its data does not reach. See package logonly.
	Merged  // The range has ended, with its right neighbour. Desc is that of the new one.
)

func (k EventKind) String() string {
	return [...]string{"elected", "stepped-down", "stepped", "move-done", "move-abandoned", "split", "installed", "removed", "zombie", "proved", "skipped", "merged"}[k]
}

// An Event is something that happened to a replica, for logs, metrics and checks.
type Event struct {
	Kind    EventKind
	Desc    *ranges.Descriptor // As it is afterwards.
	Replica ranges.ReplicaID
	Term    ranges.Term
	Leader  bool // Whether the replica leads.
	Reason  string

	// For the steps and the end of a move.
	Step     ranges.Step
	Move     ranges.Move
	From, To ranges.NodeID
}

// Event returns an event about r, to be filled in.
func (r *Replica) Event(kind EventKind) Event {
	return Event{Kind: kind, Desc: r.State.Desc, Replica: r.Self, Term: r.Term, Leader: r.lead != nil}
}
