package engine

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/cores"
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

	// warmRestFactor keeps warming to a quarter of a core, and of the time of one disk read. But on a busy
	// machine most of its time is waits for a core, and the misses cost more. So it never rests
	// below so many pages a second, which is about 100,000 rows, or a million keys without theirs.
	warmRestFactor   = 3
	leastFilledPages = 400
	leastListedPages = 4000

	// loadedPages bounds the pages that a rowLoader is shown, if it lacks few of their rows.
	loadedPages = 32
)

// A warmer has the spans that wait for warmSpans. All are listed before any gets its rows. That takes
// a tenth of the time, and makes each miss several times cheaper for a node that inherits a thousand leaders.
type warmer struct {
	toList, toFill chan *warming
	wanted         sync.Map // From the spaceStart of each of those to it, unless it has been cooled.
}

type spaceStart struct {
	space Space
	start string
}

type warming struct {
	spaceStart
	end  string
	done func() // Nil if the span is to be cooled.
}

// Warm implements Engine.
func (db *DB) Warm(space Space, span ranges.Span, done func()) {
	w := &warming{spaceStart{space, span.Start}, span.End, done}
	db.warmer.wanted.Store(w.spaceStart, w)
	db.warmer.offer(w, db.warmer.toList)
}

// Cool implements Engine.
func (db *DB) Cool(space Space, span ranges.Span) {
	w := &warming{spaceStart{space, span.Start}, span.End, nil}
	db.warmer.wanted.Delete(w.spaceStart)
	if db.rows.Full() {
		db.warmer.offer(w, db.warmer.toList)
	}
}

func (q *warmer) offer(w *warming, to chan *warming) {
	select {
	case to <- w:
	default:
		q.end(w)
	}
}

func (q *warmer) wants(w *warming) bool {
	latest, _ := q.wanted.Load(w.spaceStart)
	return latest == w
}

func (q *warmer) end(w *warming) {
	if w.done != nil {
		q.wanted.CompareAndDelete(w.spaceStart, w)
		w.done()
	}
}

// mayWarm reports whether the row cache has room, or rows to spare, or could hold about all that the node leads. In that
// case what fills it is mostly rows that have been replaced, or that were led before they were listed.
func (db *DB) mayWarm() bool {
	const leastSpareShare = 32 // A little is always left, in places of sizes that few rows have.
	size := db.opts.RowCacheBytes
	return !db.rows.Full() || db.Health().LiveBytes/ranges.Copies < size*5/4 || db.rows.SpareBytes() > size/leastSpareShare // The files hold dead values too.
}

func (db *DB) warmSpans() {
	q := &db.warmer
	for {
		select {
		case w := <-q.toList:
			db.listSpan(w)
		case w := <-q.toFill:
			db.paced(w, leastFilledPages, func(rest ranges.Span) (string, int, bool) {
				if !q.wants(w) || !db.mayWarm() {
					return "", 0, false
				}
				return db.warmStart(w.space, rest, true)
			}, db.listWaiting)
			q.end(w)
		case <-db.stopped:
			return
		}
	}
}

func (db *DB) listWaiting() {
	for range len(db.warmer.toList) {
		db.listSpan(<-db.warmer.toList)
	}
}

func (db *DB) listSpan(w *warming) {
	q := &db.warmer
	db.paced(w, leastListedPages, func(rest ranges.Span) (string, int, bool) {
		if w.done == nil {
			next, more := db.coolStart(w.space, rest)
			return next, 1, more
		} else if !q.wants(w) || db.keys.Full() && !db.mayWarm() || db.shelves != nil { // There, keys cost as much as rows.
			return "", 0, false
		}
		return db.warmStart(w.space, rest, false)
	}, func() {})
	if w.done != nil {
		q.offer(w, q.toFill)
	}
}

// paced has step work through w's span, with rests. It calls between after each of those.
func (db *DB) paced(w *warming, leastPagesPerS int, step func(rest ranges.Span) (next string, pages int, more bool), between func()) {
	began, rest := time.Now(), ranges.Span{Start: w.start, End: w.end}
	for more, pages := true, 0; more; {
		var stepped int
		rest.Start, stepped, more = step(rest)
		pages += stepped
		if worked := time.Since(began); !more || worked > time.Millisecond {
			db.sleep(min(warmRestFactor*worked, time.Duration(pages)*time.Second/time.Duration(leastPagesPerS)-worked))
			between()
			began, pages = time.Now(), 0
		}
	}
}

// coolStart makes the rows of span's first page the next to go, and that page too if the key index is full. It returns where to go on.
func (db *DB) coolStart(space Space, span ranges.Span) (next string, more bool) {
	page, first := db.firstPage(space, span)
	if page != nil && db.enter() == nil {
		defer db.leave()
		db.eachListed(page, first, func(key rowcache.Key, _ keyindex.Place) bool { db.rows.Spare(key); return true })
		if db.keys.Full() {
			db.keys.Forget(uint32(space), first)
		}
		cores.Share()
	}
	return first.End, first.End != span.End
}

// firstPage returns the page that covers span's start, or nil, and the part of span for which that is so.
func (db *DB) firstPage(space Space, span ranges.Span) (*keyindex.Page, ranges.Span) {
	page := db.keys.Find(uint32(space), []byte(span.Start))
	bound, _ := db.keys.Gap(uint32(space), span.Start)
	if page != nil {
		bound = page.Span
	}
	if bound.End != "" && (span.End == "" || bound.End < span.End) {
		span.End = bound.End
	}
	return page, span
}

// warmStart lists the first keys of span, and may cache their rows. It returns where to go on, unless the values are all
// too large to cache, and how many pages it has gone through. An error ends it too: either the DB has stopped,
// or the next read will meet the error again.
func (db *DB) warmStart(space Space, span ranges.Span, rows bool) (next string, pages int, more bool) {
	if db.enter() != nil {
		return "", 0, false
	}
	defer db.leave()
	loader := db.newRowLoader()
	defer loader.free()
	for more = true; more && (pages == 0 || len(loader.unread) > 0 && !loader.full() && pages < loadedPages); pages++ {
		loader.renew()
		span.Start, more = db.warmPage(space, span, loader, rows)
		cores.Share()
	}
	return span.Start, pages, db.noteDamage(loader.readFiles()) == nil && more
}

// warmPage is warmStart for one page, but leaves the files of values unread.
func (db *DB) warmPage(space Space, span ranges.Span, loader *rowLoader, rows bool) (next string, more bool) {
	listed, first := db.firstPage(space, span)
	if listed != nil && (!rows || loader.addListed(listed, first)) {
		return first.End, first.End != span.End
	}
	largeInARow := 0
	next, err := db.listPage(loader.o, space, first, forward, func(p pair) (bool, error) {
		if p.length() > SmallValueBytes {
			largeInARow++
			return largeInARow < shortScanKeys, nil
		}
		largeInARow = 0
		if !rows {
			return true, nil
		}
		return true, loader.add(p)
	})
	loader.sift()
	return next, err == nil && next != span.End && largeInARow < shortScanKeys
}

// eachListed reports whether f returns true for the rows of all the keys that page lists within span.
func (db *DB) eachListed(page *keyindex.Page, span ranges.Span, f func(rowcache.Key, keyindex.Place) bool) (all bool) {
	l := listedKeys{page: page}
	for l.at, _ = page.Search([]byte(span.Start)); l.at < page.Len() && span.Contains(page.Key(l.at)); l.at++ {
		if l.at%rowcache.PrefetchKeys == 0 {
			db.prefetchListed(l)
		}
		if !f(rowcache.KeyOf(page.Space, page.Key(l.at)), page.Place(l.at)) {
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
	page *keyindex.Page // Nil once the row cache is full, or after Stage.SkipCaches.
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
