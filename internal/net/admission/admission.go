// Package admission is admission control: it decides how much work a node's clients may have in
// flight, and what becomes of the rest. It is the only such control, for the Go client and for
// the Redis port.
//
// A call is sent only with credit. A connection's credit is what the node answers on it
// in one [Horizon], plus the portion of a [Pool] that the node grants it. By Little's law,
// the first part keeps the connection's calls waiting for about Horizon, wherever they queue:
// in a socket, on the node or at its followers. The second part lets a connection start and
// grow. It is the same for all connections, so busy ones converge on equal rates, and the
// node shrinks it while its own queueing delay is long.
//
// A call without credit waits in the connection's [Turnstile], unsent, and is refused after
// [MaxWait]. The wait is what slows callers who retry, so nothing has to recognize them.
//
// Lookups of routes and retries of undecided writes need credit too, or a node that is late would
// bring more work on itself. Pings need none, and [Turnstile.TimeoutFactor] bounds those.
//
// The Pool is on the node, and each Turnstile is at the caller's end of a connection. Package transport
// drives both. The choice to send a call or queue it is made in package router, by sendWithCredit.
//
// The package does no I/O, reads no clock and takes no lock. Callers pass in the time,
// serialize their calls, and give back each Ticket once. Package transport does so in credit.go.
// See journal/decisions/admission.md.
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

// The kinds. A question that precedes a write counts as that write.
const (
	Reads Kind = iota
	Writes
	Kinds
)

// KindOf returns the Kind of req.
func KindOf(req *wire.Request) Kind {
	if req.Op.Writes() || req.Options.Has(wire.ReturnClock) {
		return Writes
	}
	return Reads
}

// A Claim is the credit that one call needs.
type Claim struct {
	Kind Kind
	Flow Flow
	Cost Cost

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
