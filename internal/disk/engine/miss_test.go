package engine_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"

	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

var missRanges = flag.Int("miss.ranges", 2400, "replicas in BenchmarkMiss, each of 570 KB")

// BenchmarkMiss times reads that the row cache cannot answer, in an aged store whose files are in the page cache.
// As on a node, a third of the keys are read, and the block cache could hold those but few of their values.
func BenchmarkMiss(b *testing.B) {
	db, err := engine.Open(b.TempDir(), engine.Options{MemoryBytes: 256 << 20, RowCacheBytes: 4 << 20})
	Must(b, err)
	defer db.Close()
	db.EnlargeKeyIndex()
	l := &nodeLoad{b: b, db: db, noise: make([]byte, 16<<20), space: CommitStage(b, db, 1).Space}
	*loadRanges = *missRanges
	keys := *missRanges * keysPerRange
	for i := range keys + keys/4 {
		if i >= keys {
			i = rand.IntN(keys)
		}
		batch := &engine.Batch{}
		l.put(batch, i)
		for db.Write(batch); db.Backlog() > 16<<20; {
			time.Sleep(time.Millisecond)
		}
	}
	time.Sleep(3 * time.Second) // For compactions.
	run := func(name string, read func(first int)) {
		b.Run(name, func(b *testing.B) {
			reads, cpu := db.Metrics().FileReads, cpuTime()
			for b.Loop() {
				read(led())
			}
			b.ReportMetric(float64(cpuTime()-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(db.Metrics().FileReads-reads)/float64(b.N), "reads/op")
			b.ReportMetric(float64(db.Metrics().Sublevels), "sublevels")
		})
	}
	from := func(first int) ranges.Span {
		return ranges.Span{Start: string(LoadKey(first)), End: string(LoadKey(first + keysPerRange))}
	}
	buf := make([]byte, 0, 2048)
	get := func(key int) { _, _, err := db.Get(l.space, LoadKey(key), buf); l.check(err) }
	run("first-get", get)
	run("get", get)
	run("scan10", func(first int) {
		n := 0
		l.check(db.Scan(l.space, from(first), func(_, _ []byte) bool { n++; return n < 10 }))
	})
	run("warm570", func(first int) { db.WarmNow(l.space, from(first), true) })
	cpu := cpuTime()
	db.EnlargeKeyIndex()
	db.WarmNow(l.space, ranges.Span{}, false)
	b.Logf("listing takes %v for each key", (cpuTime()-cpu)/time.Duration(keys))
	run("listed-get", get)
	run("listed-warm570", func(first int) { db.WarmNow(l.space, from(first), true) })
}
