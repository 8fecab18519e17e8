package engine

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine/blocks"
	"github.com/drover-kv/drover/internal/disk/engine/keyindex"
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
	ids   map[string]uint64         // By their names.
	bytes int64                     // Of those files together.
}

type openValueFile struct {
	path  string
	name  string
	size  int64
	index *blocks.ValueIndex

	reading sync.RWMutex
	file    vfs.File // Nil once closed.
}

// A valueReader fetches the values that one read finds. It must be made before that looks anywhere.
type valueReader struct {
	db       *DB
	rewrites uint64
}

func (db *DB) newValueReader() valueReader { return valueReader{db, db.values.rewrites.Load()} }

// value returns p's value, and may use buf for that. Pebble fetches whatever
// cannot be had more cheaply, and so it also judges any damage.
func (r valueReader) value(p pair, buf *[]byte) ([]byte, error) {
	if p.it == nil {
		return p.value, nil
	}
	if value, fetched := r.appendFrom(placeOf(p.it), (*buf)[:0]); fetched {
		*buf = value
		return value, nil
	} else if err := r.db.Err(); err != nil {
		return nil, err
	}
	return p.it.ValueAndErr()
}

// appendFrom appends the value at a place to buf, if it can.
func (r valueReader) appendFrom(at keyindex.Place, buf []byte) (_ []byte, fetched bool) {
	if at == 0 || r.db.opts.RowCacheBytes == 0 {
		return buf, false
	}
	value := valueAt(at, len(buf))
	longer := slices.Grow(buf, lengthOf(at))[:value.End]
	if !r.fetch(fileOf(at), []blocks.Value{value}, longer) {
		return buf, false
	}
	return longer, true
}

// fetch copies values, which must ascend in one file, if it can.
func (r valueReader) fetch(file uint64, values []blocks.Value, into []byte) (ok bool) {
	f := r.db.valueFileOf(file)
	return f != nil && r.db.values.rewrites.Load() == r.rewrites && f.fetch(values, into)
}

// A keyindex.Place has these fields, from its highest bits down.
const fileBits, blockBits, rowBits, lengthBits = 28, 18, 4, 14

func fileOf(at keyindex.Place) uint64 { return at >> (64 - fileBits) }
func lengthOf(at keyindex.Place) int  { return int(at % (1 << lengthBits)) }

// valueAt asks for the value at a place to be copied to start.
func valueAt(at keyindex.Place, start int) blocks.Value {
	row, block := at>>lengthBits%(1<<rowBits), at>>(lengthBits+rowBits)%(1<<blockBits)
	return blocks.Value{Handle: blob.HandleSuffix{BlockID: blob.BlockID(block), ValueID: blob.BlockValueID(row)}, Start: start, End: start + lengthOf(at)}
}

// placeOf returns zero unless the value at which it stands is in a file of values, and its fields fit.
// A longer value stays with Pebble, whose cache alone can hold it.
func placeOf(it *pebble.Iterator) keyindex.Place {
	lazy := it.LazyValue()
	if !inValueFile(lazy) {
		return 0
	}
	handle := blob.DecodeHandleSuffix(lazy.ValueOrHandle)
	file, block, row, length := uint64(lazy.Fetcher.BlobFileID), uint64(handle.BlockID), uint64(handle.ValueID), uint64(lazy.Len())
	if file>>fileBits|block>>blockBits|row>>rowBits|length>>lengthBits != 0 {
		return 0
	}
	return ((file<<blockBits|block)<<rowBits|row)<<lengthBits | length
}

func (f *openValueFile) fetch(values []blocks.Value, into []byte) (ok bool) {
	f.reading.RLock()
	defer f.reading.RUnlock()
	if f.file == nil {
		return false
	}
	reader := extentFiles.Get().(*blocks.File).Reset(f.file, f.size)
	var err error
	for n := 0; len(values) > 0 && err == nil; values = values[n:] {
		n, err = reader.Fetch(f.index, values, into)
	}
	extentFiles.Put(reader.Reset(nil, 0))
	return err == nil
}

// valueFileOf returns nil if the file cannot be opened, or too many are open.
func (db *DB) valueFileOf(id uint64) *openValueFile {
	// An index is a 512th of its file or a little more, so together they take about a quarter of MemoryBytes.
	const fileBytesPerMemoryByte = 128
	v := &db.values
	v.mu.RLock()
	f := v.files[id]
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
	stored, live := withID(version.BlobFiles.LookupPhysical, id)
	if !live {
		return nil
	}
	name := blobName(uint64(stored.FileNum))
	f = &openValueFile{path: db.fs.PathJoin(db.dir, name), name: name, size: int64(stored.Size)}
	f.file, err = db.fs.openForReading(f.path, db.readahead, vfs.RandomReadsOption)
	if err != nil {
		return nil
	}
	f.index, err = new(blocks.File).Reset(f.file, f.size).ValueIndex()
	if err != nil || !v.add(id, f) {
		f.close()
		return nil
	}
	return f
}

// withID calls a function whose kind of ID Pebble does not export.
func withID[ID ~uint32 | ~uint64, File any](lookUp func(ID) (File, bool), id uint64) (File, bool) {
	return lookUp(ID(id))
}

// add returns false if another reader was first.
func (v *openValues) add(id uint64, f *openValueFile) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.files[id] != nil {
		return false
	}
	v.files[id], v.ids[f.name], v.bytes = f, id, v.bytes+f.size
	return true
}

// close closes a file that is going, once nobody reads it. A file is cut shorter and shorter as
// it is removed, and a read would take that for damage.
func (v *openValues) close(name string) {
	v.mu.Lock()
	id, isOpen := v.ids[name]
	if !isOpen {
		v.mu.Unlock()
		return
	}
	f := v.files[id]
	delete(v.files, id)
	delete(v.ids, name)
	v.bytes -= f.size
	v.mu.Unlock()
	f.close()
}

func (v *openValues) closeAll() {
	v.mu.RLock()
	names := slices.Collect(maps.Keys(v.ids))
	v.mu.RUnlock()
	for _, name := range names {
		v.close(name)
	}
}

func (f *openValueFile) close() {
	f.reading.Lock()
	defer f.reading.Unlock()
	_ = f.file.Close() // Nothing was written.
	f.file = nil
}

// A ValueBlock names one in a file of values.
type ValueBlock struct {
	File uint64 // As dbfiles.File.BlobID.
	ID   blob.BlockID
}

// ValueBlockOf returns the block that has the value at which it stands, unless a table has that.
func ValueBlockOf(it *pebble.Iterator) (_ ValueBlock, found bool) {
	lazy := it.LazyValue()
	if !inValueFile(lazy) {
		return ValueBlock{}, false
	}
	return ValueBlock{uint64(lazy.Fetcher.BlobFileID), blob.DecodeHandleSuffix(lazy.ValueOrHandle).BlockID}, true
}
