package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/keyindex"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

// Rows cost far less to cache in order than by one miss after another. So while the row cache
// has room, it takes in whole spans that are likely to be read: snapshots, and the ranges that
// this node is to lead. It also takes a follower's writes, which cost least of all, so that a
// follower can take over at once. When it is full, only reads and a leader's writes displace rows, but see mayWarm.

const (
	// maxWaitingSpans is about as many ranges as a node leads.
	maxWaitingSpans = 4096

	// warmRestFactor keeps warming to a quarter of a core, and of the time of one disk read.
	warmRestFactor = 3
)

type spaceSpan struct {
	space Space
	span  ranges.Span
	done  func()
}

// Warm implements Engine.
func (db *DB) Warm(space Space, span ranges.Span, done func()) {
	if !db.mayWarm() {
		done()
		return
	}
	select {
	case db.toWarm <- spaceSpan{space, span, done}:
	default:
		done()
	}
}

// mayWarm reports whether the row cache has room, or could hold all that the node leads. In that
// case what fills it is mostly rows that the node follows, or that have been replaced.
func (db *DB) mayWarm() bool {
	return !db.rows.Full() || db.Health().LiveBytes/ranges.Copies < db.opts.RowCacheBytes
}

func (db *DB) warmSpans() {
	for {
		select {
		case s := <-db.toWarm:
			began := time.Now()
			for more := true; more && db.mayWarm(); {
				s.span.Start, more = db.warmStart(s.space, s.span)
				if worked := time.Since(began); !more || worked > time.Millisecond {
					db.sleep(warmRestFactor * worked)
					began = time.Now()
				}
			}
			s.done()
		case <-db.stopped:
			return
		}
	}
}

// warmStart caches the first few rows of span and lists their keys. It returns where to go on,
// unless the values are all too large to cache. An error ends it too: either the DB has stopped,
// or the next read will meet the error again.
func (db *DB) warmStart(space Space, span ranges.Span) (next string, more bool) {
	if db.enter() != nil {
		return "", false
	}
	defer db.leave()
	if next, known := db.keepStart(space, span); known {
		return next, next != ""
	}
	open, buf := db.queue.overlay.Load().open(), buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	steps, large, values := 0, 0, db.newValueReader()
	err := db.merge(space, span, func(key []byte, stored *pebble.Iterator, _ []byte) (_ bool, err error) {
		if steps == shortScanKeys {
			next, more = string(key), large < steps
			return false, nil
		}
		steps++
		if stored == nil {
			return true, nil
		}
		if lazy := stored.LazyValue(); lazy.Len() > SmallValueBytes {
			large++
		} else {
			_, _, err = values.scanned(stored, open, buf, true)
		}
		return true, err
	})
	return next, err == nil && db.listKeys(space, span.Start) == nil && more
}

// keepStart is warmStart for rows that are all cached already. Reading them keeps them so.
func (db *DB) keepStart(space Space, span ranges.Span) (next string, known bool) {
	steps := 0
	known = db.ScanCached(space, span, func(key, _ []byte) bool {
		steps++
		if steps == shortScanKeys/2 {
			next = string(key)
		}
		return next == ""
	})
	return next, known
}

// A stageWarmer puts a snapshot into the caches as it arrives, for as long as that displaces no row.
// A node that is being filled will soon be read, and would otherwise begin with every read a miss.
// Nothing reads or writes the snapshot's space before it is whole.
type stageWarmer struct {
	db   *DB
	page *keyindex.Page // Nil once the row cache is full.
}

func (w *stageWarmer) add(key, value []byte) {
	if w.page == nil || w.db.rows.Full() {
		w.page = nil
		return
	}
	if full := w.page; full.Full() {
		full.Span.End = string(key)
		w.page = &keyindex.Page{Space: full.Space, Span: ranges.Span{Start: full.Span.End}}
		w.db.keys.Add(full, nil)
	}
	w.page.Append(key)
	w.db.rows.Set(rowcache.KeyOf(w.page.Space, key), rowcache.Row{Value: value, Found: true}, rowcache.Spare)
}

// finish follows the last key.
func (w *stageWarmer) finish() {
	if w.page != nil {
		w.db.keys.Add(w.page, nil)
		w.page = nil
	}
}
