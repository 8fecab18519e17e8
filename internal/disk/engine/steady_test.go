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

var (
	steadyShare = flag.Float64("steady.share", 0.02, "BenchmarkSteadyWrites's data, as a share of the 11 GB of a node in the full run")
	steadyFor   = flag.Duration("steady.for", 10*time.Second, "how long it measures")
)

// BenchmarkSteadyWrites is all that the storage of a busy node of the full run does for its 25,000 writes a second,
// once a quarter of the data has been overwritten. Use -benchtime 1x.
func BenchmarkSteadyWrites(b *testing.B) {
	const perS, sessions = 25_000, 16
	UseRealTimes(b)
	db, err := engine.Open(b.TempDir(), engine.Options{MemoryBytes: 1 << 30, RowCacheBytes: 256 << 20, DiskBytes: 46e9, Busy: func() bool { return true }})
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	l := &nodeLoad{b: b, db: db, noise: make([]byte, 16<<20), space: CommitStage(b, db, 1).Space}
	_, _ = rand.NewChaCha8([32]byte{}).Read(l.noise)
	keys := int(4375 * keysPerLargeRange * *steadyShare)
	var batch engine.Batch
	write := func(i int) {
		home := engine.Home{Space: l.space, Range: ranges.RangeID(i / keysPerLargeRange)}
		batch.Add(engine.PutData, home, LoadKey(i), l.value())
		batch.Add(engine.PutRecord, home, append(batch.Room(17), "session-of-someone"[rand.IntN(sessions):]...), l.noise[:12])
		batch.Add(engine.PutRecord, home, []byte("p"), l.noise[:24])
		for db.Write(&batch); db.Backlog() > 16<<20; {
			time.Sleep(time.Millisecond)
		}
		batch.Reset()
	}
	for i := range keys {
		write(i)
	}
	for range keys / 4 {
		write(rand.IntN(keys))
	}
	writeFor := func(d time.Duration) {
		for start, done := time.Now(), 0; time.Since(start) < d; time.Sleep(10 * time.Millisecond) {
			for due := int(time.Since(start).Seconds() * perS); done < due; done++ {
				write(rand.IntN(keys))
			}
		}
	}
	writeFor(*steadyFor / 4)

	before, cpu, bursts := db.Metrics(), cpuTime(), make(chan []float64)
	go func() { bursts <- coresByQuarter(*steadyFor) }()
	writeFor(*steadyFor)
	after, seconds := db.Metrics(), steadyFor.Seconds()
	b.ReportMetric((cpuTime()-cpu).Seconds()/seconds, "cores")
	cores := <-bursts
	b.ReportMetric(cores[len(cores)*95/100], "cores-p95")
	b.ReportMetric(cores[len(cores)*99/100], "cores-p99")
	b.ReportMetric(float64(after.CompactedBytes-before.CompactedBytes)/1e6/seconds, "compact-MB/s")
	b.ReportMetric(float64(after.DiskBytes)/1e6, "disk-MB")
}
