package sim

import (
	"testing"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// copyBesideARottenEntry has an entry rot that only n1 has, while n2 moves to a sound copy of its directory. All three then run.
func copyBesideARottenEntry(t *testing.T) *script {
	s := newScript(t, plainProfile(3))
	s.run("put k old\nwait 2s\ndrop from=n1 range=r2 entries=1\nput k new at=n1 quietly\nrot-log n1\nwait 10ms\ncrash n1 n2\nwait 1s")
	s.node(2).doubted = true
	s.run("pass\nstart n1 n2\nwait 30s") // After a minute the simulator would vouch for the copy.
	return s
}

func TestACopyBesideARottenEntryServesOnceAllVotersAreUp(t *testing.T) {
	if knownbug.Expect(t, "copy-waits-for-a-rotten-entry", "all voters are up, and get k: refused") {
		return
	}
	if got := copyBesideARottenEntry(t).run("get k"); got != "get k: ok old\n" {
		t.Errorf("all voters are up, and %s", got)
	}
}

func TestACopyBesideARottenEntryServesOnceItIsTrusted(t *testing.T) {
	s := copyBesideARottenEntry(t)
	s.node(2).process.store.Trust()
	if got := s.run("wait 5s\nget k"); got != "get k: ok old\n" {
		t.Errorf("the copy is trusted, and %s", got)
	}
	s.run("settle")
}

// The longest log is n1's, in which an entry has rotted that n2 and n3 have too. They have not heard that it has committed, and both are copies.
func TestARottenEntryThatCopiesWaitForIsMended(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.run("put k old\nwait 2s\ndrop to=n1 range=r2 type=AppResp\nput k new at=n1 quietly\nrot-log n1\nwait 10ms")
	s.run("drop from=n1 range=r2 entries=1\nput j last at=n1 quietly\nwait 10ms\ncrash n1 n2 n3\nwait 1s")
	s.node(2).doubted, s.node(3).doubted = true, true
	if got := s.run("pass\nstart n1 n2 n3\nwait 3s\nget k\nget j"); got != "get k: ok new\nget j: ok last\n" {
		t.Errorf("all voters are up, and %s", got)
	}
	s.run("settle")
}
