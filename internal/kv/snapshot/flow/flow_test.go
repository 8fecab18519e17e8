package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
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

func TestSmallSnapshotsThatBalanceAreCommittedTogether(t *testing.T) {
	var c *Control
	var intakes []*Intake
	committed := 0
	accept := func(priority ranges.Priority, bytes int64, offers int) {
		c, intakes, committed = New(time.Time{}), nil, 0
		for range offers {
			in, err := c.Accept(wire.Offer{Desc: ranges.InitialDescriptor(2, 1), Priority: priority, Bytes: bytes}, 0, ranges.Room{Free: 1 << 40}, func() {})
			if err != nil {
				t.Fatal(err)
			}
			intakes = append(intakes, in)
		}
	}
	arrive := func(some []*Intake) {
		for _, in := range some {
			c.Arrived(in, func() { committed++ })
		}
	}
	expect := func(want int, when string) {
		t.Helper()
		if committed != want {
			t.Errorf("%d are committed %s, want %d", committed, when, want)
		}
	}
	accept(ranges.Balance, 0, 20)
	arrive(intakes[:5])
	expect(0, "while more will come")
	arrive(intakes[5:7])
	expect(6, "once six wait")
	c.EndWindow(time.Time{}.Add(time.Second), pace.Window{}, 0)
	expect(7, "after the window")

	accept(ranges.Balance, 0, 3)
	arrive(intakes[:2])
	c.Finish(intakes[0])
	c.Finish(intakes[2])
	expect(1, "once the others have failed")

	accept(ranges.Balance, 0, 1)
	arrive(intakes)
	expect(1, "with none behind")
	accept(ranges.Repair, 0, 20)
	arrive(intakes[:1])
	expect(1, "of a repair")
	accept(ranges.Balance, 2*largeBytes, 20)
	arrive(intakes[:1])
	expect(1, "of large ones")
}

func TestASnapshotThatIsWholeLetsTheNextStreamRun(t *testing.T) {
	c, started := New(time.Time{}), 0
	var intakes []*Intake
	for range 2 * maxHolders {
		in, err := c.Accept(wire.Offer{Desc: ranges.InitialDescriptor(2, 1), Priority: ranges.Balance}, 0, ranges.Room{Free: 1 << 40}, func() { started++ })
		if err != nil {
			t.Fatal(err)
		}
		intakes = append(intakes, in)
	}
	for whole, in := range intakes[:maxHolders] { // No commit ends.
		if want := min(whole+MaxStreams, maxHolders); started != want {
			t.Fatalf("%d have started once %d are whole, want %d", started, whole, want)
		}
		c.Arrived(in, func() {})
	}
	c.Finish(intakes[0])
	if started != maxHolders+1 {
		t.Errorf("%d have started once one has ended", started)
	}
}
