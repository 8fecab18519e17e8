package wire

import (
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
)

// The limits that clients and nodes must agree on.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 1 << 20

	// ScanPageBytes ends a page of a scan; the pair that crosses it is included.
	ScanPageBytes = 256 << 10

	// RetryWindow is how long after its first attempt a write may be retried.
	// Ranges remember outcomes for longer than this.
	RetryWindow = 60 * time.Second
)

// An Op is what a request asks for.
type Op uint8

const (
	Get Op = iota + 1
	Scan
	Put
	Delete // Does not look, so it cannot say whether the key existed.
	DeleteIfPresent
	PutIfAbsent
	PutIfPresent
	CompareAndSet
	Increment // On a decimal int64; a missing key counts as 0.
)

// Writes reports whether op goes through the log.
func (op Op) Writes() bool { return op >= Put }

// Conditional reports whether op is a write that depends on the key's value.
func (op Op) Conditional() bool { return op >= DeleteIfPresent }

// A SessionID is a random name for a series of writes, of which at most one is
// outstanding at a time. A range need only remember a session's latest write.
type SessionID uint64

// A WriteID is the same in every attempt at one write, so that it applies once.
type WriteID struct {
	Session SessionID
	Seq     uint64 // From 1, and greater for each new write of the session.
}

// A Request is one attempt at one operation. Whoever is handed a Request may
// keep its slices.
type Request struct {
	Op       Op
	Range    ranges.RangeID
	Key      []byte // For Scan, the first key.
	Value    []byte
	Expected []byte // CompareAndSet.
	Delta    int64  // Increment.
	End      []byte // Scan: the bound, exclusive; empty for none.
	Limit    uint32 // Scan: the most pairs; zero for as many as fit a page.

	ID WriteID // Writes only.

	// Deadline is the last moment, on the receiving node's own clock, at which
	// a write may enter the log. The sender derives it from a reading that the
	// node gave it, so that it falls inside RetryWindow. Without it, an attempt
	// delayed past the range's memory would apply a second time.
	Deadline clock.Time

	// Forward asks a follower to pass the request on to the leader, once.
	Forward bool
}

// A Code is how an attempt ended.
type Code uint8

const (
	// Final answers.
	OK         Code = iota
	No              // The key is missing, or the condition does not hold.
	NotInteger      // Increment met a value that is not one, or would overflow.
	Invalid         // The request is malformed or too large; see Detail.
	Denied          // The client's role does not allow it.

	// Refusals: this attempt was not and will not be applied.
	NotLeader   // Try Route.Leader, if there is one.
	WrongRange  // The range is not here (no Route) or no longer holds the key.
	Unavailable // The range cannot reach a majority.
	Overloaded  // Back off.
	DiskFull    // Only reads and deletes are taken until there is room.
	Expired     // Deadline has passed.

	// Unknown means that this attempt may yet apply. A later refusal of another
	// attempt does not change that; only a final answer does.
	Unknown
)

// Final reports whether c settles the operation.
func (c Code) Final() bool { return c < NotLeader }

// A Pair is a key and its value.
type Pair struct{ Key, Value []byte }

// A Response answers one Request.
type Response struct {
	Code   Code
	Value  []byte // Get.
	Number int64  // Increment: the new value.
	Pairs  []Pair // Scan.
	Resume []byte // Scan: where to go on, in this range or the next; empty when End was reached.
	Detail string // For people.

	// Route is the answering replica's view of its range, sent with refusals.
	Route *ranges.Route
}
