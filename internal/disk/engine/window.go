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

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/disk/engine/blocks"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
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
	lacking := make([]separatedValue, 0, rowcache.PrefetchKeys)
	for it.First(); it.Valid() && len(w.bytes) < limit; {
		for lacking = lacking[:0]; it.Valid() && len(w.bytes) < limit && len(lacking) < cap(lacking); it.Next() {
			cores.ShareOneIn(128)
			lacking, err = w.gather(it, lacking)
			if err != nil {
				return nil, closeIter(it, err)
			}
		}
		for _, value := range v.takeRows(w, lacking) {
			stored, live := withID(version.BlobFiles.LookupPhysical, value.file)
			if !live {
				return nil, closeIter(it, fmt.Errorf("%w: the value of key %q is in no file", pebble.ErrCorruption, w.bytes[value.key:value.value]))
			}
			f := w.files[uint64(stored.FileNum)]
			if f == nil {
				f = &valueFile{path: v.db.fs.PathJoin(v.db.dir, blobName(uint64(stored.FileNum))), size: int64(stored.Size)}
				w.files[uint64(stored.FileNum)] = f
				if v.cached {
					f.open = v.db.valueFileOf(value.file)
				}
			}
			f.unread = append(f.unread, blocks.Value{Handle: value.handle, Start: value.value, End: value.end})
			limit = windowBytes
		}
	}
	if it.Valid() {
		next = bytes.Clone(it.Key())
	}
	maps.DeleteFunc(w.files, func(_ uint64, f *valueFile) bool { return len(f.unread) == 0 })
	return next, cmp.Or(closeIter(it, w.fill(v.db)), v.db.Err())
}

// A separatedValue is a pair for whose value a window has only left room.
type separatedValue struct {
	windowPair
	file   uint64 // The ID that tables know it by.
	handle blob.HandleSuffix
}

// gather adds the pair at which it stands to w. If its value is in a file of values, it is added to lacking.
func (w *window) gather(it *pebble.Iterator, lacking []separatedValue) ([]separatedValue, error) {
	key, lazy := it.Key()[prefixBytes:], it.LazyValue()
	if !inValueFile(lazy) {
		value, err := it.ValueAndErr()
		w.add(key, value)
		return lacking, err
	}
	w.add(key, nil)
	p := &w.pairs[len(w.pairs)-1]
	p.end += lazy.Len()
	w.bytes = slices.Grow(w.bytes, lazy.Len())[:p.end]
	return append(lacking, separatedValue{*p, uint64(lazy.Fetcher.BlobFileID), blob.DecodeHandleSuffix(lazy.ValueOrHandle)}), nil
}

// takeRows copies into w those of a few values that the row cache has, and returns the others. It looks for all at once, since
// each row is two misses in the processor's cache.
func (v *view) takeRows(w *window, lacking []separatedValue) []separatedValue {
	if !v.cached {
		return lacking
	}
	keys := make([]rowcache.Key, 0, rowcache.PrefetchKeys)
	for _, value := range lacking {
		keys = append(keys, rowcache.KeyOf(uint32(v.space), w.bytes[value.key:value.value]))
	}
	v.db.prefetchRows(keys)
	rest := lacking[:0]
	for i, value := range lacking {
		if _, cached := v.db.storedRow(keys[i], v.asOf, new(w.bytes[value.value:value.end:value.end])); !cached {
			rest = append(rest, value)
		}
	}
	return rest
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
		cores.ShareOneIn(8)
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
