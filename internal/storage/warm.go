package storage

import (
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/storage/keyindex"
	"github.com/drover-kv/drover/internal/storage/rowcache"
)

// Rows cost far less to cache in order than by one miss after another. So while the row cache
// has room, it takes in whole spans that are likely to be read: snapshots, and the ranges that
// this node has come to lead. Once it is full, only reads and a leader's writes displace rows.

const (
	// maxWaitingSpans is about as many ranges as a node leads.
	maxWaitingSpans = 4096

	// warmRestFactor keeps warming to a quarter of a core, and of the time of one disk read.
	warmRestFactor = 3
)

type spaceSpan struct {
	space Space
	span  ranges.Span
}

// Warm implements Engine.
func (db *DB) Warm(space Space, span ranges.Span) {
	if db.rows.Full() {
		return
	}
	select {
	case db.toWarm <- spaceSpan{space, span}:
	default:
	}
}

func (db *DB) warmSpans() {
	for {
		select {
		case s := <-db.toWarm:
			began := time.Now()
			for more := true; more && !db.rows.Full(); {
				s.span.Start, more = db.warmStart(s.space, s.span)
				if worked := time.Since(began); !more || worked > time.Millisecond {
					db.sleep(warmRestFactor * worked)
					began = time.Now()
				}
			}
		case <-db.stopped:
			return
		}
	}
}

// warmStart caches what one short scan reads of span, and returns where to go on. It gives up
// at a value that is too large to cache, since the rest may be so too. An error ends it as well:
// either the DB has stopped, or the next read will meet it again.
func (db *DB) warmStart(space Space, span ranges.Span) (next string, more bool) {
	steps := 0
	err := db.Scan(space, span, func(key, value []byte) bool {
		steps++
		if steps == shortScanKeys-1 {
			next, more = string(key), true
		}
		return !more && len(value) <= SmallValueBytes
	})
	if err != nil || db.enter() != nil {
		return "", false
	}
	defer db.leave()
	return next, db.listKeys(space, span.Start) == nil && more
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
	w.db.rows.Set(rowcache.KeyOf(w.page.Space, key), rowcache.Row{Value: value, Found: true}, true)
}

// finish follows the last key.
func (w *stageWarmer) finish() {
	if w.page != nil {
		w.db.keys.Add(w.page, nil)
		w.page = nil
	}
}
