package raftlog_test

import (
	"math"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

func TestOneGatherServesManyRangesThatGoOnWriting(t *testing.T) {
	const groups = 50
	fs := memfs.New()
	l := open(t, fs, raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 1 << 20})
	addToAll := func() {
		for id := range ranges.RangeID(groups) {
			add(l.Group(2+2*id), 100)
		}
		flush(t, l)
	}
	addToAll()
	first, _, _ := l.Group(2).Locate(1)
	for range 200 {
		add(l.Group(1), 10_000)
		flush(t, l)
	}

	reads, gather := fs.Reads(), l.Reclaim(oddOnly).Gather
	if gather == nil || fs.Reads() != reads {
		t.Fatal("Reclaim does not hand out its reads")
	}
	gather.Do()
	addToAll()
	l.FinishGather(gather)
	reads = fs.Reads()
	if l.Reclaim(oddOnly).Gather != nil || fs.Reads() != reads {
		t.Fatal("Reclaim needs more reads")
	}
	flush(t, l)
	for id := range ranges.RangeID(groups) {
		g := l.Group(2 + 2*id)
		name, _, _ := g.Locate(1)
		if got, err := g.Entries(1, 3, math.MaxUint64); err != nil || name == first || !sameEntry(got[0], entry(1, 1, 100)) || !sameEntry(got[1], entry(2, 1, 100)) {
			t.Fatalf("%v is not relocated whole: %v", g.ID(), err)
		}
	}
}
