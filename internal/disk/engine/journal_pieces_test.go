package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const largeRecordBytes = 32 << 10

func writeLargeRecords(t *testing.T, db *DB, from, to int, fill byte) {
	t.Helper()
	b := &Batch{}
	for i := from; i < to; i++ {
		b.Add(PutRecord, Home{1, 1}, fmt.Append(nil, i), bytes.Repeat([]byte{fill}, largeRecordBytes))
	}
	db.Write(b)
	check(t, db.catchUp())
}

func TestRecordsReachPebbleInPieces(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBytes: 256 << 20})
	check(t, err)
	defer db.Close()
	untilFold := int(db.opts.MemtableBytes() / journalShare / largeRecordBytes)
	for i := range untilFold {
		writeLargeRecords(t, db, i, i+1, 1)
	}
	check(t, db.catchUp()) // The fold follows the last write's.
	room := make(chan int)
	db.queue.then(func() { room <- cap(db.committer.batch.Repr()) })
	if n := <-room; n > 512<<10 {
		t.Errorf("a fold took a batch of %d bytes", n)
	}
	writeLargeRecords(t, db, 0, untilFold/2, 2)
	if page, found, err := getCopy(db.pebble, pageKey(0)); !found || len(page) > 256<<10 {
		t.Errorf("the first page has %d bytes, and error %v", len(page), err)
	}
}

// Each fold here fills several memtables, so that a crash keeps a part of it.
func TestACrashWithinAFoldLosesNoRecord(t *testing.T) {
	const count = 100
	fs := vfs.NewCrashableMem()
	db := openSmall(t, fs)
	for fill := range byte(6) {
		writeLargeRecords(t, db, 0, count, fill)
		check(t, db.catchUp())
		check(t, openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{})).Load(func(_ Home, records []Record) error {
			for _, r := range records {
				if len(records) != count || !bytes.Equal(r.Value, records[0].Value) {
					return fmt.Errorf("the %d records are not those of one batch", len(records))
				}
			}
			return nil
		}))
	}
}
