package transport

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// began is when a write was first sent. It lies so far ahead that no wait for a witness runs out.
var began = clock.Now().Add(24 * time.Hour)

// readingAt is of a node's clock, at times after began.
func readingAt(theirs, ours time.Duration) clock.Reading {
	return clock.Reading{Theirs: clock.Time(1000 * time.Hour).Add(theirs), Ours: began.Add(ours)}
}

func TestAStopOfTheClockIsAddedToTheAgeOfEarlierWrites(t *testing.T) {
	const stop = 90 * time.Second
	var ws Witnesses
	ws.note(1, readingAt(0, 0), true)
	ws.note(2, readingAt(0, time.Second), true)
	if ws.Testify(2, began) != Awaited || ws.Testify(1, began) != Vouched {
		t.Error("a retry should wait for a witness only at the node that was first heard after its write")
	}
	ws.note(1, readingAt(stop+2*time.Second, 2*time.Second), true)
	if added := began.Sub(ws.thaw(began)); ws.Testify(2, began) != Vouched || added < stop-time.Second || added > stop {
		t.Errorf("the witness has added %v to the write's age", added)
	}
	if later := began.Add(3 * time.Second); ws.thaw(later) != later {
		t.Error("a later write is made older too")
	}
}

func TestAReadingThatWasHeldUpIsNoStop(t *testing.T) {
	var ws Witnesses
	ws.note(1, readingAt(0, 0), true)
	ws.note(1, readingAt(time.Second, 135*time.Second), false)
	ws.note(1, readingAt(136*time.Second, 135*time.Second), false)
	if added := began.Sub(ws.thaw(began)); added != 0 {
		t.Errorf("%v was added to the write's age", added)
	}
}

// The only node that the client had heard is gone when its clock runs again.
func TestAStopOfTheClockWithoutAWitnessIsNoticed(t *testing.T) {
	var ws Witnesses
	since := clock.Now().Add(-2 * witnessWait)
	ws.note(1, clock.Reading{Theirs: 1, Ours: since}, true)
	ws.note(2, clock.Reading{Theirs: 1, Ours: since.Add(witnessWait)}, true)
	if ws.Testify(2, since) == Vouched && ws.thaw(since) == since {
		t.Error("the write is retried as if no time had passed")
	}
}

func TestAClientsOwnNodeIsNoWitness(t *testing.T) {
	ws := Witnesses{Self: 1}
	ws.note(1, readingAt(0, 0), true)
	ws.note(2, readingAt(0, time.Second), true)
	ws.note(1, readingAt(2*time.Second, 2*time.Second), false)
	if ws.Testify(2, began) == Vouched {
		t.Error("a clock has vouched for itself")
	}
}

func TestAHeartbeatShowsAStopOfTheClock(t *testing.T) {
	ws := Witnesses{Self: 1}
	ws.Hear(2, &wire.Heartbeat{Boot: 1, Sent: clock.Time(100 * time.Hour)}, clock.Now())
	ws.Hear(2, &wire.Heartbeat{Boot: 2, Sent: 1}, clock.Now()) // Its machine has restarted.
	since := clock.Now().Add(-1)
	ws.Hear(2, &wire.Heartbeat{Boot: 2, Sent: clock.Time(time.Hour)}, clock.Now())
	if added := since.Sub(ws.thaw(since)); added < time.Hour/2 {
		t.Errorf("%v was added to the write's age", added)
	}
}

// A client may have several connections to a node.
func TestAReadingThatWasOvertakenCostsNoWitness(t *testing.T) {
	var ws Witnesses
	ws.note(1, readingAt(0, 0), true)
	ws.note(1, readingAt(time.Second, time.Second), false)
	ws.note(1, readingAt(time.Second-time.Millisecond, time.Second), false)
	if !ws.Knew(1, began) {
		t.Error("the node is no longer a witness")
	}
}

// A client counts on from its last reading of the node's clock, so it can date a write after the moment when that stopped.
func TestANodeAddsAStopToAWriteThatWasSentDuringIt(t *testing.T) {
	const stop = 90 * time.Second
	ws := Witnesses{Self: 1}
	ws.note(2, readingAt(0, 0), true)
	ws.note(2, readingAt(stop, time.Millisecond), false)
	if since := began.Add(staleAfter); since.Sub(ws.ThawReceived(since)) < stop-time.Second {
		t.Error("the write is as young as its client said")
	}
	if later := began.Add(2 * staleAfter); ws.ThawReceived(later) != later {
		t.Error("a later write is made older too")
	}
}

func TestAPeerThatRestartsWithALaterClockAgesNoWriteOfOthers(t *testing.T) {
	ws := Witnesses{Self: 1}
	ws.Hear(2, &wire.Heartbeat{Boot: 1, Sent: clock.Time(time.Hour)}, began)
	ws.Hear(2, &wire.Heartbeat{Boot: 2, Sent: clock.Time(100 * time.Hour)}, began.Add(time.Second))
	if added := began.Sub(ws.ThawReceived(began)); added != 0 {
		t.Errorf("%v was added to the write's age", added)
	}
}

// A node that wakes from a pause finds heartbeats of both of a peer's boots.
func TestAHeartbeatOfAnEarlierBootShowsNoStop(t *testing.T) {
	ws, woke := Witnesses{Self: 1}, began.Add(9*time.Second)
	ws.Hear(2, &wire.Heartbeat{Boot: 1, Sent: began}, began)
	ws.Hear(2, &wire.Heartbeat{Boot: 2, Sent: woke}, woke)
	ws.Hear(2, &wire.Heartbeat{Boot: 1, Sent: began.Add(time.Second)}, woke)
	ws.Hear(2, &wire.Heartbeat{Boot: 1, Sent: began.Add(7 * time.Second)}, woke)
	if added := woke.Sub(ws.ThawReceived(woke)); added != 0 {
		t.Errorf("%v was added to the write's age", added)
	}
}

// The client and node 1 stand still for 90 s. It hears just what it would have if they had not.
func TestAWitnessThatWasFrozenWithItsClientDoesNotVouch(t *testing.T) {
	if knownbug.Expect(t, "stopped-clock-breaks-a-lease", "as if no time had passed") {
		return
	}
	var ws Witnesses
	ws.note(1, readingAt(0, 0), true)
	ws.note(2, readingAt(91*time.Second, time.Second), true)
	ws.note(1, readingAt(2*time.Second, 2*time.Second), false)
	if ws.Testify(2, began) == Vouched && ws.thaw(began) == began {
		t.Error("the write is retried as if no time had passed")
	}
}
