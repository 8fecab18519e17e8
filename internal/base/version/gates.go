package version

// Each format has a gate of its own, which is the cluster version from which nodes may write it.
const (
	// LinkCounts has heartbeats say how far the sender has got with the receiver's messages.
	LinkCounts = V0_3

	// LogSectors is format 3 of the Raft log, in which each sector carries its own proof, and a batch needs one sync.
	LogSectors = V0_3

	// LinkCredit has the answers to probes grant room for appends, and bulky appends take a connection of their own.
	LinkCredit = V0_3

	// Receipts has entries carry readings of their range's clock. Logs and range states then keep track of those, and replicas tell their ages.
	Receipts = V0_3

	// VouchedReads has heartbeats name their machine and the last one heard, and forwards carry their sender's clock.
	// A client's frames carry its clock to any node whose program is of this version.
	VouchedReads = V0_3

	// Weights has reports say how late the peers answer, and how busy the sender is.
	Weights = V0_3

	// ClosedRanges is wire.SetGate, wire.ForRestore, and the record of a statemachine.Access.
	ClosedRanges = V0_3

	// WideSnapshots has a snapshot's receiver grant more than eight chunks ahead, and its offer say how fast the range is written.
	WideSnapshots = V0_3

	// Transactions is wire.Commit and the ops, entries and records that follow from it, and the flags wire.ReturnVersion and wire.Watch.
	Transactions = V0_3

	// Weighing is wire.Weigh.
	Weighing = V0_4

	// Slices is the flag wire.Sliced.
	Slices = V0_4

	// Anchors is wire.Anchor: in steps, conditions, intents and the headers of stored values.
	Anchors = V0_4

	// TrustedHistories has nodes keep the history of each disk that an operator has trusted, and pass it on.
	TrustedHistories = V0_4

	// ReverseScans is the flag wire.Reverse.
	ReverseScans = V0_3

	// CreditByKind has a node grant reads and large writes credit of their own, and a client book room for a large write.
	// It is used on any connection whose two programs are of this version.
	CreditByKind = V0_3

	// ListedLeads has a client ask a node for its wire.Leads, if the node's program is of this version.
	ListedLeads = V0_3

	// LentClocks has a node ask a peer for a reading of its clock, if the peer's program is of this version.
	LentClocks = V0_3

	// LogOnlyVoter is wire.KindSkip, by which a voter comes to acknowledge entries without data, and wire.KindTail.
	LogOnlyVoter = V0_3

	// SizedSkips is wire.Message.CopyBytes, without which no voter is invited to skip entries that it could still be sent.
	SizedSkips = V0_4

	// BackedLogs is raftlog.State.Backed, by which a replica that has restarted may still invite such a voter.
	BackedLogs = V0_3

	// ControlStreams is HTTP/2 on the control lane, between any two nodes whose programs are of this version.
	ControlStreams = V0_3

	// MapDifferences is the call by which a node says which routes it has, and gets the others.
	MapDifferences = V0_3

	// FiveReplicas is a descriptor with more than three voters, or with a move that only removes one.
	FiveReplicas = V0_3

	// InstantBackups is the calls by which a backup holds and releases nodes, and has them write their shares.
	InstantBackups = V0_3

	// Merges is wire.Merge, wire.KindEnded, the entries and the record of statemachine.Edges, and eras that count merges.
	Merges = V0_3

	// CountedKeeps is statemachine.Keep as a command, and with a duration in place of a date.
	CountedKeeps = V0_4

	// DrainSets has one call to the planner name several nodes to drain.
	DrainSets = V0_3

	// ListedIPs has a node make sure that the member list has the addresses of its name.
	ListedIPs = V0_3

	// ScriptsByName has a loaded script stored only under its name, and no longer also in the slot where 0.3.0 looks.
	ScriptsByName = V0_4

	// Baselines is statemachine.Baseline.
	Baselines = V0_4

	// SmallerCopies has leaders offer snapshots to a full voter, which takes those that free room.
	SmallerCopies = V0_4
)

// These formats are agreed in journal/decisions/formats-of-0.3.md, and nothing writes them yet.
const (
	TypedValues = V0_3 // A stored value's header may have a type.
)
