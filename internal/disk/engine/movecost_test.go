package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// BenchmarkMoveAnAgedRange reports the CPU seconds for a GB at the sender, at the receiver, and in the
// receiver's first compaction. The range has been overwritten once, in 100 flushes. Give it -benchtime 1x.
func BenchmarkMoveAnAgedRange(b *testing.B) {
	for _, valueBytes := range []int{1000, 100} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) { moveAnAgedRange(b, 250_000, valueBytes) })
	}
}

func moveAnAgedRange(b *testing.B, keys, valueBytes int) {
	open := func() *engine.DB {
		db, err := engine.Open(b.TempDir(), engine.Options{MemoryBytes: 512 << 20})
		Must(b, err)
		b.Cleanup(func() { _ = db.Close() })
		return db
	}
	value := make([]byte, valueBytes)
	write := func(db *engine.DB, home engine.Home, n int, key func(i int) int) {
		var batch engine.Batch
		for i := range n {
			batch.Add(engine.PutData, home, fmt.Appendf(nil, "shipment/%013d", key(i)), value)
		}
		db.Write(&batch)
		Must(b, db.FlushNow())
	}
	measure := func(what string, work func()) {
		before := usedCPU(b)
		work()
		b.ReportMetric(float64(usedCPU(b)-before)/float64(keys*(22+valueBytes)), what+"-s/GB")
	}
	sender, receiver, home := open(), open(), engine.Home{Space: 1}
	write(sender, home, keys, func(i int) int { return i })
	for range 100 {
		write(sender, home, keys/100, func(int) int { return rand.IntN(keys) })
	}
	sender.AwaitIdle()
	measure("send", func() {
		view := sender.CachedView(home.Space, Everything)
		defer view.Close()
		Must(b, view.Scan(func(_, _ []byte) bool { return true }))
	})
	measure("receive", func() {
		stage, key := receiver.Stage(1), []byte(nil)
		for i := range keys {
			key = fmt.Appendf(key[:0], "shipment/%013d", i)
			_ = stage.Add(key, value) // Commit repeats an error.
		}
		var err error
		home, err = stage.Commit(nil)
		Must(b, err)
	})
	write(receiver, home, keys/1000, func(i int) int { return 1000 * i })
	measure("compact", func() { Must(b, receiver.CompactNow()) })
}

// BenchmarkSendALeadersRanges reports the CPU seconds for a GB of small ranges whose rows were cached in no order. Give it -benchtime 1x.
func BenchmarkSendALeadersRanges(b *testing.B) {
	const rangeKeys, keys, valueBytes = 2500, 500_000, 1000
	db, err := engine.Open(b.TempDir(), engine.Options{MemoryBytes: 512 << 20, RowCacheBytes: 1 << 30})
	Must(b, err)
	defer db.Close()
	key, value := func(i int) []byte { return fmt.Appendf(nil, "shipment/%013d", i) }, make([]byte, valueBytes)
	for some := range slices.Chunk(rand.Perm(keys), 10_000) {
		batch := engine.Batch{ReadHere: true}
		for _, i := range some {
			batch.Add(engine.PutData, engine.Home{Space: 1}, key(i), value)
		}
		db.Write(&batch)
		Must(b, db.FlushNow())
	}
	Must(b, db.CompactNow())
	before := usedCPU(b)
	for first := 0; first < keys; first += rangeKeys {
		view := db.CachedView(1, ranges.Span{Start: string(key(first)), End: string(key(first + rangeKeys))})
		Must(b, view.Scan(func(_, _ []byte) bool { return true }))
		Must(b, view.Close())
	}
	b.ReportMetric(float64(usedCPU(b)-before)/(keys*valueBytes), "send-s/GB")
}

func usedCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
