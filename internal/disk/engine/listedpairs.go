package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/keyindex"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

// blank stands in for values of which only the length is wanted.
var blank [SmallValueBytes]byte

// listedPairs are a span's keys and the lengths of their values, from the caches. A leader measures its range each time
// that a quarter has been written, and Pebble takes several times as long to step over the keys and their old versions.
//
// They differ from what an iterator of the same moment has only in keys that the overlay of that moment writes.
// TestMeasureSeesOneMoment checks it.
type listedPairs struct {
	db    *DB
	span  ranges.Span
	pages []*keyindex.Page
	open  *layer // The caches have no write of it, or of a later layer, until it is being committed.
}

// listedPairs returns nil unless the key index lists all of span. open must have been open before the moment.
func (db *DB) listedPairs(space Space, span ranges.Span, open *layer) *listedPairs {
	pages := db.keys.Covering(uint32(space), span)
	if pages == nil || open.committing.Load() {
		return nil
	}
	return &listedPairs{db, span, pages, open}
}

// each visits the pairs until visit returns false or an error. It asks it for those that the caches lack.
func (l *listedPairs) each(it *pebble.Iterator, visit func(pair) (more bool, err error)) (err error) {
	var stored []byte
	more := true
	for _, page := range l.pages {
		first, _ := page.Search([]byte(l.span.Start))
		for i := first; more && err == nil && i < page.Len() && l.span.Contains(page.Key(i)); i++ {
			if (i-first)%aheadKeys == 0 {
				l.prefetch(page, i)
			}
			stored = appendDataKey(stored[:0], Space(page.Space), page.Key(i))
			if length, known := l.length(page, i); known {
				more, err = visit(pair{key: stored, value: blank[:length]})
			} else if it.SeekGE(stored) && bytes.Equal(it.Key(), stored) {
				more, err = visit(pair{key: stored, it: it})
			} else {
				err = it.Error()
			}
		}
		if !more || err != nil {
			break
		}
	}
	return err
}

// aheadKeys have about as many without a place as can be prefetched together, once a quarter have been written.
const aheadKeys = 3 * rowcache.PrefetchKeys

func (l *listedPairs) prefetch(page *keyindex.Page, first int) {
	keys := make([]rowcache.Key, 0, rowcache.PrefetchKeys)
	for i := first; i < min(first+aheadKeys, page.Len()); i++ {
		if page.Place(i) == 0 {
			keys = append(keys, rowcache.KeyOf(page.Space, page.Key(i)))
		}
		if len(keys) == cap(keys) {
			l.db.prefetchRows(keys)
			keys = keys[:0]
		}
	}
	l.db.prefetchRows(keys)
}

func (l *listedPairs) length(page *keyindex.Page, i int) (_ int, known bool) {
	if at := page.Place(i); at != 0 && !l.open.committing.Load() {
		return lengthOf(at), true
	}
	length, since, found := l.db.rows.Length(rowcache.KeyOf(page.Space, page.Key(i)))
	return length, found && since < l.open.number
}
