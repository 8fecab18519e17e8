package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// n2 misses a split, and so keeps a leftover, from before any key of the right part was written.
func TestRecoverTakesALeftoverWithoutTheKeysForNoCopy(t *testing.T) {
	s := newScript(t, plainProfile(5))
	s.startControlPlane(time.Hour, true)
	s.run(`put a old
		wait 2s
		crash n2
		split m
		wait 2s
		move r2 from=n2 to=n4
		wait 5s
		put x new
		wait 2s`)
	report := s.recoverWithout(func() { s.run("start n2\nlearn r2 n2\nwait 2s") }, 1, 3)
	if spans := report.Spans; len(spans) != 2 || spans[1].Remedy != api.Emptied || !spans[1].EmptyLeftover || report.Emptied != 1 || report.Rebuilt != 1 {
		t.Errorf("%d spans were rebuilt and %d emptied: %+v", report.Rebuilt, report.Emptied, spans)
	}
}

// A transaction has committed, and is not yet resolved. Its home holds no key, and then survives only in kept files.
// Those have the commit record, without which the intent in the other range would be aborted.
func TestAnEmptiedSpanKeepsTheCommitRecordsOfItsLeftover(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.startControlPlane(time.Hour, true)
	s.run("split m\nwait 2s\ndrop type=resolve\ndrop type=ask")
	s.expectOutput("commit a: x:>new", "commit a:: ok none\n")
	s.run("wait 1s\nkeep-data n1")
	report := s.recoverWithout(func() { s.run("lose-user-data\npass") })
	if spans := report.Spans; len(spans) == 0 || spans[0].Remedy != api.Emptied || !spans[0].EmptyLeftover {
		t.Fatalf("the home is not emptied: %+v", spans)
	}
	s.expectOutput("get x:", "get x:: ok new\n")
}

// The same, but it is the intent that lies in a leftover without a key.
func TestAnEmptiedSpanKeepsTheIntentsOfItsLeftover(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.startControlPlane(time.Hour, true)
	s.run("split m\nwait 2s\ndrop type=resolve\ndrop type=ask")
	s.expectOutput("commit a:>new x:>new", "commit a:>new: ok\n")
	s.run("wait 1s\nkeep-data n1")
	report := s.recoverWithout(func() { s.run("lose-user-data m\npass") })
	if spans := report.Spans; len(spans) != 1 || spans[0].Remedy != api.Emptied || !spans[0].EmptyLeftover {
		t.Fatalf("the intent's range is not emptied: %+v", spans)
	}
	s.expectOutput("get a:\nget x:", "get a:: ok new\nget x:: ok new\n")
}
