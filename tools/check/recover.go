//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// mayLag is how far a survivor that was running may have been behind. It may not have lost older writes.
const mayLag = time.Second

// A listing is what `drover recover --json` prints.
type listing struct {
	Rebuilt, Emptied, Missing int
	Spans                     []listedSpan
}

type listedSpan struct {
	Start, End, Remedy string
	Node               int
}

func (s listedSpan) holds(key string) bool { return s.Start <= key && (s.End == "" || key < s.End) }

// A disaster is what a recovery follows: as a rule the loss of three nodes, at a time when a fourth was behind.
type disaster struct {
	r                *run
	lost             []*node
	behind           *node
	behindSince, hit time.Duration
	listed           []listedSpan
	current          []listedSpan // Keys of which a survivor that was not behind had a replica.
	outOfDate        []keyRange   // Ranges of which no such survivor had a replica, not even one that was moving.
	survivors        []int        // Their IDs. A lost disk that turns up has a new one.
	learners         []*learnerCopy
	searched         sync.WaitGroup // Their disks.

	splitAt map[string]time.Duration // For a part's first key, if any copy of it must have what was written before then.
}

// victims returns the three nodes that hold some range, so that it will have no copy, and the others.
func (r *run) victims() (holders, others []*node) {
	ranges := r.ranges()
	for len(holders) != 3 {
		holders, others = nil, nil
		kr := ranges[r.rand.IntN(len(ranges))]
		for _, n := range r.nodes {
			if kr.isOn(n) {
				holders = append(holders, n)
			} else {
				others = append(others, n)
			}
		}
	}
	return holders, others
}

func (r *run) strikeDisaster(behind *node, away time.Duration, lost ...*node) *disaster {
	return r.disasterAfter(behind, lost, func() {
		r.split("mixed/008") // It will come back with ranges that have split.
		time.Sleep(away)
	})
}

// disasterAfter keeps one node down while meanwhile runs, and starts it again once the others are lost.
func (r *run) disasterAfter(behind *node, lost []*node, meanwhile func()) *disaster {
	d := &disaster{r: r, lost: lost, behind: behind, behindSince: r.now()}
	heal := r.inflict(crash, behind)
	meanwhile()
	for _, kr := range r.ranges() {
		d.noteLearner(kr)
		if !slices.ContainsFunc(r.nodes, func(n *node) bool { return n != behind && !slices.Contains(lost, n) && kr.isOn(n) }) {
			d.outOfDate = append(d.outOfDate, kr)
		} else if len(kr.Replicas) == 3 {
			d.current = append(d.current, listedSpan{Start: kr.Start, End: kr.End})
		}
	}
	for _, n := range r.nodes {
		if !slices.Contains(lost, n) {
			d.survivors = append(d.survivors, n.id)
		}
	}
	d.strike()
	d.searched.Go(d.searchLearners)
	heal()
	return d
}

func (d *disaster) strike() {
	for _, n := range d.lost {
		n.ending.Store(true)
		n.signal(syscall.SIGKILL)
	}
	d.hit = d.r.now()
	d.r.inflict(crash, d.lost...)
}

func (d *disaster) args(more ...string) []string {
	var names []string
	for _, n := range d.lost {
		names = append(names, n.String())
	}
	return append([]string{"recover", "--json", "--yes", "--lost", strings.Join(names, ",")}, more...)
}

// recover runs the command, which must fail if and only if it leaves spans missing. All that it does not list must serve meanwhile.
func (d *disaster) recover(args ...string) (l listing) {
	r := d.r
	var out string
	var err error
	r.log("drover %v", args)
	span := r.during(func() { out, err = r.drover(args...) })
	r.log("%s%v", out, err)
	if json.Unmarshal([]byte(out), &l) != nil {
		r.must("recover", err)
	}
	r.expect((err != nil) == (l.Missing > 0), "recover left %d spans missing, and ended with: %v", l.Missing, err)
	r.note("recover took %v: %d spans rebuilt, %d emptied, %d missing", short(span.Length()), l.Rebuilt, l.Emptied, l.Missing)
	var touched []int
	for b := range buckets {
		if slices.ContainsFunc(l.Spans, func(s listedSpan) bool { return s.Start < keyIn(b, "q") && (s.End == "" || s.End > keyIn(b, "")) }) {
			touched = append(touched, b)
		}
	}
	r.expectStalls("outside the listed spans", span, 5*time.Second, touched...)
	d.listed = append(d.listed, slices.DeleteFunc(slices.Clone(l.Spans), func(s listedSpan) bool { return s.Remedy == "missing" })...)
	return l
}

// settle ends the outage, and lets the load run a little longer.
func (d *disaster) settle() {
	r, over := d.r, d.r.now()
	r.outages = append(r.outages, history.Span{From: d.behindSince - mayLag, To: over})
	r.excuse = func() { d.excuse(over) }
	time.Sleep(6 * time.Second)
	if len(r.nodes) > 1 {
		r.do("wait", "--timeout", "90s")
	}
}

// excuse allows in the record for what the listed spans may have lost, and for nothing else.
func (d *disaster) excuse(over time.Duration) {
	r := d.r
	d.searched.Wait()
	var record []history.Op
	for key, ops := range history.ByKey(r.ops) {
		switch i := slices.IndexFunc(d.listed, func(s listedSpan) bool { return s.holds(key) }); {
		case i < 0:
		case d.listed[i].Remedy == "emptied":
			ops = slices.DeleteFunc(ops, func(op history.Op) bool {
				return op.Return < d.hit+mayLag && !op.InDoubt() || op.Kind == history.Get && op.Call < d.hit
			})
		default:
			ops = history.Recovered(ops, history.Span{From: d.keptUntil(key, d.listed[i].Node), To: over}, d.hit)
		}
		record = append(record, ops...)
	}
	defer func() { r.ops = record }()
	if d.behind == nil {
		return
	}
	// A survivor that was behind has really lost writes, which shows that the check would see it.
	rebuilt := slices.DeleteFunc(slices.Clone(r.ops), func(op history.Op) bool {
		return op.Command != nil || !slices.ContainsFunc(d.listed, func(s listedSpan) bool { return s.Remedy != "emptied" && s.holds(op.Key) })
	})
	r.note("without those excuses, %d rebuilt keys are seen to have lost writes before the last scan", len(history.Check(rebuilt)))
}

// keptUntil returns the time before which some survivor had all writes to a key that was rebuilt from a copy on the node source.
func (d *disaster) keptUntil(key string, source int) time.Duration {
	i := slices.IndexFunc(d.outOfDate, func(kr keyRange) bool { return listedSpan{Start: kr.Start, End: kr.End}.holds(key) })
	if had, known := d.learnerHad(key, source); known {
		return had
	}
	switch {
	case source == d.behind.id && !slices.ContainsFunc(d.current, func(s listedSpan) bool { return s.holds(key) }):
		return d.behindSince - mayLag
	case i < 0, !slices.Contains(d.survivors, source):
		return d.hit - mayLag
	case d.outOfDate[i].isOn(d.behind):
		return d.behindSince - mayLag
	}
	// All its replicas are lost. The copy is what a crash has brought back of one that had moved away, as of the node's last flush.
	return d.splitAt[d.outOfDate[i].Start]
}

// recoverWithLateDisk loses three of six nodes amid moves and splits. The first recovery is interrupted,
// the second leaves spans missing, and the third rebuilds those from a disk that turns up.
func recoverWithLateDisk(r *run) {
	r.signsProbes, r.looseExpiry = true, true
	r.found(5)
	r.preload()
	r.do("set", "move-rate", "1MB")
	r.grace.Store(int64(2 * time.Minute)) // A range with a lost replica stops with the survivor that is killed.
	r.startCommands()
	r.startLoad()
	r.addNodes(1)
	time.Sleep(3 * time.Second)
	away := 4 * time.Second
	if *seed%2 == 0 { // It comes back with old copies of ranges that have left it.
		r.do("set", "dead-after", "10s")
		away = 16 * time.Second
	}
	lost, survivors := r.victims()
	d := r.strikeDisaster(survivors[0], away, lost...)
	_, err := r.execute(r.binary, 9*time.Second+time.Duration(r.rand.IntN(4000))*time.Millisecond, d.args()...)
	r.note("the recovery that was to be interrupted: %v", err)
	r.inflict(crash, survivors[1])()
	time.Sleep(2 * time.Second)
	l := d.recover(d.args()...)
	r.do("set", "move-rate", "auto")
	late := d.lost[0]
	late.start()
	r.within(30*time.Second, "the lost disk joins as a new node", func() bool { return late.ready() && int(late.metric("drover_node_id")) > 6 })
	if l.Missing > 0 {
		l = d.recover("recover", "--json", "--yes")
		r.expect(l.Missing == 0, "the disk that turned up was not used")
	}
	d.settle()
}

// recoverDuringUpgrade loses three of six nodes while only some run the new program, and gives up what has no copy.
// The survivors run both, and finish the upgrade afterwards.
func recoverDuringUpgrade(r *run) {
	r.signsProbes = true
	r.foundOld(6)
	r.preload()
	r.grace.Store(int64(upgradeGrace))
	r.startCommands()
	r.startLoad()
	lost, survivors := r.victims()
	for _, n := range []*node{lost[0], survivors[0]} {
		n.install(r.binary, syscall.SIGTERM)
		time.Sleep(2 * time.Second)
	}
	d := r.strikeDisaster(survivors[1], 4*time.Second, lost...)
	d.recover(d.args("--allow-empty")...)
	d.settle()
	out, err := r.drover("upgrade")
	r.expect(err == nil && strings.Contains(out, "is at version "+r.versionOf(*old)), "recover changed the cluster's version: %s %v", out, err)
	for i, how := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		survivors[i+1].install(r.binary, how)
		r.settle()
	}
	r.do("upgrade", "finish")
	r.expectExit(lost[1])
	r.load.stop()
	heal := r.inflict(crash, survivors[2])
	r.expectOldRefuses(survivors[2])
	heal()
	r.do("wait", "--timeout", "60s")
}

// recoverFromAnOldCopy splits a range, and moves one part from a survivor to a node that is then lost with the part's other two.
// The survivor is killed before it has flushed, so its start makes the split again, and finds the part as it was born.
func recoverFromAnOldCopy(r *run) {
	r.foundOld(6)
	r.do("moves", "pause")
	r.preload()
	r.grace.Store(int64(upgradeGrace))
	r.startLoad()
	key := keyIn(buckets/2, "mixed/008")
	whole := r.rangeOf(key)
	holders := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !whole.isOn(n) })
	others := slices.DeleteFunc(slices.Clone(r.nodes), whole.isOn)
	source, target := holders[0], others[0]
	splitAt := map[string]time.Duration{}
	d := r.disasterAfter(others[1], []*node{holders[1], holders[2], target}, func() {
		splitAt[key] = r.now()
		r.do("split", key)
		r.within(5*time.Second, "the part is listed", func() bool { return r.rangeOf(key).Start == key })
		r.do("move", fmt.Sprint("r", r.rangeOf(key).ID), "--from", source.String(), "--to", target.String(), "--wait")
		time.Sleep(2 * mayLag)
	})
	d.splitAt = splitAt
	survivors := []*node{source, others[1], others[2]}
	for _, n := range survivors {
		n.program = r.binary
	}
	r.restart(survivors) // All at once, so that none remembers where the part went.
	time.Sleep(2 * time.Second)
	l := d.recover(d.args("--allow-empty")...)
	r.expect(slices.ContainsFunc(l.Spans, func(s listedSpan) bool { return s.Start == key && s.Node == source.id }),
		"the scenario missed its aim: %v had no old copy of the part", source)
	r.do("moves", "resume")
	d.settle()
}

// expectExit starts a node that must give up by itself. Redis clients reach it meanwhile.
func (r *run) expectExit(n *node) {
	n.start()
	n.ending.Store(true)
	n.down.Store(true)
	select {
	case <-n.exited:
	case <-time.After(10 * time.Second):
		r.fail("%v was given up, has the old program, and still runs", n)
		n.kill()
	}
}

// recoverFromDamage flips bits in the data of a cluster's only node. Its log is sound, so only the emptied spans may lose anything.
func recoverFromDamage(r *run) {
	r.looseExpiry = true
	r.addNodes(1)
	r.splitBuckets()
	r.preload()
	r.grace.Store(int64(time.Minute))
	r.startCommands()
	r.startLoad()
	time.Sleep(3 * time.Second)
	n, d := r.nodes[0], &disaster{r: r, behindSince: r.now()}
	for range 3 { // A node that stops gracefully writes its data to files. The older ones have values that must not come back.
		n.install(r.binary, syscall.SIGTERM)
		time.Sleep(2 * time.Second)
	}
	r.damageTables(n)
	r.must("flip a bit", n.flipBit())
	r.do("set", "scrub-rate", "64MiB")
	r.within(60*time.Second, "the damage is found", func() bool { return n.metric("drover_damage_found_total") > 0 })
	time.Sleep(4 * time.Second)
	d.hit = r.now()
	l := d.recover("recover", "--json", "--yes", "--allow-empty")
	r.expect(l.Rebuilt > 0, "the scenario missed its aim: nothing was left to rebuild")
	d.listed = slices.DeleteFunc(d.listed, func(s listedSpan) bool { return s.Remedy != "emptied" })
	d.settle()
}

// damageTables flips a bit in each table that holds clients' keys.
func (r *run) damageTables(n *node) {
	tables, _ := filepath.Glob(filepath.Join(n.dir, "store", "data", "*.sst"))
	for _, table := range tables {
		if content, _ := os.ReadFile(table); bytes.Contains(content, []byte("ballast/")) {
			r.must("flip a bit", n.flipBitAt(table, int64(r.rand.IntN(len(content)/2))))
		}
	}
}
