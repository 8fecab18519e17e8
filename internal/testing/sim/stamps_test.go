package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// newStampedScript returns a cluster whose ranges remember a session for 6 s.
func newStampedScript(t *testing.T) *script {
	s := newScript(t, plainProfile(3))
	s.run("session-budget bytes=1\ncrash\nstart\nlead r1 n1\nlead r2 n1\nwait 3s")
	return s
}

func (s *script) expectOutput(lines, want string) {
	s.t.Helper()
	if got := s.run(lines); got != want {
		s.t.Fatalf("got:\n%swant:\n%s", got, want)
	}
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

// An attempt waits in n2, which is frozen with its clock. Another applies, and the range forgets that. Moved
// would have the client apply the write again, at the new range.
func TestAWriteThatWaitedInAFrozenNodeAppliesOnce(t *testing.T) {
	for _, meanwhile := range []string{"", "split m\nwait 1s"} {
		s := newStampedScript(t)
		s.expectOutput("freeze n2\nisolate n2\nincrement x", "increment x: ok 1\n")
		held := s.operations[len(s.operations)-1].req
		held.Deadline = clock.Never
		s.run("wait 20s\n" + meanwhile + "\ncrash n1 n3\nstart n1 n3\nwait 4s\nheal\nwait 4s")
		for _, leader := range []string{"n1", "n2"} {
			s.run("lead r2 " + leader + "\nwait 1s")
			for _, held.Forward = range []bool{true, leader == "n1"} {
				s.expectRefusal(2, held, wire.Forgotten)
			}
		}
		s.run("settle")
	}
}

// A node of 0.2.0 passes on the write of a client that is older yet.
func TestAForwardedWriteNeedsAStamp(t *testing.T) {
	s := newStampedScript(t)
	s.expectRefusal(2, wire.Request{
		Op: wire.Put, Range: ranges.FirstRange, Key: []byte("x"), ID: wire.WriteID{Session: 1, Seq: 1}, Forward: true, Deadline: s.node(2).process.Now().Add(time.Second),
	}, wire.Forgotten)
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
func TestAnUndecidedWriteOutlastsTheSessionsOfAQuietRange(t *testing.T) {
	s := newStampedScript(t)
	s.expectOutput("increment x\nwait 5900ms\nincrement x first-delayed=20s\nsessions n1",
		"increment x: ok 1\nincrement x: ok 2\nn1 keeps 80 bytes of sessions\n")
	s.run("settle")
}

// A restart costs the range's clock all the time for which it was quiet.
func TestAnUndecidedWriteOutlastsTheTimeThatItsRangeLoses(t *testing.T) {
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
	s := newScript(t, plainProfile(3))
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

// newLimitedScript returns a cluster that n1 leads, and in which only small has little memory for sessions.
func newLimitedScript(t *testing.T, small ranges.NodeID, limit int64) *script {
	s := newScript(t, plainProfile(3))
	s.node(small).sessionBudget, s.node(small).maxSessionBytes = limit/3, limit
	s.run("crash\nstart\nlead r1 n1\nlead r2 n1\nwait 3s")
	return s
}

// A flooder uses each session for one write to n1, and waits as its connection would have to.
type flooder struct {
	*script
	session wire.SessionID
	port    *admission.Ledger[struct{}]
	clock   time.Duration // The range's, as last heard.
	answers map[wire.Code]int
}

func (f *flooder) write(lead time.Duration) {
	f.session++
	p := f.node(1).process
	req := wire.Request{
		Op: wire.Delete, Range: ranges.FirstRange, Key: []byte("flood"), ID: wire.WriteID{Session: 1<<40 + f.session, Seq: 1},
		Stamp: f.clock + lead, Deadline: clock.Never,
	}
	if f.port == nil {
		f.port = admission.NewLedger[struct{}](1)
	}
	gap, weight := p.store.SessionGap(&req)
	f.port.Advance(clock.Time(f.now), func() admission.Load { return admission.Load{} })
	f.runFor(max(f.port.SessionTurn(new(admission.Client), &req, weight, gap), ms))
	p.post(0, func() {
		p.store.Submit(&req, func(resp wire.Response) { f.clock = max(f.clock, resp.Clock); f.answers[resp.Code]++ })
	})
}

func TestASmallFollowerOfALargeLeaderKeepsFewSessions(t *testing.T) {
	const limit = 48 << 10
	for _, lead := range []time.Duration{5 * time.Second, 120 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			f := flooder{script: newLimitedScript(t, 3, limit), answers: map[wire.Code]int{}}
			for until := f.now + 20*time.Second; f.now < until; {
				f.write(lead)
				if kept := f.node(3).process.store.Stats().SessionBytes; kept > 2*limit {
					t.Fatalf("the follower keeps %d bytes of sessions, and its limit is %d", kept, limit)
				}
			}
			if lead < 6*time.Second && len(f.answers) > 1 || f.answers[wire.OK] == 0 {
				t.Errorf("the answers are %v", f.answers)
			}
			f.expectOutput("increment x", "increment x: ok 1\n")
		})
	}
}

// The range's clock stands still while its nodes are down, so the client's stamp is that far ahead. A flood
// keeps the leader far over its budget. If it also uses up the room for such stamps, the write has to wait.
func TestAnUndecidedWriteIsNotGivenUpForItsStamp(t *testing.T) {
	for within, flood := range map[time.Duration]int{2 * time.Second: 110, 20 * time.Second: 130} {
		t.Run(within.String(), func(t *testing.T) {
			f := flooder{script: newLimitedScript(t, 1, 8<<10), answers: map[wire.Code]int{}}
			cl, got := f.newClient(), wire.Response{}
			increment := func() {
				cl.do(wire.Request{Op: wire.Increment, Key: []byte("x"), Delta: 1}, within, func(resp wire.Response) { got = resp })
				f.runFor(within)
			}
			increment()
			f.run("crash trusted\nwait 20s\nstart\nlead r2 n1\nwait 2s")
			for range flood {
				f.write(100 * time.Second)
			}
			cl.firstDelay, cl.only = time.Minute, 1
			increment()
			if got.Code != wire.OK || got.Number != 2 {
				t.Errorf("the write ends as %s, with %d", codeNames[got.Code], got.Number)
			}
			f.run("wait 1m")
			f.expectOutput("increment x", "increment x: ok 3\n")
		})
	}
}

// answerSoon returns what a node answers to req within 100 ms.
func (s *script) answerSoon(at ranges.NodeID, req wire.Request) (got wire.Response) {
	p := s.node(at).process
	p.post(0, func() {
		p.store.Submit(&req, func(resp wire.Response) { got = resp })
		p.turnIn(0)
	})
	s.run("wait 100ms")
	return got
}

// The leader's appends are lost for longer than sessions are kept, and commit when it cannot apply them. The others
// can, and so forget a session that was used after the last entry that the leader has applied.
func TestALeaderThatCannotApplyDoesNotTellAnOldClock(t *testing.T) {
	s := newStampedScript(t)
	s.run("put a one\nstall n3\nwait 2s\ndrop from=n1 type=App\nput a two & quietly\nwait 9s")
	write := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("b"), Deadline: clock.Never}
	s.run("put b one & quietly\nwait 100ms\nheal\nclog n1\nwait 300ms")
	write.ID, write.Stamp = wire.WriteID{Session: 1, Seq: 1}, s.answerSoon(1, wire.AskClock(write.Range, write.Key)).Clock
	s.run("crash n1\nlead r2 n2")
	if got := s.answerSoon(2, write); write.Stamp == 0 || got.Code != wire.OK {
		t.Errorf("a write with the stamp %v ends as %s", write.Stamp, codeNames[got.Code])
	}
}

// The same, but the clock is told before any of those entries has committed. The write comes within a second.
func TestALeaderThatCannotCommitDoesNotTellAnOldClock(t *testing.T) {
	askClockBeforeCommit(t, "2s", "9s", false)
}

// The first of the entries that wait makes the clock leap by more than wire.MaxToldLead. The range has
// no sessions by then, so memory is not short, and they must wait for longer than the usual retention.
// So the write may be refused as forgotten, and must then have changed nothing.
func TestALongIdleLeaderThatCannotCommitCostsAWriteOnlyARefusal(t *testing.T) {
	askClockBeforeCommit(t, "5m", "2m", true)
}

func askClockBeforeCommit(t *testing.T, idle, stuck string, mayForget bool) {
	s := newStampedScript(t)
	s.run("put a one\nstall n3\nwait " + idle + "\ndrop from=n1 type=App\nput a two & quietly\nwait " + stuck + "\nput b one & quietly\nwait 100ms")
	write := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("b"), Deadline: clock.Never}
	write.ID, write.Stamp = wire.WriteID{Session: 1, Seq: 1}, s.answerSoon(1, wire.AskClock(write.Range, write.Key)).Clock
	s.run("heal\nwait 500ms")
	write.Value = []byte("two")
	got := s.answerSoon(1, write)
	if write.Stamp == 0 || got.Code != wire.OK && !(mayForget && got.Code == wire.Forgotten) {
		t.Errorf("a write with the stamp %v ends as %s", write.Stamp, codeNames[got.Code])
	}
	read := s.answerSoon(1, wire.Request{Op: wire.Get, Range: write.Range, Key: write.Key, Deadline: clock.Never})
	if !read.Code.Final() || (string(read.Value) == "two") != (got.Code == wire.OK) {
		t.Errorf("after %s, a read gets %s %q", codeNames[got.Code], codeNames[read.Code], read.Value)
	}
}

// The entries that wait are lost, and the next leader has restarted, so its clock lacks all the idle time.
func TestTheClockOfLostEntriesIsNotTooFarAhead(t *testing.T) {
	s := newStampedScript(t)
	s.run("put a one\nwait 5m\ndrop from=n1 type=App\nput a two & quietly\nwait 100ms")
	write := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("b"), Deadline: clock.Never}
	write.ID, write.Stamp = wire.WriteID{Session: 1, Seq: 1}, s.answerSoon(1, wire.AskClock(write.Range, write.Key)).Clock
	s.run("kill\nstart n2 n3\nlead r2 n2\nwait 1s")
	if got := s.answerSoon(2, write); write.Stamp < wire.MaxToldLead || got.Code != wire.OK {
		t.Errorf("a write with the stamp %v ends as %s", write.Stamp, codeNames[got.Code])
	}
}
