package api

import (
	"encoding/json"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// InitResult is the outcome of Init.
type InitResult struct {
	Cluster string `json:"cluster"`
	Nodes   int    `json:"nodes"`
}

// Status is the whole cluster at a glance.
type Status struct {
	Cluster string          `json:"cluster"`
	Version version.Version `json:"version"` // The cluster's. A node's may be newer.
	// Even is true only from a complete and current view. Uneven says why not.
	Even   bool   `json:"even"`
	Uneven string `json:"uneven,omitempty"`
	// Excused names the live nodes that Even does not hold to their shares, by reason, as in "slow: n3, n7".
	Excused []string `json:"excused,omitempty"`
	// Overloaded says that most nodes have no CPU to spare. No weight is then lowered, and no load is swapped.
	Overloaded bool `json:"overloaded"`
	// Stale says why the figures may be old or partial; empty when they are not.
	Stale string `json:"stale,omitempty"`

	// Warnings are about what only an operator can put right, and say what to do.
	Warnings []string `json:"warnings,omitempty"`

	// LostZones are those whose nodes are all down, and are waited for. The cluster is degraded meanwhile.
	LostZones []string `json:"lost_zones,omitempty"`

	// Ranges counts user ranges, and so do the figures of Nodes. Unavailable,
	// UnderReplicated and Crowded also count the system range.
	Ranges          int `json:"ranges"`
	Unavailable     int `json:"unavailable"`      // No leader, no live majority, or no commit while writes wait.
	UnderReplicated int `json:"under_replicated"` // Fewer voters keep up than the setting replicas asks for.
	Crowded         int `json:"crowded"`          // Not in as many zones as they can be.
	Waiting         int `json:"waiting"`          // Replicas on live nodes that have lost their data, and wait for a copy.

	// Small says that the cluster has only one node or two, and has lost none, and that every range has a
	// voter that keeps up on each. They all count as UnderReplicated, but there is nothing to wait for.
	Small bool `json:"small,omitempty"`

	// Unhealed counts the ranges that a recovery has rebuilt, and that have yet to get three voters.
	Unhealed int `json:"unhealed,omitempty"`

	Planner     ranges.NodeID `json:"planner"` // Zero when the node that answers reaches none.
	SystemRange *Range        `json:"system_range,omitempty"`
	Moves       MoveCounts    `json:"moves"`
	Nodes       []Node        `json:"nodes"` // By ID.

	// Changes counts the operators' changes. One that is posted with ?after=N applies only while this is N.
	Changes uint64 `json:"changes,omitempty"`

	// Closed says why user ranges refuse clients even if they commit. It is empty if they do not.
	Closed string `json:"closed,omitempty"`

	Recoveries []RecoveryRecord `json:"recoveries,omitempty"` // All that the cluster has had.
	// Restoring is the ID of the backup whose restore is running or was interrupted. It is empty
	// if there is none, and also while no replica of the system range answers.
	Restoring string `json:"restoring,omitempty"`
	// RestoreUncertain says that a recovery could not tell whether that restore had ended, so that it cannot be resumed.
	RestoreUncertain bool `json:"restore_in_doubt,omitempty"`
	// RestoreEnding says that it has been loaded or given up, and that some ranges may serve clients already.
	RestoreEnding bool `json:"restore_ending,omitempty"`
	// RestoringPrefix is Restoring for the restore of a prefix, which keeps no client out. It is empty without a planner.
	RestoringPrefix string `json:"restoring_prefix,omitempty"`
}

// RestoreKey is where the system range keeps the record of the latest restore, as JSON. It is missing before the first.
const RestoreKey = "restore"

// PrefixRestoreKey is RestoreKey for the restore of a prefix.
const PrefixRestoreKey = "restore-prefix"

// A RestoreRecord is the part of that record which others than the restore know of. Package worker has the rest.
type RestoreRecord struct {
	Backup    string `json:"backup"` // Empty unless the restore is unfinished.
	Run       uint64 `json:"run"`
	Uncertain bool   `json:"in_doubt,omitempty"`

	Gate wire.Gate `json:"gate,omitempty"`
}

// DecodeRestore returns the zero record for a value that is missing.
func DecodeRestore(value []byte) (r RestoreRecord) {
	if json.Unmarshal(value, &r) != nil {
		return RestoreRecord{}
	}
	return r
}

// Settled reports whether every range is known to serve clients, and to have a leader and all its voters, which keep up, in as many zones as they can be.
func (s Status) Settled() bool {
	return s.Stale == "" && s.Closed == "" && s.Ranges > 0 && s.Unavailable == 0 && (s.UnderReplicated == 0 || s.Small) && s.Crowded == 0 && s.Waiting == 0
}

// MoveCounts is the progress of replica moves. Done and Abandoned count from
// the cluster's bootstrap.
type MoveCounts struct {
	Running     int     `json:"running"`
	Remaining   int     `json:"remaining"` // An estimate of those not yet begun.
	Done        int     `json:"done"`
	Abandoned   int     `json:"abandoned"`
	Stuck       int     `json:"stuck"`
	Paused      bool    `json:"paused"`
	PerS        float64 `json:"per_s"`
	SecondsLeft float64 `json:"seconds_left"` // Zero when nothing remains, or nothing is advancing.

	// These go from 0 to 1 as nodes that are below their shares get what they lacked
	// when the moves began. A new planner starts them again.
	ReplicasMoved float64 `json:"replicas_moved"`
	RequestsMoved float64 `json:"requests_moved"`
}

// A NodeState is the planner's opinion of a node.
type NodeState string

const (
	Live     NodeState = "live"
	Suspect  NodeState = "suspect" // Silent or unable to replicate, but for less than dead-after.
	Dead     NodeState = "dead"    // Its replicas are being replaced.
	Draining NodeState = "draining"
	Removed  NodeState = "removed" // Holds nothing, and will be given nothing.
)

// A Node is one store and its share of the work.
type Node struct {
	ID    ranges.NodeID `json:"id"`
	Addr  string        `json:"addr"`
	RESP  string        `json:"resp,omitempty"`
	HTTP  string        `json:"http,omitempty"`
	Zone  string        `json:"zone"`
	State NodeState     `json:"state"`

	Version version.Version `json:"version"` // Of the binary that it runs, or last ran.

	// InPlaceOf are the stores whose address it took when it came up empty, while ranges still count on them.
	InPlaceOf []ranges.NodeID `json:"in_place_of,omitempty"`

	// A node that is suspect or dead leads nothing, and a silent one serves nothing, whatever it last reported.
	// Replicas includes those that are still being copied to it, and Bytes does not.
	Replicas   int     `json:"replicas"`
	Leaders    int     `json:"leaders"`
	Bytes      int64   `json:"bytes"`
	WritesPerS float64 `json:"writes_per_s"` // The requests that it answered in its last second.
	ReadsPerS  float64 `json:"reads_per_s"`

	// Peers is how many nodes share a range with it, once the moves under way are done. It is zero without a planner.
	Peers int `json:"peers"`

	// Missing is how many of its voters do not keep up, the system range's included.
	Missing       int    `json:"missing"`
	MissingReason string `json:"missing_reason,omitempty"`
	// Abstains says that it leaves leading to others, because its followers lately did not acknowledge its entries.
	Abstains bool `json:"abstains"`

	// Weight is the part of a full share of leaders that it should have. It is below 1 while the node is slow.
	Weight float64 `json:"weight"`
	// RoomWeight is the part of a full share of replicas, and so of leaders, that its disk has room for.
	RoomWeight float64 `json:"room_weight"`
	// DelayMs is how long its answers to its peers wait at worst, and Busy is the share of their time that its loops work.
	// Both are zero while it takes no writes.
	DelayMs float64 `json:"delay_ms"`
	Busy    float64 `json:"busy"`

	Garbage    int     `json:"garbage"` // Replicas that were removed, or set aside by a recovery, and whose data is not yet deleted.
	Slow       bool    `json:"slow"`    // Its Weight is below 1, or was and its leaders are not back yet.
	Full       bool    `json:"full"`    // Its disk is nearly full, so it takes no more replicas.
	DiskFree   int64   `json:"disk_free"`
	DiskTotal  int64   `json:"disk_total"`
	CPU        float64 `json:"cpu"` // Cores in use.
	Cores      int     `json:"cores"`
	WriteP99Ms float64 `json:"write_p99_ms"`
	ReadP99Ms  float64 `json:"read_p99_ms"`
	// LongestSyncMs is the longest sync of its log between its last two reports.
	LongestSyncMs float64 `json:"longest_sync_ms"`

	Waiting int    `json:"waiting"` // Replicas that have lost their data, and wait for a copy.
	Damage  Damage `json:"damage,omitzero"`
	IO      IO     `json:"io,omitzero"`
}

// SmallDisk reports whether n has a smaller share than others for lack of room.
func (n Node) SmallDisk() bool { return !n.Full && !n.Slow && n.RoomWeight > 0 && n.RoomWeight < 1 }

// IO counts what a node has asked of its disk. Only differences between two readings
// mean anything, and a restart of the node resets some of the counts.
type IO struct {
	ClientReads  int64 `json:"client_reads"`  // Gets and scans that the node has served.
	AppliedBytes int64 `json:"applied_bytes"` // Keys and values written to its replicas.

	// Reads of data files, including those that the page cache answered.
	FileReads  int64 `json:"file_reads"`
	FileReadUs int64 `json:"file_read_us"`

	// The device that holds the data directory, whoever used it. These are zero
	// where the system does not tell.
	DiskReads        int64 `json:"disk_reads"`
	DiskReadMs       int64 `json:"disk_read_ms"`
	DiskReadBytes    int64 `json:"disk_read_bytes"`
	DiskWrittenBytes int64 `json:"disk_written_bytes"`
}

// Counts returns the address of each count, in a fixed order.
func (io *IO) Counts() [8]*int64 {
	return [...]*int64{
		&io.ClientReads, &io.AppliedBytes, &io.FileReads, &io.FileReadUs,
		&io.DiskReads, &io.DiskReadMs, &io.DiskReadBytes, &io.DiskWrittenBytes,
	}
}

// Damage is what a store has found wrong with its files. Findings in its data outlast
// restarts, and those in its log do not.
type Damage struct {
	Count int       `json:"count"`
	At    time.Time `json:"at"` // Of the latest finding, by the node's clock.
	What  string    `json:"what"`

	// Warning says that the node's disk is in doubt, or that writes may have been lost to an old one, and what to do.
	Warning string `json:"warning,omitempty"`
}

// A Range is one range, as its leader last reported it.
type Range struct {
	ID         ranges.RangeID    `json:"id"` // Zero for keys of which no node reports a range.
	Start      Key               `json:"start"`
	End        Key               `json:"end"` // Empty for no bound.
	Generation ranges.Generation `json:"generation"`
	Leader     ranges.NodeID     `json:"leader"` // Zero when the range is unavailable.
	Bytes      int64             `json:"bytes"`
	WritesPerS float64           `json:"writes_per_s"`
	ReadsPerS  float64           `json:"reads_per_s"`
	Replicas   []Replica         `json:"replicas"`
	// Unavailable says why the range cannot serve; empty if it can.
	Unavailable string `json:"unavailable,omitempty"`
	// Unconfirmed says that Unavailable is only the view of a node that reaches no planner, and
	// not all of the range's voters. If it is that node which is cut off, the range may serve.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// A Replica is one copy of a range.
type Replica struct {
	ID   ranges.ReplicaID `json:"id"`
	Node ranges.NodeID    `json:"node"`
	Role string           `json:"role"` // voter, learner, incoming or outgoing.
	// Missing says why a voter does not keep up; empty if it does.
	Missing string `json:"missing,omitempty"`
}

// RangeOf returns the JSON form of a report.
func RangeOf(r ranges.Report) Range {
	replicas := make([]Replica, len(r.Desc.Replicas))
	for i, rep := range r.Desc.Replicas {
		replicas[i] = Replica{ID: rep.ID, Node: rep.Node, Role: rep.Role.String()}
		if v := r.Voters.On(rep.Node); v.Missing() {
			replicas[i].Missing = v.String()
		}
	}
	return Range{
		ID: r.Desc.ID, Start: Key(r.Desc.Span.Start), End: Key(r.Desc.Span.End),
		Generation: r.Desc.Generation, Leader: r.Leader, Replicas: replicas,
		Bytes: r.Bytes, WritesPerS: r.WritesPerS, ReadsPerS: r.ReadsPerS, Unavailable: whyUnavailable(r),
	}
}

func whyUnavailable(r ranges.Report) string {
	switch {
	case r.Leader != 0:
		return ""
	case !r.Desc.Quorum(func(rep ranges.Replica) bool { return !r.Voters.On(rep.Node).Missing() }):
		return "no majority"
	}
	return "no leader that commits"
}

// A RangeQuery picks ranges. The zero query picks every user range.
type RangeQuery struct {
	Key *Key           // Only the range that holds this key.
	ID  ranges.RangeID // Only this range, which may be the system range.

	From        *Key `json:",omitempty"` // Only the range that holds this key, and those after it.
	Unavailable bool // Only those that have no leader.
	Limit       int  // Only the first so many, unless it is zero.
}

// A Band is a run of neighbouring ranges.
type Band struct {
	Start       Key     `json:"start"`
	End         Key     `json:"end"`
	Ranges      int     `json:"ranges"`
	Moving      int     `json:"moving"`
	Unavailable int     `json:"unavailable"`
	Bytes       int64   `json:"bytes"`
	WritesPerS  float64 `json:"writes_per_s"`
	ReadsPerS   float64 `json:"reads_per_s"`
}

// A Sample is one second of the whole cluster, with latency as nodes measure it.
type Sample struct {
	Time time.Time `json:"time"`
	// Node is set if the sample covers only that node, because there is no planner.
	Node ranges.NodeID `json:"node,omitempty"`

	WritesPerS   float64  `json:"writes_per_s"`
	ReadsPerS    float64  `json:"reads_per_s"`
	WriteP50Ms   float64  `json:"write_p50_ms"`
	WriteP99Ms   float64  `json:"write_p99_ms"`
	ReadP50Ms    float64  `json:"read_p50_ms"`
	ReadP99Ms    float64  `json:"read_p99_ms"`
	MovesRunning int      `json:"moves_running"`
	MovesDone    int      `json:"moves_done"`        // In this second.
	Failures     Failures `json:"failures,omitzero"` // In this second.
}

// Failures counts the requests that nodes did not serve. Apart from Redis, these are attempts,
// which a client may have repeated with success. Redirections to another node do not count.
type Failures struct {
	Unavailable int64 `json:"unavailable"` // Refused, because the range has no leader or no majority.
	Overloaded  int64 `json:"overloaded"`  // Refused, because the node was behind or the deadline had passed.
	DiskFull    int64 `json:"disk_full"`   // Refused for lack of room.
	Unknown     int64 `json:"unknown"`     // Writes that may or may not have applied.
	Redis       int64 `json:"redis"`       // Redis commands that ended in TRYAGAIN or UNKNOWN.
}

// Counts returns the address of each count, in a fixed order.
func (f *Failures) Counts() [5]*int64 {
	return [...]*int64{&f.Unavailable, &f.Overloaded, &f.DiskFull, &f.Unknown, &f.Redis}
}

// Add adds other's counts to f.
func (f *Failures) Add(other Failures) {
	for i, count := range other.Counts() {
		*f.Counts()[i] += *count
	}
}

// The kinds of Event.
const (
	EventMoveDone      = "move-done"
	EventMoveAbandoned = "move-abandoned"
	EventSplit         = "split"
	EventMerge         = "merge"
	EventNode          = "node"
	EventSetting       = "setting"
	EventPlanner       = "planner"
)

// An Event is one line of the cluster's history.
type Event struct {
	Time   time.Time      `json:"time"`
	Kind   string         `json:"kind"`
	Range  ranges.RangeID `json:"range,omitempty"`
	Node   ranges.NodeID  `json:"node,omitempty"`
	From   ranges.NodeID  `json:"from,omitempty"`
	To     ranges.NodeID  `json:"to,omitempty"`
	Reason string         `json:"reason"`
}

// An EventQuery picks events. Zero fields pick all.
type EventQuery struct {
	Range ranges.RangeID
	Node  ranges.NodeID // As Node, From or To.
	Limit int           // The newest so many; 200 if zero.
}

// Moves is what is moving, what is stuck, and why.
type Moves struct {
	MoveCounts
	// Stale says why the list may be old, and why only Running and Paused are counted. It is usually empty.
	Stale string `json:"stale,omitempty"`
	Moves []Move `json:"moves"` // Stuck ones first, then oldest first.
	// Blocked says why moves that are needed cannot begin.
	Blocked []string `json:"blocked"`
	// Pace says what limits the speed of the moves that are running, slowest nodes first.
	Pace []PaceLimit `json:"pace"`
}

// A PaceLimit is one thing that limits the speed of moves, and the nodes at which it does.
type PaceLimit struct {
	Reason string          `json:"reason"`
	Nodes  []ranges.NodeID `json:"nodes"`
	// BytesPerS is the least that one of these nodes allows. It is zero for nodes that allow more than they get.
	BytesPerS int64 `json:"bytes_per_s,omitempty"`
}

// A Move is one replica on its way.
type Move struct {
	Range    ranges.RangeID `json:"range"`
	From     ranges.NodeID  `json:"from"` // Zero when it only adds a replica.
	To       ranges.NodeID  `json:"to"`
	Priority string         `json:"priority"` // balance, manual, drain or repair.
	Step     string         `json:"step"`     // What it is doing now.
	Bytes    int64          `json:"bytes"`
	Seconds  float64        `json:"seconds"`
	Reason   string         `json:"reason"` // Why it was begun.
	Stuck    string         `json:"stuck,omitempty"`
}

// A MoveRequest asks for one replica to move.
type MoveRequest struct {
	Range ranges.RangeID `json:"range"`
	From  ranges.NodeID  `json:"from"`
	To    ranges.NodeID  `json:"to"`
	Wait  bool           `json:"wait"`
}

// A DrainRequest asks for a node to be emptied, or no longer.
type DrainRequest struct {
	Node ranges.NodeID   `json:"node"`
	With []ranges.NodeID `json:"with,omitempty"` // Further nodes. Either all are marked, or none is.
	Undo bool            `json:"undo"`
}

// SplitResult is the outcome of Split.
type SplitResult struct {
	Created int `json:"created"` // Keys at which no range started before.
}

// A Setting is one cluster-wide setting.
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default,omitempty"`
	Help    string `json:"help,omitempty"`
}

// A Verification is the outcome of Verify.
type Verification struct {
	Ranges     int       `json:"ranges"` // Compared in full, the system range included.
	Replicas   int       `json:"replicas"`
	Mismatches []Finding `json:"mismatches"` // Replicas differ.
	Unchecked  []Finding `json:"unchecked"`  // Not every voter could be compared.
}

// OK reports whether every range was compared, and none differed.
func (v Verification) OK() bool { return len(v.Mismatches) == 0 && len(v.Unchecked) == 0 }

// A Finding is what Verify has to say about one range.
type Finding struct {
	Range  ranges.RangeID `json:"range"`
	Detail string         `json:"detail"`
}
