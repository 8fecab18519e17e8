package salvage_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

var (
	salvageBytes      = flag.Int("salvage.bytes", 200<<20, "the size of BenchmarkSalvage's store")
	salvageValueBytes = flag.Int("salvage.value", 1000, "the size of its values")
)

// BenchmarkSalvage flips a bit in one file of a store that was written in random order, so
// that every flushed file spans all its 200 ranges. Each case goes on from the one before.
func BenchmarkSalvage(b *testing.B) {
	const rangeCount = 200
	UseRealTimes(b)
	dir, opts := filepath.Join(b.TempDir(), "data"), engine.Options{MemoryBytes: 512 << 20}
	perRange := *salvageBytes / (*salvageValueBytes + len(LoadKey(0))) / rangeCount
	db, err := engine.Open(dir, opts)
	Must(b, err)
	value := bytes.Repeat([]byte{'v'}, *salvageValueBytes)
	for keys := range slices.Chunk(rand.Perm(rangeCount*perRange), 100) {
		batch := &engine.Batch{}
		for _, k := range keys {
			batch.Add(engine.PutData, engine.Home{Space: 1}, LoadKey(k), value)
		}
		batch.Add(engine.PutRecord, engine.Home{Space: 1, Range: ranges.RangeID(keys[0] / perRange)}, []byte("p"), nil)
		db.Write(batch)
		Eventually(b, "the backlog shrinks", func() bool { return db.Backlog() < 16<<20 })
	}
	Must(b, db.Close())

	for _, c := range []struct {
		name, pattern string
		newest, named bool
	}{
		{"newest table", "*.sst", true, true}, {"oldest table", "*.sst", false, true},
		{"blob file", "*.blob", false, true}, {"unnamed table", "*.sst", false, false},
	} {
		files := largeFiles(b, filepath.Join(dir, c.pattern))
		if len(files) == 0 {
			continue
		} else if c.newest {
			slices.Reverse(files)
		}
		content, err := os.ReadFile(files[0])
		Must(b, err)
		content[rand.IntN(len(content)*3/4)] ^= 1
		Must(b, os.WriteFile(files[0], content, 0o600))
		Must(b, os.RemoveAll(dir+".findings")) // Or the salvage would check every file.
		Must(b, salvage.NoteDamage(dir, opts, Blame(files[0], c.named)))

		began := time.Now()
		finding, err := salvage.Run(dir, opts, func(home engine.Home, _ []engine.Record) (ranges.Span, error) {
			return ranges.Span{Start: string(LoadKey(int(home.Range) * perRange)), End: string(LoadKey(int(home.Range+1) * perRange))}, nil
		})
		Must(b, err)
		fmt.Printf("%s of %d KB: %v, wrote %d MB, kept %d replicas\n", c.name, len(content)>>10,
			time.Since(began).Round(time.Millisecond), unsharedBytes(b, dir)>>20, finding.Kept)
		Must(b, os.RemoveAll(dir+".damaged-1"))
	}
}

func largeFiles(b *testing.B, pattern string) []string {
	paths, _ := filepath.Glob(pattern)
	return slices.DeleteFunc(paths, func(path string) bool {
		content, err := os.ReadFile(path)
		Must(b, err)
		return len(content) < 64<<10 || bytes.Contains(content, []byte("batches")) // The second is the journal's.
	})
}

// unsharedBytes returns the size of the files in dir that have no other link.
func unsharedBytes(b *testing.B, dir string) (bytes int64) {
	entries, err := os.ReadDir(dir)
	Must(b, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 {
			bytes += info.Size()
		}
	}
	return bytes
}
