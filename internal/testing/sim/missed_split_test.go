package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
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

// The right part's only surviving copy is what a node has kept of a replica that missed the split, and was removed.
func TestRecoverSaysWhichCopiesAreLeftovers(t *testing.T) {
	s := newScript(t, plainProfile(5))
	s.startControlPlane(time.Hour, true)
	s.run(`put x old
		wait 2s
		crash n2
		split m
		wait 2s
		move r2 from=n2 to=n4
		wait 5s
		put x new
		wait 2s`)
	report := s.recoverWithout(func() { s.run("start n2\nlearn r2 n2\nwait 2s") }, 1, 3)
	if spans := report.Spans; len(spans) != 2 || spans[0].Leftover || spans[1].Node != 2 || !spans[1].Leftover {
		t.Errorf("the spans are %+v", spans)
	}
}

// recoverWithout destroys some nodes, calls meanwhile, and then recovers.
func (s *script) recoverWithout(meanwhile func(), lost ...ranges.NodeID) (report api.Recovery) {
	s.t.Helper()
	s.disaster = &disaster{c: s.cluster, tally: &tally{c: s.cluster}}
	for _, id := range lost {
		s.node(id).destroyed = true
		s.node(id).stop(true)
		s.disaster.lost = append(s.disaster.lost, api.NodeName{ID: id})
	}
	meanwhile()
	if v := s.catch(func() { report = s.disaster.recoverUntilDone() }); v != nil {
		s.t.Fatal(v)
	}
	return report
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

// A node's directory is copied while it has only a leftover of the right part. It then helps that part to commit a write, and is
// put back from the copy. All the replicas that the copy runs catch up, before the part is born again from the leftover.
func TestAPartThatIsBornFromACopiedLeftoverDecidesNothingAlone(t *testing.T) {
	p := plainProfile(3)
	p.log.LimitBytes = 16 << 10
	s := newScript(t, p)
	s.run(`put x old
		drop from=n2 range=r2 type=AppResp
		hold from=n3 range=r2 type=AppResp
		split m
		wait 100ms
		crash n2
		pass
		release
		wait 2s
		fill k kib=400
		drop range=r3
		start n2
		wait 5s
		crash n2`)
	n2 := s.node(2)
	putBack := n2.snapshotDisk()
	s.run(`pass
		start n2
		wait 5s
		lead r3 n1
		drop range=r3 to=n3
		put x new
		crash n2`)
	putBack()
	out := s.run(`drop range=r3
		crash n1 n3 trusted
		start n1 n3
		wait 5s
		start n2
		put a left
		wait 5s
		crash n1
		pass
		wait 10s
		get x retrying=5s
		start n1
		wait 5s
		get x`)
	if want := "put a: ok\nget x: refused\nget x: ok new\n"; out != want {
		t.Errorf("got:\n%swant:\n%s", out, want)
	}
}

// A node is away while it is removed from a range, which then splits. All the right part's voters are lost, so the node's old
// data is the last copy. News of that part must not cost it, once a recovery has found the part dead.
func TestADeadRangeVouchesForNoLeftover(t *testing.T) {
	s := newScript(t, plainProfile(4))
	s.run(`put x one
		wait 2s
		crash n2
		move r2 from=n2 to=n4
		wait 5s
		split m
		wait 2s
		start n2
		learn r2 n2
		wait 2s`)
	p := s.node(2).process
	p.post(0, func() { p.store.Fence(ranges.Fence{Recovery: 1, Spans: ranges.Spans{{Start: "m"}}}) })
	s.run("wait 1s")
	s.showRangeMap()
	s.run("wait 2s")
	if len(p.store.Leftovers()) == 0 {
		t.Error("the node has given up its data")
	}
}

// A voter has applied more than a tail may hold, and flushed none of it, when it hears that it has been removed from
// the left part of a split. Its power fails before the flush has ended, and the right part's other voters are lost.
func TestALeftoverIsDurableBeforeItsLongLogGoes(t *testing.T) {
	p := plainProfile(5)
	p.log.SegmentBytes, p.log.RetentionBytes, p.log.LimitBytes = 1<<20, 32<<20, 64<<20
	p.flushEvery, p.flush = 0, 500*ms
	s := newScript(t, p)
	s.startControlPlane(time.Hour, true)
	for range 80 {
		request(wire.Put)(s, parseArgs([]string{"put", "b", strings.Repeat("v", 256<<10), "quietly"}))
	}
	s.run(`put z unflushed
		wait 100ms
		crash n2
		split m
		wait 2s
		move r2 from=n2 to=n4
		wait 20s
		move r2 from=n3 to=n5
		wait 20s`)
	s.recoverWithout(func() { s.run("start n2\nlearn r2 n2\nwait 400ms\ncrash n2\nstart n2\nwait 2s") }, 1, 3)
	if got, want := s.run("get z"), "get z: ok unflushed\n"; got != want {
		t.Errorf("after the recovery:\n%swant:\n%s", got, want)
	}
}
