package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery"
)

// keepData has nodes keep their data as it is now, as they do before a salvage. Two words are a span that cannot be read there.
func (s *script) keepData(a args) {
	for _, id := range a.nodes {
		kept := archive{Engine: s.node(id).data.Clone()}
		if len(a.words) == 2 {
			kept.unreadable = ranges.Spans{{Start: a.words[0], End: a.words[1]}}
		}
		s.node(id).keep("damaged", kept)
	}
}

// setAside gives the second node the files of the first, which has been killed, as if it had retired that store.
func (s *script) setAside(a args) {
	from, host := s.node(a.nodes[0]), s.node(a.nodes[1])
	host.keep(fmt.Sprint(from.id, "/data"), archive{Engine: from.data})
	host.keptLogs[fmt.Sprint(from.id, "/log")] = from.files
}

// loseUserData leaves every node only the logs of its user ranges, or of those that start at the given keys.
func (s *script) loseUserData(a args) {
	for _, n := range s.stayingNodes() {
		if n.running() {
			n.restartWithout(func(stored storedReplica, _ []*rangeLedger) bool {
				return stored.desc.ID != ranges.SystemRange && (len(a.words) == 0 || slices.Contains(a.words, stored.desc.Span.Start))
			})
		}
	}
	s.runFor(5 * time.Second)
}

// interruptRecovery runs one that ends "before" or "after" it rebuilds. The nodes must have been killed.
func (s *script) interruptRecovery(a args) {
	s.disaster = &disaster{c: s.cluster, fenced: true}
	req, p, over := api.RecoverRequest{Yes: true}, s.stayingNodes()[0].process, false
	for _, id := range a.nodes {
		req.Lost = append(req.Lost, api.NodeName{ID: id})
	}
	s.disaster.tally = &tally{c: s.cluster}
	env := map[string]recovery.Env{"before": cutBeforeRebuild{survivor{p}}, "after": unrecorded{survivor{p}}}[a.words[0]]
	p.spawn(func() {
		_, err := recovery.Run(context.Background(), env, p.id.String(), req, time.Time{})
		s.printf("recover: %v", err)
		over = true
	})
	s.runUntil(10*time.Minute, func() bool { return over })
}

// All data is lost but for one old copy, which may have a bad block, and all logs survive. The recovery must then
// give every key the value that it had, unless it names that key.
func TestAReplayGivesWhatTheReplicasHad(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			replayAll(t, seed)
		})
	}
}

func replayAll(t *testing.T, seed uint64) {
	p := plainProfile(3)
	p.log.RetentionBytes, p.log.LimitBytes = 1<<20, 4<<20
	d, s := newDice(seed), newScript(t, p)
	keys := strings.Fields("a: c: e: g: i: k: p: s: u: w:")
	s.startControlPlane(time.Hour, true)
	for _, key := range keys {
		s.run("put " + key + " 1")
	}
	s.run("wait 5s\nkeep-data n1 " + oneOf(d, "", "l m", "k l"))
	for range 40 {
		s.run(drawReplayed(d, keys))
	}
	s.run("wait 5s")
	want := map[string]string{}
	for _, key := range keys {
		want[key] = s.run("get " + key)
	}
	report := s.recoverWithout(func() { s.run("lose-user-data") })
	for _, key := range keys {
		emptied := slices.ContainsFunc(report.Spans, func(span api.DeadSpan) bool {
			return span.Remedy == api.Emptied && span.Damaged && span.Span().Contains([]byte(key))
		})
		named := emptied || strings.Contains(strings.Join(report.Notes, ""), strconv.Quote(key))
		if got := s.run("get " + key); got != want[key] && !named {
			t.Errorf("before the recovery, %safter it, %s", want[key], got)
		} else if named && !s.node(1).keptData["damaged"].unreadable.Contains("k") {
			t.Errorf("%s is named, although no key is damaged: %q", key, report.Notes)
		}
	}
}

func drawReplayed(d dice, keys []string) string {
	order, value := d.Perm(len(keys)), d.IntN(3)
	a, b, c := keys[order[0]], keys[order[1]], keys[order[2]]
	if d.chance(0.08) {
		n := ranges.NodeID(1 + d.IntN(3))
		return oneOf(d, "split "+a+"\nwait 1s", fmt.Sprintf("crash %v\nstart %[1]v\nwait 5s", n))
	}
	return oneOf(d,
		fmt.Sprintf("put %s %d", a, value),
		fmt.Sprintf("put %s %d ttl=%s", a, value, oneOf(d, "1s", "1h")),
		"increment "+a,
		fmt.Sprintf("commit %s>%d %s+", a, value, b),
		fmt.Sprintf("commit %s+ %s+ %s?%d", a, b, c, value),
		fmt.Sprintf("commit %s+ %s?", a, b),
	) + oneOf(d, "", " quietly &")
}

// The only copy has logged a split that never committed. The split that did is in no surviving log, but all that its part
// logged is. The writes from between the two are gone, so the recovery must keep none from after them.
// 0.3.0 gave both splits the same IDs, so that nothing tells. The keys must then be listed.
func TestARecoveryFollowsNoDeadSplit(t *testing.T) {
	for name, setUp := range map[string]string{
		"as-now":                  "name-parts as-now",
		"as-0.3.0":                "name-parts as-0.3.0\n" + noBaselines,
		"as-0.3.0-with-baselines": "name-parts as-0.3.0", // The part is first written to after the upgrade.
	} {
		t.Run(name, func(t *testing.T) {
			p := plainProfile(6)
			p.countsParts = false
			s := newScript(t, p)
			s.run(setUp)
			if got := s.run(`put x before
				wait 2s
				isolate n1
				split m
				wait 3s
				kill n1
				put y between
				split m
				wait 2s
				put z after
				move from=n1 to=n4
				until move-done
				move from=n2 to=n5
				until move-done
				move from=n3 to=n6
				until move-done
				wait 5s
				plan-unwell dead-after=1h paused
				set-aside n1 n2
				lose-user-data`); strings.Count(got, ": ok\n") != 3 {
				t.Fatalf("a write has failed:\n%s", got)
			}
			report := s.recoverWithout(func() { s.disaster.fenced = true }, 1)
			if got := s.run("get x"); got != "get x: ok before\n" {
				t.Fatalf("the copy is not rebuilt:\n%s", got)
			}
			if listing(report, "y") == nil || listing(report, "z") == nil {
				t.Errorf("y and z are not both in %+v", report.Spans)
			}
			if y, z := s.run("get y"), s.run("get z"); name == "as-now" && z == "get z: ok after\n" && y != "get y: ok between\n" {
				t.Errorf("the history has a gap:\n%s%s", y, z)
			}
		})
	}
}
