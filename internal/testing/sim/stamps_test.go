package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// newStampedScript returns a cluster whose ranges remember a session for 6 s.
func newStampedScript(t *testing.T) *script {
	p := plainProfile(3)
	p.stamps = true
	s := newScript(t, p)
	s.run("session-budget bytes=1\ncrash\nstart\nlead r1 n1\nlead r2 n1\nwait 3s")
	return s
}

func (s *script) expectOutput(lines, want string) {
	s.t.Helper()
	if got := s.run(lines); got != want {
		s.t.Fatalf("got:\n%swant:\n%s", got, want)
	}
}

// The client was frozen, and nothing has shown it that. So its retry claims to be new.
func TestAStampRefusesAForgottenWriteThatClaimsToBeNew(t *testing.T) {
	for name, meanwhile := range map[string]string{
		"at once":         "",
		"after a split":   "split m",
		"after a restart": "crash\nstart",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStampedScript(t)
			s.expectOutput("increment x", "increment x: ok 1\n")
			retry := s.operations[len(s.operations)-1].req
			s.run("wait 20s\n" + meanwhile + "\nwait 3s\nlead r2 n1\nwait 1s")
			for _, at := range []ranges.NodeID{1, 2} {
				now := s.node(at).process.Now()
				retry.Forward, retry.Since, retry.Deadline = at != 1, now, now.Add(time.Second)
				s.expectRefusal(at, retry, wire.Forgotten)
			}
			s.run("settle")
		})
	}
}

// The clock is read just before the range forgets its last session, which was used at that very reading.
func TestAWriteInDoubtOutlastsTheSessionsOfAQuietRange(t *testing.T) {
	s := newStampedScript(t)
	s.expectOutput("increment x\nwait 5900ms\nincrement x first-delayed=20s\nsessions n1",
		"increment x: ok 1\nincrement x: ok 2\nn1 keeps 80 bytes of sessions\n")
	s.run("settle")
}

// A restart costs the range's clock all the time for which it was quiet.
func TestAWriteInDoubtOutlastsTheTimeThatItsRangeLoses(t *testing.T) {
	s := newStampedScript(t)
	s.run("increment x\nwait 3m")
	s.expectOutput("increment x first-delayed=20s retrying=15s &\ncrash\nstart\nwait 25s", "increment x: ok 2\n")
	s.run("settle")
}

func TestALeaderThatWakesDoesNotTellAnOldClock(t *testing.T) {
	s := newStampedScript(t)
	s.run("pause n1")
	p, ask, got := s.node(1).process, wire.AskClock(ranges.FirstRange, []byte("x")), wire.Response{}
	p.post(0, func() { p.store.Submit(&ask, func(resp wire.Response) { got = resp }) })
	s.run("increment x\nwait 20s\nresume n1\nwait 2s")
	if got.Code.Final() {
		t.Errorf("it answers %+v", got)
	}
	s.run("settle")
}

func TestAStampCannotKeepASessionForEver(t *testing.T) {
	s := newStampedScript(t)
	s.expectRefusal(1, wire.Request{
		Op: wire.Put, Range: ranges.FirstRange, Key: []byte("x"), ID: wire.WriteID{Session: 1, Seq: 1}, Stamp: time.Hour, Deadline: clock.Never,
	}, wire.Forgotten)
	s.run("settle")
}

// The first entry that would forget the session comes a little too soon. The next must not take a whole retention more.
func TestASessionWhoseStampIsAheadIsForgottenWhenDue(t *testing.T) {
	p := plainProfile(3)
	p.stamps = true
	s := newScript(t, p)
	s.run("put x one")
	req := s.operations[len(s.operations)-1].req
	req.ID.Session++
	req.Stamp, req.Deadline = req.Stamp+30*time.Second, clock.Never
	n := s.node(1).process
	n.post(0, func() {
		n.store.Submit(&req, func(wire.Response) {})
		n.turnIn(0)
	})
	s.expectOutput("wait 95s\nsessions n1\nwait 15s\nsessions n1", "n1 keeps 80 bytes of sessions\nn1 keeps 0 bytes of sessions\n")
}
