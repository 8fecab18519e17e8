package sim

import (
	"testing"
	"time"
)

// A range's first voters are lost during a move, or just after it. The target restarts before the recovery.
func TestRecoverKeepsAllThatTheTargetOfAMoveHad(t *testing.T) {
	for name, c := range map[string]struct{ then, want string }{
		"only its snapshot": {`drop to=n4 range=r2 type=App
			pass-snapshots
			until snapshot-installed n4`, "copied"},
		"the entries that followed": {`pass-snapshots
			until move-done`, "later"},
		"an entry whose commit it had not heard of": {`pass-snapshots
			until move-done
			drop to=n4 range=r2 entries=0
			put y last
			wait 20ms`, "last"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, plainProfile(6))
			s.startControlPlane(time.Hour, true)
			s.run(`put y copied
				hold-snapshots
				move r2 from=n3 to=n4
				until snapshot-opened
				put y later
				wait 2s
				` + c.then)
			report := s.recoverWithout(func() { s.run("pass\nwait 1s\ncrash n4\nstart n4\nwait 2s") }, 1, 2, 3)
			if got := s.run("get y"); got != "get y: ok "+c.want+"\n" || len(report.Spans) != 1 || report.Spans[0].Node != 4 {
				t.Errorf("after the recovery of %+v: %swant %s", report.Spans, got, c.want)
			}
		})
	}
}
