//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// recoverThroughANodeThatWasAway has one of the first three nodes down while two others take its place. The other two
// of the three are then lost, and the command is given the usual addresses, of which only the node that was away answers.
func recoverThroughANodeThatWasAway(r *run) {
	r.found(3)
	r.preload()
	r.startLoad()
	usual, lost, away := strings.Join(r.addrs(), ","), r.allNodes()[:2], r.nodes[2]
	r.inflict(crash, away)
	added := r.addNodes(2)
	r.do("set", "dead-after", "10s")
	r.within(90*time.Second, "the node that is down is replaced", func() bool {
		s := r.status()
		return s.Even && s.healthy() && s.of(away).Replicas == 0
	})
	r.do("set", "dead-after", "5m")
	r.do("moves", "pause")
	time.Sleep(3 * time.Second)
	working := slices.DeleteFunc(r.ranges(), func(kr keyRange) bool { return len(kr.Replicas) != 3 || !kr.isOn(added[0]) || !kr.isOn(added[1]) })
	r.expect(len(working) > 0, "the scenario missed its aim: no range keeps its majority")

	// Each range has a replica on a new node, so nothing that the old one missed is excused.
	d := &disaster{r: r, lost: lost, behind: away, behindSince: r.now()}
	d.strike()
	away.start()
	time.Sleep(10 * time.Second)
	args := d.args("--addr", usual)
	if _, err := r.drover(slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return arg == "--yes" })...); err != nil {
		r.note("the node that was away refuses, which loses nothing: %v", err)
		args = d.args()
	}
	l := d.recover(args...)
	r.expect(l.Missing == 0, "recover found no copy of %d spans, although a running node had one", l.Missing)
	replaced := slices.DeleteFunc(working, func(kr keyRange) bool {
		return !slices.ContainsFunc(l.Spans, func(s listedSpan) bool { return s.holds(kr.Start) })
	})
	r.expect(len(replaced) == 0, "recover replaced %d ranges that could commit", len(replaced))
	r.do("moves", "resume")
	d.settle()
}

// recoverAfterAMissedSplit has a voter down while its ranges split, and their first parts move. The other two voters
// of the second parts are then lost. All that those held before the split is on the disk of the one that was down.
func recoverAfterAMissedSplit(r *run) {
	r.found(4)
	r.preload()
	r.do("moves", "pause")
	r.startLoad()
	away, lost, spare := r.nodes[0], r.allNodes()[1:3], r.nodes[3]
	ranges := slices.DeleteFunc(r.ranges(), func(kr keyRange) bool { return kr.isOn(spare) || kr.Start == "" })
	r.expect(len(ranges) >= 3, "the scenario missed its aim: few ranges are on the first three nodes")
	d := r.disasterAfter(away, lost, func() {
		time.Sleep(3 * time.Second)
		for i, kr := range ranges {
			r.do("split", kr.Start+"ballast/2")
			if from := []*node{lost[0], away, nil}[i%3]; from != nil {
				r.do("move", fmt.Sprint("r", r.rangeOf(kr.Start).ID), "--from", from.String(), "--to", spare.String(), "--wait")
			}
		}
		time.Sleep(2 * time.Second)
	})
	time.Sleep(3 * time.Second)
	r.inflict(crash, away)() // What it has kept must outlast a restart too.
	time.Sleep(3 * time.Second)
	if l := d.recover(d.args()...); l.Missing > 0 {
		r.fail("LOST: recover found no copy of %d spans, although %v had one when it was started", l.Missing, away)
		d.recover("recover", "--json", "--yes", "--allow-empty")
	}
	r.addNodes(1)
	r.do("moves", "resume")
	d.settle()
}

// backupWithANodeOnOtherStorage gives a node that leads nothing another directory at the backups' place. A backup may then
// fail, but one that succeeds must be whole.
func backupWithANodeOnOtherStorage(r *run) {
	r.found(3)
	r.do("moves", "pause")
	r.startLoad()
	base, err := filepath.Abs(r.dir)
	shared, other := filepath.Join(base, "shared"), filepath.Join(base, "other")
	r.must("make storage", errors.Join(err, os.Mkdir(shared, 0o700), os.Mkdir(other, 0o700)))
	defer os.RemoveAll(shared)
	defer os.RemoveAll(other)
	odd := r.addNodes(1)[0]
	odd.wrapper = []string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, other, shared}
	odd.install(r.binary, syscall.SIGTERM)
	take := func(name string) (b backup, err error) {
		b.dir = filepath.Join(shared, name)
		b.Span = r.during(func() { _, err = r.drover("backup", "--to", b.url()) })
		r.log("backup %s: %v", name, err)
		return b, err
	}
	var saved []backup
	tried := 0
	for began := time.Now(); tried < 60 && time.Since(began) < 40*time.Second; tried++ {
		if b, err := take(fmt.Sprint(tried)); err == nil {
			saved = append(saved, b)
		}
	}
	r.note("%d of %d backups succeeded while one node saw other storage", len(saved), tried)
	r.expect(tried >= 20 || saved == nil, "the scenario missed its aim: too few backups")
	odd.wrapper = nil
	odd.install(r.binary, syscall.SIGTERM)
	r.settle()
	last, err := take("last")
	r.must("a backup with all nodes on the same storage", err)
	r.load.stop()
	for _, b := range saved {
		if _, err := r.drover("restore", "--check", "--from", b.url()); err != nil {
			r.fail("backup %s exited with 0, and cannot be restored: %v", filepath.Base(b.dir), err)
		} else {
			last = b
		}
	}
	r.restore(last, 1, func(*run) func() { return func() {} })
}

// backupOfTheLongestKeys has readers page through keys of the greatest length until their range splits by load.
func backupOfTheLongestKeys(r *run) {
	const hot = 50
	r.found(3)
	r.startLoad()
	db, readers, before := r.dial(), newGroup(), r.rangeOf(keyIn(hot, ""))
	var starts [][]byte
	for i := range 16 {
		key := keyIn(hot, fmt.Sprint("long/", i))
		key += strings.Repeat("k", client.MaxKeyBytes-len(key))
		r.call(db, history.Op{Kind: history.Put, Key: key, Value: "long"})
		starts = append(starts, []byte(key+"\x00"))
	}
	for reader := range 16 {
		readers.Go(func(ctx context.Context) {
			for i := reader; ctx.Err() == nil; i++ {
				_, _ = db.Do(ctx, client.ScanPage(starts[i%len(starts)], []byte(before.End), 1)) // Only the load matters.
			}
		})
	}
	split := func() bool {
		return slices.ContainsFunc(r.ranges(), func(kr keyRange) bool { return strings.Contains(kr.Start, "long/") })
	}
	for began := time.Now(); !split() && time.Since(began) < time.Minute; {
		time.Sleep(500 * time.Millisecond)
	}
	readers.stop()
	r.expect(split(), "the scenario missed its aim: the range did not split")
	saved := r.backUp(func() {})
	r.load.stop()
	r.restore(saved, 1, func(*run) func() { return func() {} })
}

// drainAcrossZones replaces the one node of each of three zones at once. In the middle of that, a zone is lost.
func drainAcrossZones(r *run) {
	join := func() {
		for range 3 {
			r.nodeFlags = []string{"--memory", "1GiB", "--zone", fmt.Sprint("z", (len(r.nodes)+1)%3)}
			r.addNodes(1)[0].flags = r.nodeFlags
		}
	}
	join()
	r.do("wait", "--timeout", "30s")
	r.splitBuckets()
	r.preload()
	r.startLoad()
	r.do("moves", "pause")
	join()
	r.do("set", "move-rate", "1MB")
	r.do("drain", "n1", "n2", "n3")
	r.do("moves", "resume")
	var mu sync.Mutex
	crowded, worst := map[int]bool{}, 1
	r.load.Go(func(ctx context.Context) {
		for sleep(ctx, 200*time.Millisecond) {
			for _, kr := range r.ranges() {
				if zone, is := r.crowdedZone(kr); is {
					mu.Lock()
					crowded[kr.ID], worst = true, zone
					mu.Unlock()
				}
			}
		}
	})
	time.Sleep(12 * time.Second)
	r.expect(r.status().of(r.nodes[0]).Replicas > 0, "the scenario missed its aim: the drain ended too soon")
	mu.Lock()
	zone := slices.DeleteFunc(r.allNodes(), func(n *node) bool { return n.host%3 != worst })
	mu.Unlock()
	r.phase(fmt.Sprint("without the zone of ", zone), func() {
		heal := r.inflict(crash, zone...)
		time.Sleep(8 * time.Second)
		heal()
		r.settle()
	})
	r.do("set", "move-rate", "auto")
	r.do("drain", "n1", "n2", "n3", "--wait")
	r.expectEven(r.nodes[3:], 90*time.Second)
	r.load.stop()
	r.expect(len(crowded) == 0, "%d ranges had two replicas in one zone during the drain", len(crowded))
}

// crowdedZone returns the zone that has two of a range's three voters. A joint change is not judged.
func (r *run) crowdedZone(kr keyRange) (zone int, crowded bool) {
	voters := slices.DeleteFunc(slices.Clone(kr.Replicas), func(replica rangeReplica) bool { return replica.Role == "learner" })
	seen := map[int]bool{}
	for _, voter := range voters {
		zone := r.byID(voter.Node).host % 3
		if seen[zone] && len(voters) == 3 {
			return zone, true
		}
		seen[zone] = true
	}
	return 0, false
}

// plannerWakes asks a planner whether all is well just before it wakes from a pause, during which another node has died.
// Twice its peers' messages are then late, so that it has not yet heard that it was deposed. Only the last round has load.
func plannerWakes(r *run) {
	r.proxied = true
	r.found(5)
	for round, lag := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
		if round == 2 {
			r.startLoad()
		}
		planner, dead := r.planner(), r.anyOf(slices.DeleteFunc(r.allNodes(), r.systemRange().isOn))
		r.outage(func() {
			wake, connect := r.inflict(pause, planner), r.inflict(cutOff, planner)
			revive := r.inflict(crash, dead)
			time.Sleep(12 * time.Second)
			asking := newGroup()
			asking.wg.Go(func() {
				_, err := planner.ask(10*time.Second, "wait", "--timeout", "4s")
				r.expect(err != nil, "FALSE STATUS: wait returned in spite of a node that has been dead for 12 s")
			})
			asking.wg.Go(func() {
				out, _ := planner.ask(4*time.Second, "status")
				r.expect(!saysHealthy.MatchString(out), "FALSE STATUS: as it wakes, %v calls the cluster healthy", planner)
			})
			time.Sleep(500 * time.Millisecond)
			wake()
			time.Sleep(lag)
			connect()
			asking.stop()
			revive()
			r.settle()
			r.do("wait", "--even", "--timeout", "60s")
		})
	}
}
