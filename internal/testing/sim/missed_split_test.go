package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// A voter stores a write, and stops before it hears that this has committed. It misses a split and a move of the left
// part, and the right part's other voters are then lost. It returns, and restarts once more before the recovery.
func TestRecoverFindsWhatAVoterHadBeforeASplit(t *testing.T) {
	for name, move := range map[string]string{"it gets a snapshot": "from=n1", "it is removed": "from=n2"} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, plainProfile(5))
			s.startControlPlane(time.Hour, true)
			s.run(`put y applied
				wait 2s
				put y unflushed
				wait 20ms
				drop to=n2 range=r2 entries=0
				put z stored
				wait 20ms
				crash n2
				pass
				split m
				wait 1s
				move r2 ` + move + ` to=n4
				wait 5s
				move r2 from=n3 to=n5
				wait 5s`)
			s.recoverWithout(func() { s.run("start n2\nwait 5s\nlearn r2 n2\nwait 2s\ncrash n2\nstart n2\nwait 2s") }, 1, 3)
			if got, want := s.run("get y\nget z"), "get y: ok unflushed\nget z: ok stored\n"; got != want {
				t.Errorf("after the recovery:\n%swant:\n%s", got, want)
			}
		})
	}
}

// recoverWithout destroys some nodes, calls meanwhile, and then recovers.
func (s *script) recoverWithout(meanwhile func(), lost ...ranges.NodeID) {
	s.t.Helper()
	s.disaster = &disaster{c: s.cluster, tally: &tally{c: s.cluster}}
	for _, id := range lost {
		s.node(id).destroyed = true
		s.node(id).stop(true)
		s.disaster.lost = append(s.disaster.lost, api.NodeName{ID: id})
	}
	meanwhile()
	if v := s.catch(func() { s.disaster.recoverUntilDone() }); v != nil {
		s.t.Fatal(v)
	}
}

// A voter stores writes of several kinds and a split, and stops before any has committed. The part that
// it later makes from its leftover must equal those that the others made as they applied the entries.
func TestAPartThatIsBornFromALeftoverEqualsTheOthers(t *testing.T) {
	p := plainProfile(3)
	p.log.LimitBytes = 16 << 10
	s := newScript(t, p)
	out := s.run(`put w kept ttl=1h
		increment x
		wait 2s
		drop from=n2 range=r2 type=AppResp
		hold from=n3 range=r2 type=AppResp
		increment x quietly &
		wait 10ms
		put y short ttl=1h quietly &
		wait 10ms
		increment x quietly &
		expire w ttl=2h quietly &
		wait 10ms
		split m
		wait 1100ms
		crash n2
		pass
		drop range=r3
		release
		wait 2s
		fill k kib=400
		mark
		pass
		wait 10s
		drop range=r3 from=n2
		start n2
		wait 5s
		replica r3 n2
		pass
		wait 2s
		get x
		count snapshot-committed`)
	if want := "n2 has r3 as [n1/1 n2/2 n3/3]\nget x: ok 3\nsnapshot-committed: 1\n"; !strings.HasSuffix(out, want) {
		t.Errorf("got:\n%swant it to end with:\n%s", out, want)
	}
	if v := s.catch(s.checkChecksums); v != nil {
		t.Error(v)
	}
}
