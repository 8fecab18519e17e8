package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine/blocks"
)

const (
	// windowBytes is how much of a view is gathered at a time. The values of aged keys lie in hundreds of
	// files, and each costs a read for every window. One that needs no file ends at shortWindowBytes.
	windowBytes      = 8 << 20
	shortWindowBytes = 256 << 10

	// A window is filled by one goroutine, and so takes one core. Whenever a read has taken
	// diskWait, which one from memory does not, another joins in, up to windowReaders.
	diskWait      = 500 * time.Microsecond
	windowReaders = 8
)

var (
	windows     = sync.Pool{New: func() any { return new(window) }}
	extentFiles = sync.Pool{New: func() any { return new(blocks.File) }}
)

// A window holds consecutive pairs of a view. Their keys are gathered first, and the separated values
// afterwards, file by file and in extents. Pebble would read one block at a time, in the order of the keys,
// and put each into the cache that holds the clients' keys. See journal/decisions/cheap-snapshots.md.
type window struct {
	bytes []byte
	pairs []windowPair
	files map[uint64]*valueFile // By their numbers on the disk. They stay for as long as each window needs them.
}

// A windowPair says where in a window's bytes a pair's key and value begin, and where the value ends.
type windowPair struct{ key, value, end int }

func (w *window) emptied() *window {
	w.bytes, w.pairs = w.bytes[:0], w.pairs[:0]
	return w
}

func (w *window) add(key, value []byte) {
	at := len(w.bytes)
	w.bytes = append(append(w.bytes, key...), value...)
	w.pairs = append(w.pairs, windowPair{at, at + len(key), len(w.bytes)})
}

func (w *window) size() int64 {
	return int64(len(w.bytes) + len(w.pairs)*int(unsafe.Sizeof(windowPair{})))
}

// typicalValueBytes returns the length of the middle value.
func (w *window) typicalValueBytes() int {
	if len(w.pairs) == 0 {
		return 0
	}
	p := w.pairs[(len(w.pairs)-1)/2]
	return p.end - p.value
}

// A valueFile is a file of values, and what a window lacks of it.
type valueFile struct {
	path   string
	size   int64
	index  *blocks.ValueIndex
	open   *openValueFile // Nil unless it is kept open for clients' reads.
	unread []blocks.Value
}

// load puts the first pairs within bounds into w. It returns the key at which to go on, or nil at the end.
// The iterator keeps the files from being deleted, and so stays open until they have been read.
func (v *view) load(w *window, bounds *pebble.IterOptions) (next []byte, err error) {
	version, it, err := pinVersion(v.db.pebble.DebugCurrentVersion, v.snapshot, bounds)
	if err != nil {
		return nil, err
	}
	w.emptied()
	limit := shortWindowBytes
	for it.First(); it.Valid() && len(w.bytes) < limit; it.Next() {
		p, complete, err := v.gather(w, it)
		if err != nil {
			return nil, closeIter(it, err)
		} else if complete {
			continue
		}
		lazy := it.LazyValue()
		stored, live := version.BlobFiles.LookupPhysical(lazy.Fetcher.BlobFileID)
		if !live {
			return nil, closeIter(it, fmt.Errorf("%w: the value of key %q is in no file", pebble.ErrCorruption, it.Key()))
		}
		f := w.files[uint64(stored.FileNum)]
		if f == nil {
			f = &valueFile{path: v.db.fs.PathJoin(v.db.dir, blobName(uint64(stored.FileNum))), size: int64(stored.Size)}
			w.files[uint64(stored.FileNum)] = f
			if v.cached {
				f.open = v.db.valueFileOf(uint64(lazy.Fetcher.BlobFileID))
			}
		}
		f.unread = append(f.unread, blocks.Value{Handle: blob.DecodeHandleSuffix(lazy.ValueOrHandle), Start: p.value, End: p.end})
		limit = windowBytes
	}
	if it.Valid() {
		next = bytes.Clone(it.Key())
	}
	maps.DeleteFunc(w.files, func(_ uint64, f *valueFile) bool { return len(f.unread) == 0 })
	return next, cmp.Or(closeIter(it, w.fill(v.db)), v.db.Err())
}

// gather adds the pair at which it stands to w. For a value that is in a file of values, and not in the row cache, it only leaves room.
func (v *view) gather(w *window, it *pebble.Iterator) (p windowPair, complete bool, err error) {
	p.key = len(w.bytes)
	w.bytes = append(w.bytes, it.Key()[prefixBytes:]...)
	lazy := it.LazyValue()
	p.value, p.end = len(w.bytes), len(w.bytes)+lazy.Len()
	w.bytes, w.pairs = slices.Grow(w.bytes, lazy.Len())[:p.end], append(w.pairs, p)
	room := w.bytes[p.value:p.end:p.end]
	var value []byte
	switch {
	case !inValueFile(lazy):
		value, err = it.ValueAndErr()
		complete = true
	case v.cached:
		value, complete = v.db.storedRow(it.Key(), v.asOf, new(room))
	}
	if complete {
		copy(room, value)
	}
	return p, complete, err
}

// inValueFile is false too for an older value of a key, which its table may keep in a block apart.
func inValueFile(lazy pebble.LazyValue) bool {
	if lazy.Fetcher == nil {
		return false
	}
	_, separated := lazy.Fetcher.Fetcher.(*blob.ValueFetcher)
	return separated
}

// A filling is the reading of one window's files.
type filling struct {
	db      *DB
	into    []byte
	files   chan *valueFile
	started atomic.Int32
	helpers sync.WaitGroup
	failure atomic.Pointer[error]
}

// fill fetches the values that w lacks.
func (w *window) fill(db *DB) error {
	fill := &filling{db: db, into: w.bytes, files: make(chan *valueFile, len(w.files))}
	for _, f := range w.files {
		fill.files <- f
	}
	close(fill.files)
	fill.work()
	fill.helpers.Wait()
	if err := fill.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// work reads files until none is left. Each is open only meanwhile, so that views use few descriptors.
func (fill *filling) work() {
	reader := extentFiles.Get().(*blocks.File)
	defer func() { extentFiles.Put(reader.Reset(nil, 0)) }()
	for f := range fill.files {
		if fill.failure.Load() != nil {
			return
		}
		if fill.readOpen(f, reader) {
			continue
		}
		if err := fill.db.fs.vet(f.path, func(file vfs.File) error { return fill.read(f, reader.Reset(file, f.size)) }); err != nil {
			fill.failure.CompareAndSwap(nil, new(err))
		}
	}
}

// readOpen spares a small range the opening of hundreds of files, and the reading of their indexes. It leaves any error for a second try to judge.
func (fill *filling) readOpen(f *valueFile, reader *blocks.File) (done bool) {
	if f.open == nil || f.open.path != f.path { // One of them has been rewritten.
		return false
	}
	f.open.reading.RLock()
	defer f.open.reading.RUnlock()
	f.index = f.open.index
	return f.open.file != nil && fill.read(f, reader.Reset(f.open.file, f.size)) == nil
}

func (fill *filling) read(f *valueFile, file *blocks.File) (err error) {
	if f.index == nil {
		f.index, err = file.ValueIndex()
	}
	for rest, n := f.unread, 0; len(rest) > 0 && err == nil; rest = rest[n:] {
		began := time.Now()
		n, err = file.Fetch(f.index, rest, fill.into)
		if time.Since(began) >= diskWait && len(fill.files) > 0 {
			fill.recruit()
		}
	}
	if err == nil {
		f.unread = f.unread[:0]
	}
	return err
}

func (fill *filling) recruit() {
	helpers := fill.started.Add(1)
	if helpers < windowReaders {
		fill.helpers.Go(fill.work)
	}
}
