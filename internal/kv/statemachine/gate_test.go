package statemachine

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Writes enter the log before the leader has applied a gate, so the log's order must decide.
func TestAGateJudgesWritesInTheOrderOfTheLog(t *testing.T) {
	c := newCounter(t)
	var session wire.SessionID
	send := func(op wire.Op, flags wire.Flags, gate int64, want wire.Code) {
		t.Helper()
		session++
		req := wire.Request{Op: op, Key: []byte("n"), Delta: gate, Options: wire.Options{Flags: flags}, ID: wire.WriteID{Session: session, Seq: 1}}
		if got := c.send(req, 0); got.Code != want {
			t.Errorf("with gate %d, op %d with flags %d got code %d", c.Access.Gate, op, flags, got.Code)
		}
	}
	send(wire.Put, 0, 0, wire.OK)
	send(wire.SetGate, wire.ForRestore, 1, wire.OK)
	c.reload()
	send(wire.Put, 0, 0, wire.Unavailable)
	send(wire.Put, wire.ForRestore, 0, wire.OK)

	send(wire.SetGate, wire.ForRestore, 2, wire.OK)
	send(wire.SetGate, wire.ForRestore, 1, wire.OK) // It is late, and closes nothing.
	send(wire.Put, 0, 0, wire.OK)
	send(wire.Put, wire.ForRestore, 0, wire.Unavailable)

	send(wire.SetGate, wire.ForRestore, 3, wire.OK)
	if part := c.splitOff(new(engine.Batch)); !part.Access.Closed() {
		t.Error("a part of a closed range is open")
	}
}
