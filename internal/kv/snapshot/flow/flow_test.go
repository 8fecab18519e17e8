package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestQueueIsInOrderOfPriority(t *testing.T) {
	var s Slots
	var running []*Slot
	for range MaxStreams {
		running = append(running, s.Request(ranges.Repair, 0, func() {}))
	}
	var started []ranges.Priority
	for _, p := range []ranges.Priority{ranges.Balance, ranges.Drain, ranges.Manual, ranges.Repair} {
		s.Request(p, 0, func() { started = append(started, p) })
	}
	want := []ranges.Priority{ranges.Repair, ranges.Drain, ranges.Manual, ranges.Balance}
	for i := range want {
		s.Release(running[i])
		if !slices.Equal(started, want[:i+1]) {
			t.Fatalf("%v have started, want %v", started, want[:i+1])
		}
	}
}

func TestTheMoreASnapshotIsNeededTheMoreOfTheDiskItMayUse(t *testing.T) {
	offer := func(id ranges.RangeID, role ranges.Role, move, priority ranges.Priority) wire.Offer {
		desc, _ := ranges.InitialDescriptor(id, 1).BeginMove(0, 2, move)
		return wire.Offer{Desc: desc, To: ranges.Replica{Role: role}, Bytes: 10, Priority: priority}
	}
	for name, c := range map[string]struct {
		offer     wire.Offer
		leastFree int64
	}{
		"balance":        {offer(2, ranges.Learner, ranges.Balance, ranges.Balance), 1010},
		"drain":          {offer(2, ranges.Learner, ranges.Drain, ranges.Drain), 1010},
		"unpaced drain":  {offer(2, ranges.Learner, ranges.Drain, ranges.Rescue), 1010},
		"repair":         {offer(2, ranges.Learner, ranges.Repair, ranges.Repair), 610},
		"voter":          {offer(2, ranges.Voter, ranges.Balance, ranges.Repair), 210},
		"rescued voter":  {offer(2, ranges.Voter, ranges.Balance, ranges.Rescue), 110},
		"system's voter": {offer(ranges.SystemRange, ranges.Voter, ranges.Balance, ranges.Repair), 110},
	} {
		for free, want := range map[int64]error{c.leastFree: nil, c.leastFree - 1: ErrNoRoom} {
			room := ranges.Room{Free: free, Margin: 1000, Reserve: 200}
			if _, err := New(time.Time{}).Accept(c.offer, 0, room, func() {}); err != want {
				t.Errorf("%s with %d bytes free: got %v, want %v", name, free, err, want)
			}
		}
	}
}

func TestTheWindowCoversARoundTripAtThePace(t *testing.T) {
	c := New(time.Time{})
	c.SetRate(200e6)
	for _, trip := range []time.Duration{0, 3 * time.Millisecond, 80 * time.Millisecond} {
		inFlight, needed := float64(c.Window(trip)*ChunkBytes), 200e6*trip.Seconds()
		if inFlight < needed || inFlight > 2*needed+LeastWindow*ChunkBytes {
			t.Errorf("%.0f bytes for a round trip of %v", inFlight, trip)
		}
	}
}
