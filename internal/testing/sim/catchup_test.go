package sim

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// The entries lie scattered, so on a cold disk each would cost a read.
func TestLearnerCatchesUpFromMemory(t *testing.T) {
	p := plainProfile(4)
	p.log.RetentionBytes = p.log.LimitBytes / 2 // So that reclaiming reads nothing.
	s := newScript(t, p)
	s.run("hold-snapshots\nmove from=n3 to=n4\nuntil snapshot-opened\nfill k kib=30")
	before := s.node(1).files.Reads()
	s.run("pass-snapshots\nuntil move-done")
	const stepsLeft = 3 // The ledger reads back each entry that commits.
	if reads := s.node(1).files.Reads() - before; reads > stepsLeft {
		t.Errorf("the leader read its log %d times", reads)
	}
}

// A disk that is stalled does no jobs, so whatever is read from it is read on the loop.
func TestAReturningFollowersEntriesAreReadOffTheLoop(t *testing.T) {
	p := plainProfile(3)
	p.log.RetentionBytes = p.log.LimitBytes / 2
	s := newScript(t, p)
	s.run("crash n3\nfill k kib=30\nwait 1s\nstall n1")
	before := s.node(1).files.Reads()
	s.run("start n3\nwait 900ms")
	if reads := s.node(1).files.Reads() - before; reads > 0 {
		t.Errorf("the leader's loop read its log %d times", reads)
	}
	want := "put k: ok\nvoter-takes-snapshot: 0\nthe term has risen by 0\n"
	if got := s.run("unstall n1\ncrash n2\nput k one\ncount voter-takes-snapshot\nterm"); got != want {
		t.Errorf("got %q", got)
	}
}

func TestOnlyASnapshotThatAMajorityNeedsIsARescue(t *testing.T) {
	for meanwhile, want := range map[string]ranges.Priority{"wait 2s": ranges.Repair, "crash n2\nwait 2s": ranges.Rescue} {
		s := newScript(t, plainProfile(3))
		s.run("crash n3 trusted\nfill k kib=400\n" + meanwhile + "\nhold-snapshots\nstart n3\nuntil snapshot-opened n1")
		if got := s.transfers[len(s.transfers)-1].offer.Priority; got != want {
			t.Errorf("after %q: got %v, want %v", meanwhile, got, want)
		}
	}
}

func TestAMoveIsChargedOnlyForTheLogWrittenSinceItBegan(t *testing.T) {
	for _, c := range []struct{ steps, want string }{
		{"crash n3\nfill k kib=60\nmove from=n3 to=n4\nwait 3s", "move-abandoned: 0\nmove-done: 1\n"},
		{"hold-snapshots\nmove from=n3 to=n4\nuntil snapshot-opened\nfill k kib=60\nwait 1s", "move-abandoned: 1\nmove-done: 0\n"},
	} {
		p := plainProfile(4)
		p.maxPinnedBytes = 30 << 10
		s := newScript(t, p)
		s.run(c.steps)
		if got := s.run("count move-abandoned\ncount move-done"); got != c.want {
			t.Errorf("after %q: got %q, want %q", c.steps, got, c.want)
		}
	}
}
