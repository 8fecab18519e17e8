//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// A learner has its range as it was when its snapshot began, until it has caught up. So no limit of time says what
// one had when all voters were lost. Its disk does: probes write values that name their keys, and nothing is compressed.

var signedProbe = regexp.MustCompile(`once:\d\d/probe/\d+;`)

func (r *run) probeValue(key string) string {
	if r.signsProbes {
		return "once:" + key + ";"
	}
	return "once"
}

// A learnerCopy is the target of a move, in a range of which no running survivor had another replica.
type learnerCopy struct {
	listedSpan
	on       *node
	voterHad time.Duration // What the survivor that was behind had, if it was a voter.
	had      time.Duration // When the last confirmed probe on its disk was sent. Zero if none was found.
}

func (d *disaster) noteLearner(kr keyRange) {
	l := &learnerCopy{listedSpan: listedSpan{Start: kr.Start, End: kr.End}}
	for _, n := range d.r.nodes {
		switch i := slices.IndexFunc(kr.Replicas, func(replica rangeReplica) bool { return replica.Node == n.id }); {
		case i < 0:
		case n == d.behind:
			l.voterHad = d.behindSince - mayLag
		case kr.Replicas[i].Role == "learner" || kr.Replicas[i].Role == "incoming": // It may be promoted on its snapshot alone.
			l.on, l.Node = n, n.id
		case !slices.Contains(d.lost, n):
			return
		}
	}
	if l.on != nil {
		d.learners = append(d.learners, l)
	}
}

// searchLearners first lets arrive what the lost nodes had sent. No recovery rebuilds a range so soon.
func (d *disaster) searchLearners() {
	time.Sleep(2 * time.Second)
	found, ops := map[*node]map[string]bool{}, d.r.recorded()
	for _, l := range d.learners {
		if found[l.on] == nil {
			found[l.on] = signedProbesIn(l.on.dir)
		}
		for _, op := range ops {
			if isProbe(op) && op.Outcome == history.Done && op.Return < d.hit && l.holds(op.Key) && found[l.on][op.Value] {
				l.had = max(l.had, op.Call)
			}
		}
		if l.had > 0 {
			d.r.note("the learner of %q on %v had the writes until %v before the loss", l.Start, l.on, short(d.hit-l.had))
		}
	}
}

// signedProbesIn looks twice, since a running node may move a value to a new file meanwhile.
func signedProbesIn(dir string) map[string]bool {
	found := map[string]bool{}
	for range 2 {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			for _, value := range signedProbe.FindAll(content, -1) {
				found[string(value)] = true
			}
			return nil
		})
	}
	return found
}

// learnerHad is keptUntil, if the source was such a learner. The lost disk that turns up is that of the first lost node.
func (d *disaster) learnerHad(key string, source int) (_ time.Duration, known bool) {
	for _, l := range d.learners {
		if l.had > 0 && l.holds(key) && (l.Node == source || l.on == d.lost[0] && !slices.Contains(d.survivors, source)) {
			return max(l.had, l.voterHad), true
		}
	}
	return 0, false
}

// recoverFromALearner loses a range's voters just as its slow snapshot has landed, and before any entry has followed that.
func recoverFromALearner(r *run) {
	r.proxied, r.signsProbes = true, true
	r.found(6)
	r.do("moves", "pause")
	r.do("set", "move-rate", "100KB")
	r.preload()
	r.grace.Store(int64(2 * time.Minute))
	r.startLoad()
	kr := r.rangeOf(keyIn(buckets/2, "probe/"))
	holders := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !kr.isOn(n) })
	others := slices.DeleteFunc(slices.Clone(r.nodes), kr.isOn)
	target := others[0]
	installed := func() float64 { return target.metric(`drover_replica_events_total{kind="installed"}`) }
	var undelay func()
	d := r.disasterAfter(others[1], holders, func() {
		undelay = linkFault("hears late", func(in, _ *link, on bool) {
			in.delay.Store(map[bool]int64{true: int64(300 * time.Millisecond)}[on])
		}).strike(target)
		before := installed()
		r.do("move", fmt.Sprint("r", kr.ID), "--from", holders[0].String(), "--to", target.String())
		for end := r.now() + 30*time.Second; installed() == before && r.now() < end; {
			time.Sleep(10 * time.Millisecond)
		}
	})
	undelay()
	l := d.recover(d.args("--allow-empty")...)
	d.searched.Wait()
	had, known := d.learnerHad(kr.Start, target.id)
	r.expect(known && had < d.hit-mayLag, "the scenario missed its aim: the learner had no snapshot, or had caught up")
	r.expect(slices.ContainsFunc(l.Spans, func(s listedSpan) bool { return s.holds(kr.Start) && s.Node == target.id }),
		"LOST: the learner's copy was not used")
	r.do("set", "move-rate", "auto")
	r.do("moves", "resume")
	d.settle()
}
