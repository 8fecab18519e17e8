//go:build linux

package main

import (
	"testing"
	"time"
)

func TestOnlyWritesThatNoSurvivorHadAreExcused(t *testing.T) {
	const behind, other, late = 4, 3, 7
	d := &disaster{
		behind: &node{id: behind}, behindSince: 10 * time.Second, hit: 20 * time.Second,
		survivors: []int{other, behind}, splitAt: map[string]time.Duration{"e": 5 * time.Second},
		current: []listedSpan{{Start: "a", End: "b"}},
		outOfDate: []keyRange{
			{Start: "c", End: "d", Replicas: []rangeReplica{{Node: 1}, {Node: 2}, {Node: behind}}},
			{Start: "d", End: "e", Replicas: []rangeReplica{{Node: 1}, {Node: 2}, {Node: 5}}},
			{Start: "e", Replicas: []rangeReplica{{Node: 1}, {Node: 2}, {Node: 5}}},
		},
	}
	for _, c := range []struct {
		what, key string
		source    int
		want      time.Duration
	}{
		{"a survivor has a replica", "a", other, d.hit - mayLag},
		{"a worse copy is chosen", "a", behind, d.hit - mayLag},
		{"a survivor's replica is moving", "b", other, d.hit - mayLag},
		{"only the node that is behind has one", "c", behind, d.behindSince - mayLag},
		{"an old copy is chosen in its place", "c", other, d.behindSince - mayLag},
		{"there is only an old copy", "d", other, 0},
		{"the old copy was made by a split", "e", other, 5 * time.Second},
		{"a lost disk turns up", "d", late, d.hit - mayLag},
	} {
		if got := d.keptUntil(c.key, c.source); got != c.want {
			t.Errorf("%s: writes are excused from %v, want %v", c.what, got, c.want)
		}
	}
}

func TestALearnerIsExcusedOnlyWhatItsDiskLacks(t *testing.T) {
	const lost, behind, learner, other, late = 1, 4, 5, 6, 7
	r := &run{}
	for id := 1; id <= other; id++ {
		r.nodes = append(r.nodes, &node{id: id})
	}
	d := &disaster{
		r: r, lost: r.nodes[:3], behind: r.nodes[behind-1], behindSince: 10 * time.Second, hit: 20 * time.Second,
		survivors: []int{behind, learner, other},
	}
	for start, nodes := range map[string][2]int{"a": {lost, learner}, "b": {other, learner}, "c": {behind, learner}, "d": {behind, lost}} {
		d.noteLearner(keyRange{Start: start, End: start + "z", Replicas: []rangeReplica{{Node: 2}, {Node: 3}, {Node: nodes[0]}, {Node: nodes[1], Role: "learner"}}})
	}
	for _, c := range []struct {
		what, key string
		source    int
		had, want time.Duration
	}{
		{"it has only a snapshot", "a", learner, 5 * time.Second, 5 * time.Second},
		{"it has caught up", "a", learner, d.hit - time.Millisecond, d.hit - time.Millisecond},
		{"nothing is found on its disk", "a", learner, 0, d.hit - mayLag},
		{"another copy is chosen", "a", other, 5 * time.Second, d.hit - mayLag},
		{"a voter survives", "b", learner, 5 * time.Second, d.hit - mayLag},
		{"the node that is behind had more", "c", learner, 5 * time.Second, d.behindSince - mayLag},
		{"its disk turns up", "d", late, 15 * time.Second, 15 * time.Second},
	} {
		for _, l := range d.learners {
			l.had = c.had
		}
		if got := d.keptUntil(c.key, c.source); got != c.want {
			t.Errorf("%s: writes are excused from %v, want %v", c.what, got, c.want)
		}
	}
}
