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
	if !db.mayWarm() && db.keys.Full() {
		done()
		return
	}
	select {
	case db.toWarm <- spaceSpan{space, span, done}:
	default:
		done()
	}
}

// mayWarm reports whether the row cache has room, or could hold about all that the node leads. In that
// case what fills it is mostly rows that the node follows, or that have been replaced.
func (db *DB) mayWarm() bool {
	return !db.rows.Full() || db.Health().LiveBytes/ranges.Copies < db.opts.RowCacheBytes*5/4 // The files hold dead values too.
}

func (db *DB) warmSpans() {
	for {
		select {
		case s := <-db.toWarm:
			began := time.Now()
			for more := true; more && (db.mayWarm() || !db.keys.Full()); {
				s.span.Start, more = db.warmStart(s.space, s.span, db.mayWarm())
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

// warmStart lists the first keys of span, and may cache their rows. It returns where to go on,
// unless the values are all too large to cache. An error ends it too: either the DB has stopped,
// or the next read will meet the error again.
func (db *DB) warmStart(space Space, span ranges.Span, rows bool) (next string, more bool) {
	if db.enter() != nil {
		return "", false
	}
	defer db.leave()
	first, listed := span, db.keys.Find(uint32(space), []byte(span.Start))
	bound, _ := db.keys.Gap(uint32(space), span.Start)
	if listed != nil {
		bound = listed.Span
	}
	if bound.End != "" && (span.End == "" || bound.End < span.End) {
		first.End = bound.End
	}
	if listed != nil && (!rows || db.keepRows(listed, first)) {
		return first.End, first.End != span.End
	}
	values, buf := db.newValueReader(), buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	o, largeInARow := *db.queue.overlay.Load(), 0
	next, err := db.listPage(o, space, first, func(it *pebble.Iterator) (bool, error) {
		if lazy := it.LazyValue(); lazy.Len() > SmallValueBytes {
			largeInARow++
			return largeInARow < shortScanKeys, nil
		}
		largeInARow = 0
		if key := rowKey(it.Key()); rows && !db.rows.Keep(key) && o.find(key) == nil {
			value, err := values.value(it, buf)
			if err != nil {
				return false, err
			}
			db.fillRow(o.open(), key, value, true)
		}
		return true, nil
	})
	return next, err == nil && next != span.End && largeInARow < shortScanKeys
}

// keepRows reports whether all rows that page lists within span are cached, and keeps them so for longer.
func (db *DB) keepRows(page *keyindex.Page, span ranges.Span) (all bool) {
	l := listedKeys{page: page}
	for l.at, _ = page.Search([]byte(span.Start)); l.at < page.Len() && span.Contains(page.Key(l.at)); l.at++ {
		if l.at%rowcache.PrefetchKeys == 0 {
			db.prefetchListed(l)
		}
		if !db.rows.Keep(rowcache.KeyOf(page.Space, page.Key(l.at))) {
			return false
		}
	}
	return true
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
	w.page.Append(key, 0)
	w.db.rows.Set(rowcache.KeyOf(w.page.Space, key), rowcache.Row{Value: value, Found: true}, rowcache.Spare)
}

// finish follows the last key.
func (w *stageWarmer) finish() {
	if w.page != nil {
		w.db.keys.Add(w.page, nil)
		w.page = nil
	}
}
