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

const allAsOld = "cluster-version 0.3.0 n1 n2 n3 n4\n"

func TestARecoveryReplaysAPartWithoutABaseline(t *testing.T) {
	if knownbug.Expect(t, "recover-stops-at-a-dropped-split", "the write is lost") {
		return
	}
	s := recoverPastADroppedSplit(t, allAsOld)
	if got := s.run("get x"); got != "get x: ok new\n" {
		t.Errorf("the write is lost: %s", got)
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
	s := newScript(t, plainProfile(4))
	s.run(`put x old
		wait 5s
		keep-data n1
		` + beforeSplit + `split m
		wait 1s
		fill a kib=400
		wait 5s
		put x new
		wait 2s
		plan-unwell dead-after=1h paused`)
	s.recoverWithout(func() {
		for _, n := range s.nodes {
			n.restartWithout(func(stored storedReplica, _ []*rangeLedger) bool { return stored.desc.Span.Start == "m" })
		}
		s.run("wait 5s")
	})
	return s
}
