// Package health is the one measure of whether a replica or a node does its work: how
// promptly it acknowledges what it is sent, as the sender observes it.
//
// A leader keeps a Meter for each voter, which costs nothing while the voter owes nothing.
// Trouble that affects all of a node's replicas at once is kept in one Condition for the
// node, so that it is also reported once. Both give a Verdict. Neither changes its verdict
// for a short pause, nor takes it back at the first sign of life. Callers must call Observe
// whenever what they measure changes.
//
// A Meter works within seconds. A Link measures the way to a whole node within milliseconds, and gives it a State.
//
// The package does no I/O and reads no clock. All times are on the observer's clock.
package health

import "time"

const (
	// Limit is how long a voter may owe an acknowledgement, and a node may be in trouble,
	// before it counts as missing. It is as long as a write waits in the log before its
	// client is told that the outcome is unknown.
	Limit = 3 * time.Second

	// Probation takes the place of Limit for a voter whose node has just come back.
	Probation = Limit / 3

	// Recovery is how long a node must be free of trouble to count as well again. It is
	// longer than Probation, so that by then its voters that are still behind are known.
	Recovery = Limit / 2

	// Calm is the longest queue of a node that has all the room for another's leaders. One that gathers its work stays within it.
	Calm = 8 * time.Millisecond
)

// A Verdict says whether a voter or a node keeps up, and if not, why.
type Verdict uint8

const (
	OK Verdict = iota
	// Unproven is no verdict: the observer is too new to know, so an earlier one stands.
	Unproven

	// These are about a node, and so about all its voters.

	Unreachable // Heartbeats do not make the round trip.
	DiskStalled
	DiskFull

	// These are about one voter, on a node that seems well.

	Silent        // It acknowledges nothing.
	Lagging       // It acknowledges or applies entries, but too late.
	NeedsSnapshot // The entries that it lacks are gone, and a snapshot is on its way.

	// Narrow is about a node: large packets do not reach it, so neither would a snapshot.
	Narrow

	// Verdicts is how many there are.
	Verdicts
)

// Missing reports whether a voter with this verdict must not be counted on.
func (v Verdict) Missing() bool { return v > Unproven }

func (v Verdict) String() string {
	return [Verdicts]string{
		"ok", "unproven", "unreachable", "disk stalled", "disk full", "not acknowledging", "lagging", "waiting for a snapshot", "large packets lost",
	}[v]
}
