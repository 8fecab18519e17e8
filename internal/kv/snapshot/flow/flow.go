// Package flow enforces snapshot pacing. It decides which offers a node accepts, in what order
// they start (Slots), and when each chunk may move (Budget), at the rate that package pace chooses.
//
// It does no I/O, starts no goroutine and reads no clock, so package snapshot and the
// simulator run the same rules. Nothing here is safe for concurrent use. Callbacks run
// inside the call that makes them due, and must not call back into this package.
package flow

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

// maxQueuedOffers bounds the offers of the lowest priority that may wait for a slot.
// Each higher priority finds room for as many again.
const maxQueuedOffers = 1024

// The bounds of Control.Window.
const LeastWindow, WidestWindow = 8, 256

// The reasons for which an offer is refused.
var (
	ErrNoRoom    = errors.New("the disk has no room for the snapshot")
	ErrQueueFull = errors.New("too many snapshots are waiting")
)

// A Control is one node's flow control for snapshots. Its owner calls Advance with the
// time before and after any other use, and again when the wait that it returns is over.
type Control struct {
	In, Out Budget // Of chunks.
	Starts  Budget // Of snapshots that arrive. See Counted.

	receiving Slots
	arrived   []*Intake // They wait to be committed together.
	reserved  int64     // Bytes of the disk that running snapshots have been promised.

	voters map[ranges.NodeID]int // How many of the accepted offers for balance each is a voter of.

	controller  pace.Controller
	windowStart time.Time
	served      time.Duration // As of windowStart.
}

// New returns a Control whose first window of the pace begins now.
func New(now time.Time) *Control {
	c := &Control{windowStart: now, voters: map[ranges.NodeID]int{}}
	c.applyRate()
	return c
}

// Advance meets the claims on all budgets that are due. It returns how long the next
// one has to wait, or zero if none is waiting.
func (c *Control) Advance(now time.Time) (wait time.Duration) {
	for _, b := range c.budgets() {
		if next := b.advance(now); next > 0 && (wait == 0 || next < wait) {
			wait = next
		}
	}
	return wait
}

func (c *Control) budgets() [3]*Budget { return [...]*Budget{&c.In, &c.Out, &c.Starts} }

// An Intake is an offer that has been accepted.
type Intake struct {
	slot     *Slot
	voters   []ranges.NodeID
	reserved int64
	commit   func() // See Arrived.
}

// Accept puts an offer in the queue for a slot, or refuses it. It takes the sender's
// Load too, for the pace. Once granted has been called, the receiver waits for a claim on
// Starts if Counted says so, and calls Start, and later Arrived. An accepted offer must be ended with Finish,
// started or not.
func (c *Control) Accept(o wire.Offer, load float64, room ranges.Room, granted func()) (*Intake, error) {
	if o.Bytes > RoomFor(o, room) {
		return nil, ErrNoRoom
	}
	if len(c.receiving.queue) >= maxQueuedOffers*int(1+o.Priority) {
		return nil, ErrQueueFull
	}
	c.controller.Hear(load)
	c.applyRate()
	in := &Intake{slot: c.receiving.Request(o.Priority, o.Bytes, granted)}
	for _, r := range o.Desc.Replicas {
		if o.Priority == ranges.Balance && r.Role != ranges.Learner { // A drain or a repair may be for that very node's sake.
			in.voters = append(in.voters, r.Node)
			c.voters[r.Node]++
		}
	}
	return in, nil
}

// Voters returns the nodes whose lateness belongs in the next pace.Window, in order.
func (c *Control) Voters() []ranges.NodeID { return slices.Sorted(maps.Keys(c.voters)) }

// Counted reports whether o has to wait for Starts. A repair does not, since a range that lacks a replica
// matters more than latency. Nor does any offer while an operator has set a rate, and expects to get it.
func (c *Control) Counted(o wire.Offer) bool {
	return o.Priority < ranges.Repair && !c.controller.Fixed()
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

// Arrived says that a snapshot is whole, and has commit called when it should enter the engine. That takes three syncs
// and holds up the engine's writes, for one snapshot or for many. So small ones that only balance wait for those behind them,
// until six wait, or else until the window of the pace ends. Meanwhile the next streams run.
func (c *Control) Arrived(in *Intake, commit func()) {
	in.commit, c.arrived = commit, append(c.arrived, in)
	c.receiving.endStream(in.slot)
	if in.slot.large || in.slot.priority != ranges.Balance {
		c.commitArrived()
	}
	c.commitIfGathered()
}

func (c *Control) commitIfGathered() {
	const gathered = 6
	if len(c.arrived) >= gathered || !c.receiving.streaming() {
		c.commitArrived()
	}
}

func (c *Control) commitArrived() {
	for _, in := range c.arrived {
		in.commit()
	}
	c.arrived = nil
}

// Finish gives back an offer's slot and its disk space.
func (c *Control) Finish(in *Intake) {
	c.reserved -= in.reserved
	for _, node := range in.voters {
		c.voters[node]--
	}
	maps.DeleteFunc(c.voters, func(_ ranges.NodeID, offers int) bool { return offers == 0 })
	in.reserved, in.voters = 0, nil
	c.receiving.Release(in.slot)
	c.arrived = slices.DeleteFunc(c.arrived, func(other *Intake) bool { return other == in })
	c.commitIfGathered()
}

// MayGainRoom reports whether o is for a voter whose disk may be full, so that the store must be asked for its GainsRoom.
func MayGainRoom(o wire.Offer, room ranges.Room) bool {
	return o.To.Role != ranges.Learner && o.Desc.ID != ranges.SystemRange && room.NearlyFull()
}

// RoomFor returns how many more bytes of the disk the snapshot that o offers may use.
// If that turns negative, a snapshot that is under way must be broken off.
func RoomFor(o wire.Offer, room ranges.Room) int64 {
	switch {
	case o.To.Role == ranges.Learner:
		return room.ForMove(o.Desc.Move.Priority)
	case o.Desc.ID == ranges.SystemRange: // It is small, and needed to move data off a full disk.
		return room.ForVoter(ranges.Rescue)
	case o.GainsRoom:
		return room.ForSmallerCopy()
	}
	if mutant.On("nearly-full-voter-refused") {
		return room.ForMove(ranges.Balance)
	}
	return room.ForVoter(o.Priority)
}

// Patience returns the longest that a chunk of o may wait for a budget, or zero for no limit. No copy is paced
// below twice its range's writes, so the log that piles up meanwhile is shorter than the range. A slower
// pace would save nothing, since that log must be sent too. Only an operator's rate holds all the same.
func (c *Control) Patience(o wire.Offer) time.Duration {
	if o.WriteBytesPerS == 0 || c.controller.Fixed() {
		return 0
	}
	return max(ChunkBytes*time.Second/2/time.Duration(o.WriteBytesPerS), 1)
}

// Window returns how many chunks a stream may have been granted and not yet have stored. That is what
// the pace moves in two round trips, and a few for the receiver's disk.
func (c *Control) Window(trip time.Duration) int {
	return int(min(LeastWindow+2*c.In.rate*trip.Seconds(), WidestWindow))
}

// EndWindow sets the pace by what the node saw since the last call, which should have been about a pace.Period
// ago. It fills in w's load and rates itself. Served is the total time that clients' requests have spent in the node.
func (c *Control) EndWindow(now time.Time, w pace.Window, served time.Duration) {
	length := max(now.Sub(c.windowStart), time.Millisecond)
	w.Load = float64(served-c.served) / float64(length)
	w.In, w.Out = pace.Rate(c.In.endWindow(length)*ChunkBytes), pace.Rate(c.Out.endWindow(length)*ChunkBytes)
	w.Began = c.Starts.endWindow(length)
	c.controller.Step(w)
	c.windowStart, c.served = now, served
	c.commitArrived()
	c.applyRate()
}

// SetRate fixes the bytes a second in each direction. Zero is automatic.
func (c *Control) SetRate(bytesPerS int64) {
	c.controller.Fix(pace.Rate(max(bytesPerS, 0)))
	c.applyRate()
}

func (c *Control) applyRate() {
	p := c.controller.Pace()
	c.In.setRate(float64(p.In) / ChunkBytes)
	c.Out.setRate(float64(p.Out) / ChunkBytes)
	if !c.controller.Fixed() { // Otherwise claims that already wait are met at the old rate.
		c.Starts.setRate(p.Snapshots)
	}
}

// Yields reports whether a stream should let other threads have its core after each chunk. Repairs matter more than
// latency. And where threads queue for the cores all the time, a stream that yields moves one chunk in each of their turns.
func (c *Control) Yields(priority ranges.Priority) bool {
	return priority == ranges.Balance && c.controller.GivesWay()
}

// Load returns how busy this node is with clients, to be sent with an offer.
func (c *Control) Load() float64 { return c.controller.Load() }

// A Status is the state of a Control, for operators.
type Status struct {
	RateBytesPerS int64      // The budget for receiving, or that for sending if only it is used up.
	Limit         pace.Limit // What sets the pace. It is empty unless the pace holds snapshots up.

	Receiving int
	Queued    int // Offers that wait here for a slot.
}

// Status returns the present state.
func (c *Control) Status() Status {
	p := c.controller.Pace()
	s := Status{RateBytesPerS: int64(p.In), Receiving: len(c.receiving.holders), Queued: len(c.receiving.queue)}
	if c.In.limiting() || c.Out.limiting() || c.Starts.limiting() {
		s.Limit = p.Limit
	}
	if c.Out.limiting() && !c.In.limiting() {
		s.RateBytesPerS = int64(p.Out)
	}
	return s
}
