package engine

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	stagingDir = "staging"

	// stagedFileBytes ends a staged table. It bounds the index and filter held
	// in memory, and how much a later compaction rewrites to change one key.
	stagedFileBytes = 16 << 20

	// stagedBlockBytes is for a table of values that others would separate. In blocks of the usual size each would be alone,
	// and Pebble hands every block to another goroutine, which costs more than its bytes do. A Get that misses reads one block,
	// so the larger size is only for a store whose leaders have their rows in memory.
	stagedBlockBytes, warmStagedBlockBytes = 4 << 10, 16 << 10
)

// stagedTables are tables that Pebble does not know of yet. They hold one stage, or several small ones with consecutive spaces.
type stagedTables struct {
	db          *DB
	first, last Space
	err         error // Once set, they take nothing more.
	paths       []string
	ended       sync.Once
	uncached    atomic.Bool // That of the stage that is being written.

	// The table that is being written.
	table                 *sstable.Writer
	fileBytes, blockBytes int
}

// stagedBlockSize returns the size of blocks for values of about valueBytes.
func (db *DB) stagedBlockSize(valueBytes int) int {
	switch {
	case valueBytes < separatedBytes:
		return db.tableOptions.BlockSize
	case db.mayWarm():
		return warmStagedBlockBytes
	}
	return stagedBlockBytes
}

func (t *stagedTables) set(key, value []byte, typicalValueBytes int) error {
	if t.err == nil && t.table == nil {
		t.err = t.start(t.db.stagedBlockSize(typicalValueBytes))
	}
	if t.err == nil {
		t.err = t.table.Set(key, value)
	}
	t.fileBytes += len(key) + len(value)
	if t.fileBytes >= stagedFileBytes {
		return t.finish()
	}
	return t.err
}

func (t *stagedTables) start(blockBytes int) error {
	fs, options := t.db.fs, t.db.tableOptions
	path := fs.PathJoin(t.db.dir, stagingDir, fmt.Sprintf("%d-%d.sst", t.first, len(t.paths)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file.(*slicedFile).uncached = &t.uncached
	t.paths, t.blockBytes, options.BlockSize = append(t.paths, path), blockBytes, blockBytes
	t.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

// finish syncs and closes the open table, if there is one.
func (t *stagedTables) finish() error {
	if t.table != nil {
		t.err = cmp.Or(t.err, t.table.Close())
		t.table, t.fileBytes = nil, 0
	}
	return t.err
}

// end ingests the tables, or else discards them for the reason given. The first stage to call it decides for all that share them.
func (t *stagedTables) end(reason error) error {
	t.ended.Do(func() {
		t.db.shared.close(t)
		t.err = cmp.Or(t.finish(), reason)
		if t.err == nil {
			t.err = t.db.ingest(&ingestion{paths: t.paths})
		}
		if t.err == nil {
			return // Pebble has removed the files.
		}
		for _, path := range t.paths {
			_ = t.db.fs.Remove(path) // What stays is removed at the next start.
		}
	})
	return t.err
}

// A sharedTable gathers small stages that are whole, until one of them commits. The sync of a new file is half a dozen
// requests to the disk, which the Raft log's syncs wait behind. See journal/decisions/small-moves.md.
type sharedTable struct {
	mu   sync.Mutex
	open *stagedTables
}

func (sh *sharedTable) join(s *stage) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	// Any space in between is another stage's, whose table must overlap no other.
	if t := sh.open; t == nil || t.err != nil || t.last+1 != s.home.Space || t.blockBytes != s.db.stagedBlockSize(s.held.typicalValueBytes()) {
		sh.open = &stagedTables{db: s.db, first: s.home.Space}
	}
	s.writeHeld(sh.open)
}

// close lets no more stages join t.
func (sh *sharedTable) close(t *stagedTables) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.open == t {
		sh.open = nil
	}
}
