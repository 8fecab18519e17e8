package statemachine

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

func TestOneEntryForgetsABoundedNumberOfSessions(t *testing.T) {
	if knownbug.Expect(t, "forgetting-sessions-stops-the-loop", "one entry forgot") {
		return
	}
	const sessions = 100_000
	c := newCounter(t)
	for id := range wire.SessionID(sessions) {
		c.sessions.setLatest(id+1, session{seq: 1, usedAt: c.clock})
	}
	if forgotten := len(c.pass(Timing{Elapsed: 2 * testRetention, Retention: testRetention}).Ops); forgotten > sessions/2 {
		t.Errorf("one entry forgot %d sessions", forgotten)
	}
}
