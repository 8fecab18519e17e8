package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

func (s *stock) deleteEndingIn(digits string) {
	for key := range s.values {
		if strings.Contains(digits, key[len(key)-1:]) {
			Write(s.db, stockHome, key)
			delete(s.values, key)
		}
	}
}

func TestAFullDiskGivesBackTheSpaceOfDeletesUnasked(t *testing.T) {
	s := newStock(t)
	Must(t, s.db.Close())
	var free atomic.Int64
	db, err := engine.Open("db", engine.Options{FS: s.fs, MemoryBytes: 1 << 30, Room: func() ranges.Room {
		return ranges.Room{Free: max(free.Load(), 200<<20), Margin: 512 << 20, Reserve: 256 << 20}
	}})
	Must(t, err)
	defer db.Close()
	s.db = db
	s.deleteEndingIn("0")
	s.shrinks(1.08) // It begins at more than 1.11.

	free.Store(1 << 30) // The shortage is over, but the deletes go on.
	s.deleteEndingIn("1234")
	s.shrinks(1.08)
}

func TestTheLastOfTheDiskIsLeftToTheLog(t *testing.T) {
	var free, looks atomic.Int64
	free.Store(10 << 20)
	disk := vfs.NewMem()
	db, err := engine.Open("db", engine.Options{FS: disk, Room: func() ranges.Room {
		looks.Add(1)
		return ranges.Room{Free: free.Load(), Margin: 512 << 20, Reserve: 256 << 20}
	}})
	Must(t, err)
	defer db.Close()
	_, err = db.Stage(2).Commit([]engine.Record{{}})
	Expect(t, "a stage is refused", errors.Is(err, syscall.ENOSPC), true)

	seq := Write(db, engine.Home{Space: 9}, "k="+strings.Repeat(".", 1<<20))
	db.Flush()
	Eventually(t, "the flush is put off", func() bool { return looks.Load() > 50 })
	Expect(t, "durable", db.Durable(), 0)
	Expect(t, "the write still needs room", db.UnwrittenBytes() >= 1<<20, true)

	free.Store(100 << 20)
	Eventually(t, "the flush", func() bool { return db.Durable() == seq && db.UnwrittenBytes() == 0 })
}

// Pebble would make four tables of these deletes at most, and a compaction of one would need a quarter of the store.
func TestOnAFullDiskNoCompactionOutgrowsTheReserve(t *testing.T) {
	const keys, reserve = 40_000, 64 << 20
	var free atomic.Int64
	free.Store(1 << 40)
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem(), MemoryBytes: 1 << 30, Room: func() ranges.Room {
		return ranges.Room{Free: free.Load(), Margin: 2 * reserve, Reserve: reserve}
	}})
	Must(t, err)
	defer db.Close()
	key := func(i int) string { return fmt.Sprintf("%06d%s", i, strings.Repeat(".", 1000)) }
	for i := range keys {
		Write(db, stockHome, key(i)+"=v")
	}
	Must(t, errors.Join(db.FlushNow(), db.CompactNow()))
	free.Store(reserve)
	Eventually(t, "the disk is found full", db.HasCells)
	for i := 0; i < keys; i += 100 {
		Write(db, stockHome, key(i))
	}
	Must(t, db.FlushNow())
	if beneath := db.MostBeneathOneTable(); beneath > reserve/4 {
		t.Errorf("one table lies above %d MiB", beneath>>20)
	}
}
