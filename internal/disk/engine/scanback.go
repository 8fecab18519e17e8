package engine

import (
	"bytes"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// ScanBack implements Engine.
func (db *DB) ScanBack(space Space, span ranges.Span, visit func(key, value []byte) bool) error {
	if err := db.enter(); err != nil {
		return err
	}
	defer db.leave()
	it, cursor, err := db.freeze(space, span)
	if err != nil {
		return err
	}
	var recent []*node
	for write := cursor.next(); write != nil; write = cursor.next() {
		recent = append(recent, write)
	}
	values, buf := db.newValueReader(), buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	stored, more := it.Last(), true
	for more && it.Error() == nil && (stored || len(recent) > 0) {
		last, order := len(recent)-1, 1 // Of the stored key against the recent one.
		if !stored {
			order = -1
		} else if last >= 0 {
			order = bytes.Compare(it.Key()[prefixBytes:], recent[last].key.Bytes)
		}
		if order > 0 {
			var value []byte
			value, err = values.value(it, buf)
			more = err == nil && visit(it.Key()[prefixBytes:], value)
		} else {
			more = !recent[last].found || visit(recent[last].key.Bytes, recent[last].value)
			recent = recent[:last]
		}
		if order >= 0 && more {
			stored = it.Prev()
		}
	}
	return db.noteDamage(closeIter(it, err))
}
