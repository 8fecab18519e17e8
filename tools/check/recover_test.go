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
