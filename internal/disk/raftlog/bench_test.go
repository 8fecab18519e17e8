package raftlog_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// BenchmarkSteady appends 1 kB entries to 4,000 groups, eight to a sync, and
// reports the loop's share apart from the disk's.
func BenchmarkSteady(b *testing.B) {
	for _, name := range []string{"recycled", "appended", "recycledInSectors", "appendedInSectors"} {
		b.Run(name, func(b *testing.B) {
			l := open(b, raftlog.Dir(b.TempDir()), raftlog.Options{})
			defer l.Close()
			var onLoop, worstReclaim time.Duration
			var syncs []time.Duration
			entries := []*raftpb.Entry{entry(1, 1, 1000)}
			for n := 0; b.Loop(); n++ {
				start := time.Now()
				for i := range 8 {
					g := l.Group(ranges.RangeID((n*8 + i) % 4000))
					*entries[0].Index = uint64(g.Last() + 1)
					g.Append(raftlog.State{Replica: 1, Term: 1}, entries)
					g.Evict(g.Last())
				}
				appended := time.Now()
				reclaim(l, everything)
				reclaimed := time.Now()
				flush(b, l)
				syncs = append(syncs, time.Since(reclaimed))
				onLoop, worstReclaim = onLoop+reclaimed.Sub(start), max(worstReclaim, reclaimed.Sub(appended))
				if strings.HasPrefix(name, "recycled") {
					doMaintenance(b, l)
				}
			}
			slices.Sort(syncs)
			b.ReportMetric(float64(onLoop)/float64(8*b.N), "loop-ns/entry")
			b.ReportMetric(float64(worstReclaim.Microseconds()), "max-µs/reclaim")
			b.ReportMetric(float64(syncs[b.N/2].Microseconds()), "p50-µs/sync")
			b.ReportMetric(float64(syncs[b.N*99/100].Microseconds()), "p99-µs/sync")
		})
	}
}

// BenchmarkOpen replays 2 GB over 70,000 groups, from the page cache.
func BenchmarkOpen(b *testing.B) {
	dir := raftlog.Dir(b.TempDir())
	l := open(b, dir, raftlog.Options{})
	for i := range 2_000_000 {
		add(l.Group(ranges.RangeID(i%70_000)), 1000)
		if i%1000 == 999 {
			flush(b, l)
		}
	}
	must(b, l.Close())
	for b.Loop() {
		must(b, open(b, dir, raftlog.Options{}).Close())
	}
}

// BenchmarkCatchUp reads, from the page cache, what a node missed of 1,000 groups, and
// reports how little of that is left on the loop when another goroutine does the Fetch.
func BenchmarkCatchUp(b *testing.B) {
	const groups, missed = 1000, 100
	l := open(b, raftlog.Dir(b.TempDir()), raftlog.Options{})
	defer l.Close()
	for range missed {
		for id := range ranges.RangeID(groups) {
			add(l.Group(id), 1000)
			l.Group(id).Evict(missed)
		}
		flush(b, l)
	}
	var onLoop time.Duration
	for b.Loop() {
		for id := range ranges.RangeID(groups) {
			start := time.Now()
			fetch := l.Group(id).Fetch(1, missed+1, 256<<10)
			onLoop += time.Since(start)
			fetch.Do()
			start = time.Now()
			_, err := l.Group(id).FinishFetch(fetch)
			onLoop += time.Since(start)
			must(b, err)
		}
	}
	b.ReportMetric(float64(onLoop)/float64(b.N), "loop-ns/op")
}
