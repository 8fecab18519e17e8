package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// The part's logs have all of its writes, but its parent works, and has dropped the entries that lead to the split.
func TestARecoveryReplaysAPartWhoseParentHasDroppedTheSplit(t *testing.T) {
	s := recoverPastADroppedSplit(t, "")
	if got := s.run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
	}
}

// If the dropped entries wrote to the part's keys, its log does not follow from the copy.
func TestARecoveryReplaysNothingPastADroppedWrite(t *testing.T) {
	s := recoverPastADroppedSplit(t, "put y between\n")
	if x, y := s.run("get x"), s.run("get y"); x == "get x: ok new\n" && y != "get y: ok between\n" {
		t.Errorf("the history has a gap:\n%s%s", y, x)
	}
}

// The copy has a key that was swept before the baseline.
func TestARecoveryReplaysAPartPastADroppedSweep(t *testing.T) {
	for name, gap := range map[string]string{
		"by the part":         "split m\nwait 20s",
		"by the parent":       "wait 20s\nsplit m",
		"after a dropped put": "put n again ttl=1s\nwait 20s\nsplit m",
	} {
		t.Run(name, func(t *testing.T) {
			s := recoverPastDropped(t, plainProfile(4), "put x old\nput n brief ttl=15s\nput o lasting ttl=1h\nwait 5s\nkeep-data n1\n"+gap)
			if got := s.run("get x\nget o"); got != "get x: ok new\nget o: ok lasting\n" {
				t.Errorf("a write is lost:\n%s", got)
			}
			if got := s.run("get n"); strings.Contains(got, "ok") {
				t.Errorf("the expired key is back: %s", got)
			}
		})
	}
}

// A merged range has no marker, so it would take the header of the copy's expired key for a value.
func TestARecoveryReplaysAPartPastADroppedSweepAndMerge(t *testing.T) {
	p := plainProfile(4)
	p.merging, p.settings.HastyMerges = true, true
	s := recoverPastDropped(t, p, `put x old
		put n brief ttl=15s
		wait 5s
		keep-data n1
		split m t
		wait 30s
		merge r4
		wait 5s`)
	if x, n := s.run("get x"), s.run("get n"); x != "get x: ok new\n" || strings.Contains(n, "ok") {
		t.Errorf("want the new x, and no n:\n%s%s", x, n)
	}
}

func TestARecoveryReplaysAPartThatWasFirstWrittenOnATightDisk(t *testing.T) {
	s := recoverPastADroppedSplit(t, "tighten-disk\n")
	if got := s.run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
	}
}

// A hundred other parts get their first writes just before it, and each takes a while to read.
func TestARecoveryReplaysAPartThatWasFirstWrittenInACrowd(t *testing.T) {
	var starts, puts string
	for i := range 100 {
		starts, puts = starts+fmt.Sprintf(" c%02d", i), puts+fmt.Sprintf("put c%02d v\n", i)
	}
	p := plainProfile(4)
	p.log.RetentionBytes = 96 << 10 // The crowd's entries must not push that write out of the logs.
	s := recoverThePart(t, p, "put x old\nwait 5s\nkeep-data n1\nsplit"+starts+" m"+dropTheSplit+
		"late-scans by=200ms\n"+puts+"put x new\nheal\nwait 5s")
	if got := s.run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
	}
}

// noBaselines leaves logs as 0.3.0 has stored them.
const noBaselines = "no-baselines\n"

// Nothing shows that such a part's log follows from the copy. The key goes back to the copy's value, and the report says so.
func TestARecoveryListsAPartWithoutABaseline(t *testing.T) {
	s := recoverPastADroppedSplit(t, noBaselines)
	if got := s.run("get x"); got != "get x: ok old\n" {
		t.Errorf("want the copy's value: %s", got)
	}
}

func TestARecoveryReplaysAPartWhoseFirstLeaderDiedBeforeItsBaseline(t *testing.T) {
	s := recoverThePart(t, plainProfile(4), "put x old\nwait 5s\nkeep-data n1\nsplit m"+dropTheSplit+`late-scans n1 by=3s
		put w first
		wait 1s
		kill n1
		heal
		wait 5s
		put x new
		wait 2s`)
	if got := s.run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
	}
}

// Whatever keeps the first leader from logging its seal, a later one does.
func TestARecoveryReplaysAPartThatWasSealedLate(t *testing.T) {
	for name, meanwhile := range map[string]string{
		"all restart":            "wait 1s\nkill n1 n2 n3\nheal",
		"transfer":               "transfer r3 n2",
		"transfer is given up":   "wait 2500ms\ndrop to=n2 range=r3\ntransfer r3 n2\nwait 3s\npass",
		"split and a new leader": "split r3 t\nwait 1s\nkill n1\nheal",
	} {
		t.Run(name, func(t *testing.T) {
			s := recoverThePart(t, plainProfile(4), "put x old\nwait 5s\nkeep-data n1\nsplit m"+dropTheSplit+
				"lead r3 n1\nlate-scans by=3s\nput x new\nput n new\n"+meanwhile+"\nwait 10s")
			if got := s.run("get x\nget n"); got != "get x: ok new\nget n: ok new\n" {
				t.Errorf("a write is lost:\n%s", got)
			}
		})
	}
}

// The copy has the locks, which are too large for the part's origin.
func TestARecoveryReplaysAPartThatWasBornWithLargeLocks(t *testing.T) {
	large := strings.Repeat("v", 70<<10)
	s := recoverThePart(t, plainProfile(4), `split c
		put x old
		drop type=resolve
		drop type=ask
		commit a:>1 y:>`+large+`
		wait 5s
		keep-data n1
		split r3 m
		wait 1s
		fill d kib=400
		wait 5s
		put x new
		pass
		wait 10s`)
	if got := s.run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
	}
	if got := s.run("get y:"); !strings.HasPrefix(got, "get y:: ok") {
		t.Errorf("the transaction is torn: %.80s", got)
	}
}

// Until its upgrade is finished, a cluster logs baselines of the old kind.
func TestARecoveryReplaysFromABaselineOfVersion4(t *testing.T) {
	const old = "cluster-version 0.4.0\n"
	if got := recoverPastADroppedSplit(t, old).run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
	}
	if got := recoverPastADroppedSplit(t, old+"put y between\n").run("get x"); got != "get x: ok old\n" {
		t.Errorf("the history has a gap: %s", got)
	}
}

// No leader has read the part to its end by the time that all its copies are lost.
func TestARecoveryListsAPartThatWasNeverSealed(t *testing.T) {
	if got := recoverPastADroppedSplit(t, "late-scans by=1h\n").run("get x"); got != "get x: ok old\n" {
		t.Errorf("want the copy's value: %s", got)
	}
}

func TestARecoveryReplaysAPartThatWasNeverSealed(t *testing.T) {
	if knownbug.Expect(t, "recover-omits-an-unsealed-part", "want the write that its logs have: get x: ok old") {
		return
	}
	if got := recoverPastADroppedSplit(t, "late-scans by=1h\n").run("get x"); got != "get x: ok new\n" {
		t.Errorf("want the write that its logs have: %s", got)
	}
}

// The parts take writes of all kinds, also in transactions with the range that works, and split again.
func TestAReplayFromBaselinesGivesWhatTheReplicasHad(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := plainProfile(3)
			p.log.RetentionBytes = 96 << 10
			d, s := newDice(seed), newScript(t, p)
			keys := strings.Fields("a: n: p: r: s: u: w:")
			s.startControlPlane(time.Hour, true)
			s.run("put n: 1\nput s: 2 ttl=1h\nput w: 3\nwait 5s\nkeep-data n1\nsplit m\nwait 1s\nsplit q t\nwait 1s\nfill b kib=200\nwait 5s")
			s.run("increment n:\nincrement s:\nincrement w:\nwait 3s")
			for range 30 {
				s.run(drawReplayed(d, keys))
			}
			s.run("wait 5s")
			read := "get " + strings.Join(keys, "\nget ")
			want := s.run(read)
			s.recoverWithout(func() { s.run("lose-user-data m q t " + strings.Join(keys[1:], " ")) })
			if got := s.run(read); got != want {
				t.Errorf("before the recovery:\n%safter it:\n%s", want, got)
			}
		})
	}
}

func recoverPastADroppedSplit(t *testing.T, beforeSplit string) *script {
	return recoverPastDropped(t, plainProfile(4), `put x old
		wait 5s
		keep-data n1
		`+beforeSplit+`split m`)
}

// recoverPastDropped takes a history that keeps a copy, and ends with a range that begins at m.
func recoverPastDropped(t *testing.T, p profile, history string) *script {
	return recoverThePart(t, p, history+dropTheSplit+"put x new\nwait 2s")
}

// dropTheSplit has every log drop the entries that it has so far.
const dropTheSplit = "\nwait 1s\nfill a kib=400\nwait 5s\n"

// recoverThePart plays a history, and then recovers from the loss of the data of the range that begins at m.
func recoverThePart(t *testing.T, p profile, history string) *script {
	s := newScript(t, p)
	s.run(history + "\nplan-unwell dead-after=1h paused")
	report := s.recoverWithout(func() {
		for _, n := range s.nodes {
			n.restartWithout(func(stored storedReplica, _ []*rangeLedger) bool { return stored.desc.Span.Start >= "m" })
		}
		s.run("wait 5s")
	})
	if span := listing(report, "x"); report.Rebuilt == 0 || span == nil || !span.Leftover {
		t.Fatalf("x is not listed as rebuilt from a leftover: %+v", report.Spans)
	}
	return s
}
