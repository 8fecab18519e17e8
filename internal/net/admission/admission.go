// Package admission decides how much work a node's clients may have in flight, and what becomes
// of the rest, for the Go client and for the Redis port.
//
// Each node has one [Ledger]. It reserves each write's room and session as the write arrives, keeps the writes for
// which there is none, and refuses those that have waited too long. It also grants credit, so that nearly all
// that must wait does so unsent, in a [Turnstile] at the caller's end of the connection.
//
// A connection's credit is what the node answers on it in one [Horizon], plus the portion of a [Pool] that the
// Ledger grants it. By Little's law, the first part keeps the connection's calls waiting for about Horizon, wherever
// they queue: in a socket, on the node or at its followers. The second part lets a connection start and
// grow. It is the same for all connections, so busy ones converge on equal rates, and the
// Ledger shrinks it while calls are late. Each [Kind] of call has credit of its own.
//
// Both ends divide what they have in the same way, among parties and ranges: see [Flow] and gate.
//
// Lookups of routes and retries of undecided writes need credit too, or a node that is late would
// bring more work on itself. Pings need none, and [Turnstile.TimeoutFactor] bounds those.
//
// The package does no I/O, reads no clock and takes no lock. Callers pass in the time,
// serialize their calls, and give back each Ticket once. Package transport does so in port.go and credit.go.
// See journal/decisions/ledger.md.
package admission

import (
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// Horizon is the queueing delay that credit aims for in an overload, before the Pool adds to it.
	// A shorter queue would run dry whenever either end lost its core.
	Horizon = 50 * time.Millisecond

	// MaxWait is how long a call waits for credit before it is refused.
	MaxWait = time.Second
)

// A Kind of call has credit of its own, so that reads never wait for writes.
type Kind uint8

// The kinds. A write is large if it, or the value that it may return, has over largeBytes.
const (
	Reads Kind = iota
	Writes
	LargeWrites
	Kinds

	largeBytes = 4 << 10
)

func (k Kind) String() string { return [...]string{"reads", "writes", "large writes"}[k] }

// ClaimOf returns what req needs if it is made for party, and its answer is expected to hold so many bytes.
func ClaimOf(party Party, req *wire.Request, answerBytes int) Claim {
	bytes := req.Size() + answerBytes
	claim := Claim{Flow: FlowOf(party, req.Range), Cost: CostOf(req.Op.Writes(), bytes)}
	if req.Op.Writes() {
		claim.Kind = Writes
		if bytes > largeBytes {
			claim.Kind = LargeWrites
		}
	}
	return claim
}

// A Claim is the credit that one call needs.
type Claim struct {
	Flow Flow
	Cost Cost
	Kind Kind

	// Prelude marks a question that holds the credit of the write behind it. Its answer earns none.
	Prelude bool
}

// A Cost is an amount of work, or of credit for it. The unit is a small read.
type Cost int64

const (
	// WriteCost is the cost of a small write, which three nodes log and apply. If writes
	// counted as reads do, quick reads would earn the credit for a long queue of writes.
	WriteCost Cost = 8

	// LookupCost is the cost of asking for routes, which may make a node ask its peers.
	LookupCost = WriteCost

	bytesPerCost = 2 << 10
)

// CostOf returns the cost of a call whose request and answer are expected to hold so many bytes.
func CostOf(write bool, bytes int) Cost {
	if write {
		return WriteCost + Cost(bytes/bytesPerCost)
	}
	return 1 + Cost(bytes/bytesPerCost)
}
