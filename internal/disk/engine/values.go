package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine/blocks"
)

// openValues keeps files of values open for clients' reads, which so pass by Pebble's cache. That cache would
// allocate a block for each value, and hold a second copy of the row cache's rows in place of keys.
// See journal/decisions/cheap-misses.md.
type openValues struct {
	// rewrites counts those that have begun. A rewritten file keeps its ID, but lacks values
	// that an iterator from before the rewrite may still find.
	rewrites atomic.Uint64
	maxFiles int

	mu    sync.RWMutex
	files map[uint64]*openValueFile // By the ID that tables know them by.
	bytes int64                     // Of those files together.
}

type openValueFile struct {
	path  string
	size  int64
	index *blocks.ValueIndex

	reading sync.RWMutex
	file    vfs.File // Nil once closed.
}

// A valueReader fetches the values that one iterator finds. It must be made before that iterator.
type valueReader struct {
	db       *DB
	rewrites uint64
}

func (db *DB) newValueReader() valueReader { return valueReader{db, db.values.rewrites.Load()} }

// value returns the value at which it stands, and may use buf for that. Pebble fetches whatever
// cannot be had more cheaply, and so it also judges any damage.
func (r valueReader) value(it *pebble.Iterator, buf *[]byte) ([]byte, error) {
	// Only Pebble's cache can hold a large value.
	if lazy := it.LazyValue(); inValueFile(lazy) && lazy.Len() <= SmallValueBytes && r.db.opts.RowCacheBytes > 0 {
		*buf = slices.Grow((*buf)[:0], lazy.Len())[:lazy.Len()]
		f := r.db.valueFileOf(lazy)
		if f != nil && r.db.values.rewrites.Load() == r.rewrites && f.fetch(lazy, *buf) {
			return *buf, nil
		} else if err := r.db.Err(); err != nil {
			return nil, err
		}
	}
	return it.ValueAndErr()
}

func (f *openValueFile) fetch(lazy pebble.LazyValue, into []byte) (ok bool) {
	f.reading.RLock()
	defer f.reading.RUnlock()
	if f.file == nil {
		return false
	}
	reader := extentFiles.Get().(*blocks.File).Reset(f.file, f.size)
	_, err := reader.Fetch(f.index, []blocks.Value{{Handle: blob.DecodeHandleSuffix(lazy.ValueOrHandle), End: len(into)}}, into)
	extentFiles.Put(reader.Reset(nil, 0))
	return err == nil
}

// valueFileOf returns nil if the file cannot be opened, or too many are open.
func (db *DB) valueFileOf(lazy pebble.LazyValue) *openValueFile {
	// An index is a 512th of its file or a little more, so together they take about a quarter of MemoryBytes.
	const fileBytesPerMemoryByte = 128
	v := &db.values
	v.mu.RLock()
	f := v.files[uint64(lazy.Fetcher.BlobFileID)]
	hasRoom := len(v.files) < v.maxFiles && v.bytes < fileBytesPerMemoryByte*db.opts.MemoryBytes
	v.mu.RUnlock()
	if f != nil || !hasRoom {
		return f
	}
	version, hold, err := pinVersion(db.pebble.DebugCurrentVersion, db.pebble, nil)
	if err != nil {
		return nil
	}
	defer hold.Close() // The file is not removed until it is listed.
	stored, live := version.BlobFiles.LookupPhysical(lazy.Fetcher.BlobFileID)
	if !live {
		return nil
	}
	f = &openValueFile{path: db.fs.PathJoin(db.dir, blobName(uint64(stored.FileNum))), size: int64(stored.Size)}
	f.file, err = db.fs.openForReading(f.path, db.readahead)
	if err != nil {
		return nil
	}
	f.index, err = new(blocks.File).Reset(f.file, f.size).ValueIndex()
	if err != nil || !v.add(uint64(lazy.Fetcher.BlobFileID), f) {
		f.close()
		return nil
	}
	return f
}

// add returns false if another reader was first.
func (v *openValues) add(id uint64, f *openValueFile) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.files[id] != nil {
		return false
	}
	v.files[id], v.bytes = f, v.bytes+f.size
	return true
}

// closeIf closes the files that are going, once nobody reads them. A file is cut shorter and shorter as
// it is removed, and a read would take that for damage.
func (v *openValues) closeIf(going func(path string) bool) {
	var gone []*openValueFile
	v.mu.Lock()
	for id, f := range v.files {
		if going(f.path) {
			delete(v.files, id)
			gone, v.bytes = append(gone, f), v.bytes-f.size
		}
	}
	v.mu.Unlock()
	for _, f := range gone {
		f.close()
	}
}

func (f *openValueFile) close() {
	f.reading.Lock()
	defer f.reading.Unlock()
	_ = f.file.Close() // Nothing was written.
	f.file = nil
}
