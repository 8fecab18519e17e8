package engine

import (
	"encoding/binary"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// Every key in Pebble is [space, 4 bytes][section][rest]:
//
//	meta     rest is a name; only in space 0
//	data     rest is the user's key
//	records  rest is [range, 8 bytes][name]
//
// A space is contiguous, so a snapshot is one ingestion that overlaps nothing.
// Its records sort last because they arrive last.
type section byte

const (
	metaSection section = iota
	dataSection
	recordSection

	prefixBytes = 5
	homeBytes   = prefixBytes + 8
)

// markerKey's value counts all the batches ever written, and is part of each.
var markerKey = append(appendPrefix(nil, 0, metaSection), "batches"...)

// pagePrefix begins the keys of the journal's pages, which end the meta section.
var pagePrefix = append(appendPrefix(nil, 0, metaSection), "journal"...)

func pageKey(page uint32) []byte { return binary.BigEndian.AppendUint32(slices.Clip(pagePrefix), page) }

func appendPrefix(b []byte, space Space, s section) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(space)), byte(s))
}

func splitPrefix(key []byte) (Space, section) {
	return Space(binary.BigEndian.Uint32(key)), section(key[prefixBytes-1])
}

// homeOf returns the home of a record's key.
func homeOf(key []byte) Home {
	space, _ := splitPrefix(key)
	return Home{space, ranges.RangeID(binary.BigEndian.Uint64(key[prefixBytes:]))}
}

func appendDataKey[K string | []byte](b []byte, space Space, key K) []byte {
	return append(appendPrefix(b, space, dataSection), key...)
}

func appendRecordKey(b []byte, home Home, name []byte) []byte {
	b = appendPrefix(b, home.Space, recordSection)
	return append(binary.BigEndian.AppendUint64(b, uint64(home.Range)), name...)
}

// dataBounds returns span's bounds, which both carry space's number. So not
// even a range tombstone touches the next space.
func dataBounds(space Space, span ranges.Span) (lower, upper []byte) {
	b := make([]byte, 0, 2*prefixBytes+len(span.Start)+len(span.End))
	b = appendDataKey(b, space, span.Start)
	n := len(b)
	if span.End == "" {
		b = appendPrefix(b, space, dataSection+1)
	} else {
		b = appendDataKey(b, space, max(span.Start, span.End))
	}
	return b[:n:n], b[n:]
}

func recordBounds(home Home) (lower, upper []byte) {
	return appendRecordKey(nil, home, nil), appendRecordKey(nil, Home{home.Space, home.Range + 1}, nil)
}

// padded returns key with zeros after it, if it lacks a whole prefix.
func padded(key []byte) []byte {
	return append(slices.Clip(key), make([]byte, max(prefixBytes-len(key), 0))...)
}
