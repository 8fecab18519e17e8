// Package flow holds the rules by which a node lets snapshots in and out: which
// offers it accepts, in what order they start, and when each chunk may move.
//
// It does no I/O, starts no goroutine and reads no clock, so package transfer and the
// simulator run the same rules. Nothing here is safe for concurrent use. Callbacks run
// inside the call that makes them due, and must not call back into this package.
package flow

import (
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transfer/pace"
	"github.com/drover-kv/drover/internal/wire"
)

// maxQueuedOffers bounds the offers of the lowest priority that may wait for a slot.
// Each higher priority finds room for as many again.
const maxQueuedOffers = 1024

// The reasons for which an offer is refused.
var (
	ErrNoRoom    = errors.New("the disk has no room for the snapshot")
	ErrQueueFull = errors.New("too many snapshots are waiting")
)

// A Control is one node's flow control for snapshots. Its owner calls Advance with the
// time before and after any other use, and again when the wait that it returns is over.
type Control struct {
	In, Out Budget

	receiving Slots
	reserved  int64 // Bytes of the disk that running snapshots have been promised.

	controller  *pace.Controller
	windowStart time.Time
}

// New returns a Control whose first window of the pace begins now.
func New(now time.Time) *Control {
	c := &Control{controller: pace.NewController(), windowStart: now}
	c.applyRate()
	return c
}

// Advance meets the claims on both budgets that are due. It returns how long the next
// one has to wait, or zero if none is waiting.
func (c *Control) Advance(now time.Time) time.Duration {
	in, out := c.In.advance(now), c.Out.advance(now)
	if in == 0 || out == 0 {
		return max(in, out)
	}
	return min(in, out)
}

// An Intake is an offer that has been accepted.
type Intake struct {
	slot     *Slot
	reserved int64
}

// Accept puts an offer in the queue for a slot, or refuses it. It takes the sender's
// normal latencies too, for the pace. Once granted has been called, the receiver
// calls Start. An accepted offer must be ended with Finish, started or not.
func (c *Control) Accept(o wire.Offer, normal pace.Latencies, room ranges.Room, granted func()) (*Intake, error) {
	if o.Bytes > RoomFor(o, room) {
		return nil, ErrNoRoom
	}
	if len(c.receiving.queue) >= maxQueuedOffers*int(1+o.Priority) {
		return nil, ErrQueueFull
	}
	c.controller.Hear(normal)
	return &Intake{slot: c.receiving.Request(o.Priority, o.Bytes, granted)}, nil
}

// Start sets aside disk space for an accepted offer, or refuses it after all: the
// disk may have filled while it waited, and other snapshots need their space too.
func (c *Control) Start(in *Intake, o wire.Offer, room ranges.Room) error {
	if c.reserved+o.Bytes > RoomFor(o, room) {
		return ErrNoRoom
	}
	in.reserved = o.Bytes
	c.reserved += o.Bytes
	return nil
}

// Finish gives back an offer's slot and its disk space.
func (c *Control) Finish(in *Intake) {
	c.reserved -= in.reserved
	in.reserved = 0
	c.receiving.Release(in.slot)
}

// RoomFor returns how many more bytes of the disk the snapshot that o offers may use.
// If that turns negative, a snapshot that is under way must be broken off.
func RoomFor(o wire.Offer, room ranges.Room) int64 {
	switch {
	case o.To.Role == ranges.Learner:
		return room.ForMove(o.Desc.Move.Priority)
	case o.Desc.ID == ranges.SystemRange: // It is small, and needed to move data off a full disk.
		return room.ForVoter(ranges.Rescue)
	}
	return room.ForVoter(o.Priority)
}

// NextWindow returns how long it is until EndWindow is due. Windows follow the wall
// clock, so that all nodes' are in step.
func NextWindow(now time.Time) time.Duration {
	return pace.Period - time.Duration(now.UnixNano())%pace.Period
}

// EndWindow sets the rate by what the node saw since the last call. The caller gives
// the window's latencies, the health of storage and the time.
func (c *Control) EndWindow(w pace.Window) {
	elapsed := max(w.End.Sub(c.windowStart), time.Millisecond)
	c.windowStart = w.End
	w.Large = c.receiving.anyLarge()
	w.Moved = pace.Rate(max(c.Out.takeSpent(), c.In.takeSpent()) / elapsed.Seconds())
	c.controller.Step(w)
	c.applyRate()
}

// SetRate fixes the bytes a second in each direction. Zero is automatic.
func (c *Control) SetRate(bytesPerS int64) {
	c.controller.Fix(pace.Rate(max(bytesPerS, 0)))
	c.applyRate()
}

func (c *Control) applyRate() {
	rate, _ := c.controller.Rate()
	c.In.rate, c.Out.rate = rate, rate
}

// Normal returns this node's latencies when nothing moves, to be sent with an offer.
func (c *Control) Normal() pace.Latencies { return c.controller.Normal() }

// A Status is the state of a Control, for operators.
type Status struct {
	RateBytesPerS int64         // The budget in each direction.
	SlowedBy      string        // What is lowering it, if anything.
	WriteLimit    time.Duration // The p99 of writes above which it is lowered.

	Receiving int
	Queued    int // Offers that wait here for a slot.
}

// Status returns the present state.
func (c *Control) Status() Status {
	rate, reason := c.controller.Rate()
	return Status{
		RateBytesPerS: int64(rate), SlowedBy: reason, WriteLimit: c.controller.WriteLimit(c.receiving.anyLarge()),
		Receiving: len(c.receiving.holders), Queued: len(c.receiving.queue),
	}
}
