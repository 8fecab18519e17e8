// Package txn is a leader's part in transactions. docs/internals/protocol.md teaches the protocol, package intent has
// its messages, and package statemachine applies them.
//
//	desk.go         what the replica calls, and what it must provide
//	coordinator.go  the home: from a client's Commit to its Decide; parts.go divides it among ranges, and stride.go follows a conflict
//	weigh.go        what a Commit will cost, before it locks anything
//	retry.go        a Commit that comes again while it is being carried out
//	resolver.go     how the decision reaches every intent, whoever dies meanwhile
//	relay.go        how what a transaction publishes reaches the log of messages
//	waiting.go      calls that meet a locked key
//	claim.go        turns on keys that programs race for; reserve.go stands in for those until version.Claims
//	watch.go        whether a key has changed, without a version in the data; lookback.go, under an earlier leader
//
// It promises that a Commit is answered exactly once, that a refused one never applies, and that no calls wait for each
// other in a circle. It does no I/O. Its timers decide only when to ask or give up, and never what an outcome is.
package txn

import (
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

const (
	// maxWait is how long a call waits for a lock before it is refused.
	maxWait = 500 * time.Millisecond

	// reviewEvery is how often a leader looks over what is unfinished. It asks about each intent that it has seen before.
	reviewEvery = maxWait / 2

	// An attempt is given up if no range answers it for maxSilence, and a Commit after maxRun.
	maxSilence, maxRun = 2 * maxWait, 4 * maxWait

	// stuckAfter is the age of a lock that no working home would have left.
	stuckAfter = maxRun + 2*maxWait
)

// A Call is a request that has not been answered.
type Call struct {
	Req    *wire.Request
	Reply  func(wire.Response)
	Mark   clock.Time // Heartbeats after this left after the request arrived. A Decide has its Commit's.
	Waited clock.Time // When it first met a lock, or zero.
	Own    bool       // The Desk has made it, so Reply must be called where the replica runs.
	Saw    Sighting
}

// A Sighting is what a read found when it looked for a lock on its key.
type Sighting struct {
	Lock intent.Ticket // Empty if there was none. The read may pass any other, and never this one.

	// Clock is the range's, by which the read judges what has expired. A later reading
	// could be past the deadline of a value that a later lock has found alive, and may renew.
	Clock time.Duration
}

// A Host is what a Desk needs of its replica. No method blocks.
type Host interface {
	Wake()
	// Answer answers a call that the Desk has taken.
	Answer(Call, wire.Response)
	// Call takes req to the leader of its key, and later calls done where the replica runs. A response
	// that is not final says nothing of whether req has applied. RangeEnd guesses where key's range ends.
	Call(req wire.Request, timeout time.Duration, done func(wire.Response))
	RangeEnd(key []byte) string
	// Relay is Call for the log of messages.
	Relay(offer wire.PostOffer, timeout time.Duration, done func(wire.Response))
	// Read runs work where it may wait for the disk, and then done where the replica runs.
	Read(work, done func())
	// Measure finds the lengths of keys' values in the same way.
	Measure(keys [][]byte, done func(intent.Lengths))
	// IsShort reports whether key's value is known, without a wait, to be short or missing.
	IsShort(key []byte) bool
	// SessionsHaveRoom reports whether a session may keep a long answer.
	SessionsHaveRoom() bool
}

// Shared is what the leaders on one node share. It is safe for concurrent use.
type Shared struct {
	Versions Versions
	Stuck    StuckLocks
	watches  watches

	MaxBytes int64        // No key is locked while Bytes is above this. Zero for no limit.
	Bytes    atomic.Int64 // What the intent.Tables of the node's replicas hold in memory.

	weighed, unweighed openWeight
	claimed            atomic.Int64 // The bytes of its leaders' intent.Claims.
}

// A Desk does that work for one term. A leader needs none until it has to do with a transaction.
type Desk struct {
	office
	coordinator coordinator
	resolver    resolver
	relay       relay
	waiting     waiting
	turns       turns
	reviewAt    clock.Time
}

// An office is what the parts of a Desk have in common.
type office struct {
	*view.Leader
	host   Host
	node   *Shared
	queued []Call // For the replica's queues.
	closed bool
}

// submit has the replica itself serve req.
func (o *office) submit(req *wire.Request, mark clock.Time, reply func(wire.Response)) {
	req.Range = o.Range()
	o.queued = append(o.queued, Call{Req: req, Reply: reply, Mark: mark, Own: true})
	o.host.Wake()
}

// NewDesk returns that of a leader which serves.
func NewDesk(l *view.Leader, host Host, node *Shared) *Desk {
	d := &Desk{office: office{Leader: l, host: host, node: node}}
	d.resolver = resolver{office: &d.office}
	d.relay = relay{office: &d.office, resolver: &d.resolver}
	d.turns = turns{office: &d.office, writes: map[string]clock.Time{}}
	d.coordinator = coordinator{office: &d.office, resolver: &d.resolver, waiting: &d.waiting, turns: &d.turns, open: map[uint64]*attempt{}, absent: absentees{}, runs: map[wire.WriteID]*run{}}
	d.waiting = waiting{office: &d.office, resolver: &d.resolver, turns: &d.turns, reserved: map[string]reservation{}, looks: map[look]bool{}}
	return d
}

// TakesWrite must be shown each call just before it would be proposed. It reports whether it has taken the call instead.
func (d *Desk) TakesWrite(c Call) bool {
	switch c.Req.Op {
	case wire.Commit:
		d.coordinator.begin(c)
	case wire.Evaluate:
		d.host.Answer(c, wire.Response{Code: wire.Invalid, Detail: "a store runs no programs"})
	case wire.Weigh:
		d.answerWeigh(c)
	case wire.Claim, wire.EndTurn:
		d.turns.take(c)
	case wire.Ask:
		d.host.Answer(c, d.coordinator.answer(c.Req))
	default:
		return d.waiting.takesWrite(c)
	}
	d.Due(d.reviewAt)
	return true
}

// TakesRead is TakesWrite for a read that the lease allows.
func (d *Desk) TakesRead(c Call) bool { return d.waiting.takesRead(c) }

// Locks reports whether key may be locked at the end of the log. d may be nil.
func (d *Desk) Locks(key []byte) bool { return d != nil && d.waiting.lockOn(key) != intent.Sound }

// Watch returns the answer to wire.Watch. It must be called before the key is read.
func (d *Desk) Watch(key []byte) int64 { return d.waiting.watch(key) }

// Voted follows the applying of a Prepare that this leader has proposed. d may be nil.
func (d *Desk) Voted(req *wire.Request, resp *wire.Response) {
	if d != nil {
		d.waiting.voted(req, resp)
	}
}

// Stored follows the writing of each batch.
func (d *Desk) Stored(b *engine.Batch) {
	if d.waiting.watching {
		d.node.watches.end(TenureOf(d.Own), b)
	}
}

// Drive does what is due, before the leader serves its queues. It returns the calls to put at their heads.
func (d *Desk) Drive() (queued []Call) {
	d.coordinator.settle()
	if len(d.coordinator.open) == 0 && d.State.Transactions() == nil && d.resolver.idle() {
		d.reviewAt = d.Now().Add(reviewEvery)
	} else if d.Due(d.reviewAt) {
		d.coordinator.review()
		d.resolver.review()
		d.relay.drop()
		d.reviewAt = d.Now().Add(reviewEvery)
		d.Due(d.reviewAt)
	}
	d.relay.drive()
	d.turns.expire()
	d.waiting.drive()
	d.turns.drive()
	queued, d.queued = d.queued, nil
	return queued
}

// Close follows the end of the leadership. It returns the calls that the Desk had taken, and has not carried out.
func (d *Desk) Close() []Call {
	d.closed = true
	d.coordinator.close()
	d.waiting.release()
	d.turns.close()
	d.node.Stuck.set(d.Range(), nil)
	for _, w := range d.waiting.waiters {
		d.queued = append(d.queued, w.Call)
	}
	return d.queued
}

func refusal(why string) wire.Response { return wire.Response{Code: wire.Locked, Detail: why} }
