package engine

import (
	"cmp"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/blocks"
	"github.com/drover-kv/drover/internal/disk/engine/keyindex"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

const (
	// A rowLoader gathers so many rows, or bytes of values, before it reads any file. The values of
	// neighbouring keys lie in up to hundreds of files, and each of those then costs a read.
	loadedRows  = 8192
	loadedBytes = 8 << 20

	// fetchedBytes of values are copied out of a file at a time. They should stay in the processor's cache.
	fetchedBytes = 128 << 10
)

var rowLoaders = sync.Pool{New: func() any { return new(rowLoader) }}

// A rowLoader caches the rows of the pairs that walks show it. It reads those that are in files of values file by file, in extents.
//
// Invariant: every write of a row's key since its value or its place was found is in o, or in a later layer.
// So a row that o lacks is one that fillRow may take. TestWarmingNeverCachesAStaleRow checks it.
type rowLoader struct {
	valueReader
	o overlay

	keys   []byte
	values []byte
	fresh  []loadedRow // The row cache has yet to be asked for these.
	unread []loadedRow // It lacks these.
	bytes  int         // Of their values.
	wanted []blocks.Value
}

type loadedRow struct {
	key   rowcache.Key
	at    keyindex.Place // If it is zero, a fresh row has its value, and an unread one needs a search.
	value []byte
}

func (db *DB) newRowLoader() *rowLoader {
	l := rowLoaders.Get().(*rowLoader)
	l.valueReader, l.o = db.newValueReader(), *db.queue.overlay.Load()
	return l
}

func (l *rowLoader) free() {
	*l = rowLoader{keys: l.keys[:0], values: l.values[:0], fresh: l.fresh[:0], unread: l.unread[:0], wanted: l.wanted}
	rowLoaders.Put(l)
}

func (l *rowLoader) full() bool { return len(l.unread) >= loadedRows || l.bytes >= loadedBytes }

// renew moves on to the present overlay, since no row is cached once o's open layer is being committed. It must not run during a walk.
func (l *rowLoader) renew() {
	now := *l.db.queue.overlay.Load()
	if now.open() == l.o.open() {
		return
	}
	written := func(row loadedRow) bool { return l.o.find(row.key) != nil }
	if now[0].number > l.o.open().number+1 { // A whole layer has come and gone, of which only the key index knows.
		written = func(row loadedRow) bool {
			at, _ := l.db.keys.PlaceOf(row.key.Space, row.key.Bytes)
			return at != row.at
		}
	}
	l.unread = slices.DeleteFunc(l.unread, written)
	l.o = now
}

// add takes a pair of a walk that began after the last renew. A sift must follow the walk.
func (l *rowLoader) add(p pair) error {
	row := loadedRow{key: rowKey(p.key), at: p.place()}
	if !l.canFetch(row.at) {
		value, err := p.fetch()
		if err != nil {
			return err
		}
		row.at, row.value = 0, appendedTo(&l.values, value)
	}
	row.key.Bytes = appendedTo(&l.keys, row.key.Bytes)
	l.fresh = append(l.fresh, row)
	if len(l.fresh) == rowcache.PrefetchKeys {
		l.sift()
	}
	return nil
}

func (l *rowLoader) canFetch(at keyindex.Place) bool {
	return at != 0 && l.db.valueFileOf(fileOf(at)) != nil
}

// addListed takes the keys that page lists within span, unless so many would need a search that a walk is
// cheaper. The page must have been found after the last renew.
func (l *rowLoader) addListed(page *keyindex.Page, span ranges.Span) (taken bool) {
	const mostSearches = 8
	unread, bytes, searches := len(l.unread), l.bytes, 0
	taken = l.db.eachListed(page, span, func(key rowcache.Key, at keyindex.Place) bool {
		if l.db.rows.Keep(key) {
			return true
		} else if !l.canFetch(at) {
			at, searches = 0, searches+1
		}
		l.unread, l.bytes = append(l.unread, loadedRow{key: key, at: at}), l.bytes+lengthOf(at)
		return searches <= mostSearches
	})
	if !taken {
		l.unread, l.bytes = l.unread[:unread], bytes
	}
	return taken
}

// appendedTo returns the copy of b that it has added to arena.
func appendedTo(arena *[]byte, b []byte) []byte {
	*arena = append(*arena, b...)
	return (*arena)[len(*arena)-len(b):]
}

// sift keeps the fresh rows that are cached, and caches those that it has the values of.
func (l *rowLoader) sift() {
	l.prefetch(l.fresh)
	for _, row := range l.fresh {
		switch {
		case l.db.rows.Keep(row.key):
		case row.at == 0:
			l.fill(row.key, row.value, true)
		default:
			l.unread, l.bytes = append(l.unread, row), l.bytes+lengthOf(row.at)
		}
	}
	l.fresh, l.values = l.fresh[:0], l.values[:0]
}

func (l *rowLoader) prefetch(rows []loadedRow) {
	var keys [rowcache.PrefetchKeys]rowcache.Key
	for i := range rows {
		keys[i] = rows[i].key
	}
	l.db.prefetchRows(keys[:len(rows)])
}

func (l *rowLoader) fill(key rowcache.Key, value []byte, found bool) {
	if l.o.find(key) == nil {
		l.db.warmedRows.Add(1)
		l.db.fillRow(l.o.open(), key, value, found)
	}
}

// readFiles caches the rows that are unread.
func (l *rowLoader) readFiles() error {
	slices.SortFunc(l.unread, func(a, b loadedRow) int { return cmp.Compare(b.at, a.at) }) // The next is the last.
	for l.renew(); len(l.unread) > 0; l.renew() {
		file, end := fileOf(l.unread[len(l.unread)-1].at), 0
		rest := len(l.unread)
		for l.wanted = l.wanted[:0]; rest > 0 && fileOf(l.unread[rest-1].at) == file && end < fetchedBytes; rest-- {
			l.wanted = append(l.wanted, valueAt(l.unread[rest-1].at, end))
			end += lengthOf(l.unread[rest-1].at)
		}
		rows := l.unread[rest:]
		slices.Reverse(rows)
		l.unread, l.values = l.unread[:rest], slices.Grow(l.values[:0], end)[:end]
		if err := l.readFile(file, rows); err != nil {
			return err
		}
		cores.ShareOneIn(uint32(1 + 64/len(rows)))
	}
	return nil
}

// readFile caches rows, whose values are those that are wanted. If they have no places, or have left them, it searches for each.
func (l *rowLoader) readFile(file uint64, rows []loadedRow) error {
	l.valueReader = l.db.newValueReader() // A place stays true through a rewrite, or else says nothing.
	if file == 0 || !l.fetch(file, l.wanted, l.values) {
		for _, row := range rows {
			if l.o.find(row.key) != nil { // A search would teach the key index a place that may be outdated.
				continue
			}
			value, found, err := l.stored(row.key, l.o.open(), l.values[:0])
			if err != nil {
				return err
			}
			l.fill(row.key, value, found)
			cores.ShareOneIn(8)
		}
		return nil
	}
	for i, v := range l.wanted {
		if i%rowcache.PrefetchKeys == 0 {
			l.prefetch(rows[i:min(i+rowcache.PrefetchKeys, len(rows))])
		}
		l.fill(rows[i].key, l.values[v.Start:v.End], true)
	}
	return nil
}
