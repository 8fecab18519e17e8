package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// These tests are for attempts that the scripts' client never makes: it reads a node's clock afresh
// for each, and heeds no answer that takes longer than attemptTimeout.

// heldAttempt returns an attempt at an increment of x, sent to n2 when that had been frozen for frozenFor. Another attempt has
// applied, and the range has forgotten it. After the lines of meanwhile, n2's peers have restarted, and it has woken.
func heldAttempt(t *testing.T, frozenFor time.Duration, meanwhile string) (*script, wire.Request) {
	s := newScript(t, plainProfile(3))
	s.run("session-budget bytes=1\ncrash\nstart\nlead r1 n1\nlead r2 n1\nwait 3s\nfreeze n2\nisolate n2")
	s.runFor(frozenFor)
	held := wire.Request{Op: wire.Increment, Range: ranges.FirstRange, Key: []byte("x"), Delta: 1}
	held.Since = s.node(2).process.Now().Add(frozenFor) // Its sender has counted on.
	held.Deadline = held.Since.Add(wire.RetryWindow)
	if got := s.run("increment x"); got != "increment x: ok 1\n" {
		t.Fatal(got)
	}
	held.ID = s.operations[len(s.operations)-1].req.ID
	s.run("wait 20s\n" + meanwhile + "\ncrash n1 n3\nstart n1 n3\nwait 4s\nheal\nwait 4s")
	return s, held
}

func (s *script) expectRefusal(at ranges.NodeID, req wire.Request, want wire.Code) {
	s.t.Helper()
	p, got := s.node(at).process, "nothing"
	p.post(0, func() { p.store.Submit(&req, func(resp wire.Response) { got = codeNames[resp.Code] }) })
	s.runFor(time.Second)
	if got != codeNames[want] {
		s.t.Fatalf("the attempt is answered %s, not %s", got, codeNames[want])
	}
}

// The node hears its peers and catches up before its clock has reached the attempt's Since.
func TestAWriteThatWasSentDuringAStopAppliesOnce(t *testing.T) {
	const frozenFor = wire.MaxReadingAge - 10*ms
	t.Run("forwarded", func(t *testing.T) {
		s, held := heldAttempt(t, frozenFor, "")
		s.run("lead r2 n1\nwait 1s")
		held.Forward = true
		s.expectRefusal(2, held, wire.NotLeader)
		s.run("settle")
	})
	t.Run("proposed", func(t *testing.T) {
		s, held := heldAttempt(t, frozenFor, "")
		s.run("lead r2 n2\nwait 1s")
		s.expectRefusal(2, held, wire.Forgotten)
		s.run("settle")
	})
}

// Moved would have a client that was paused meanwhile apply the write again, at the new range.
func TestAFrozenNodeDoesNotSayMovedOfAForgottenWrite(t *testing.T) {
	s, held := heldAttempt(t, 0, "split m\nwait 1s")
	s.run("lead r2 n1\nwait 1s")
	s.expectRefusal(2, held, wire.NotLeader)
	s.run("lead r2 n2\nwait 1s")
	s.expectRefusal(2, held, wire.Forgotten)

	held.ID.Session++
	held.Since = s.node(2).process.Now()
	s.expectRefusal(2, held, wire.Moved) // A new write is still sent on.
	s.run("settle")
}

// The client was frozen with n2, which then restarted. Its retry is sent afresh, and counts none of the stop.
// To n2 it looks just like that of the script restarted_follower_forwards_a_retry.
func TestARestartedFollowerDoesNotVouchForAnEarlierWrite(t *testing.T) {
	s, retry := heldAttempt(t, 0, "")
	s.run("lead r2 n1\ncrash n2\nstart n2\nwait 2s")
	now := s.node(2).process.Now()
	retry.Forward, retry.Since, retry.Deadline = true, now.Add(-3*time.Second), now.Add(time.Second)
	s.expectRefusal(2, retry, wire.NotLeader)
	s.run("settle")
}
