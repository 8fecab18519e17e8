package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// A Redis collection is a head, which is a value under the collection's own key, and pages, which are keys of their own:
//
//	KEY                    -> HeadMark kind ...
//	KEY pageTag id(8) n(8) -> ...
//
// Both marks were drawn at random, so no data from before this format holds them. The tag begins with 0, so that pages sort
// directly behind their head, under every prefix that it has. No value holds KEY. Package tree has the rest of the format.
const (
	HeadMark = "\xf9\x08\x0d\x6d\x90\x6e\x37\x96\x64\x44\x8a\x3b\x54\x6b\xd7\x39"
	pageTag  = "\x00\x7b\x80\xcc\x4b\x24\x7a\x3a\x7b\x7a\x1e\x83\x35\xd4\x68\x82\xdc"

	// PageSuffixBytes is by how much the key of a page is longer than that of its head.
	PageSuffixBytes = len(pageTag) + 8 + 8
)

// IsHead reports whether a value claims to be a head.
func IsHead(value []byte) bool {
	return len(value) >= len(HeadMark) && string(value[:len(HeadMark)]) == HeadMark
}

// HeadNumber returns the Number with which IfString refuses a head. It is the complement of its kind, and so negative.
func HeadNumber(head []byte) int64 {
	if len(head) == len(HeadMark) {
		return ^0
	}
	return ^int64(head[len(HeadMark)])
}

// PageKey returns the key of a page of the collection with this key and ID.
func PageKey(owner []byte, id, number uint64) []byte {
	key := append(append(make([]byte, 0, len(owner)+PageSuffixBytes), owner...), pageTag...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, id), number)
}

// IsPage reports whether a key has the shape of a page's.
func IsPage(key []byte) bool {
	n := len(key) - PageSuffixBytes
	return n >= 0 && string(key[n:n+len(pageTag)]) == pageTag
}

// OwnerOf returns the key and the ID of the collection that a page belongs to.
func OwnerOf(key []byte) (owner []byte, id uint64, isPage bool) {
	if !IsPage(key) {
		return nil, 0, false
	}
	n := len(key) - PageSuffixBytes
	return key[:n:n], binary.BigEndian.Uint64(key[n+len(pageTag):]), true
}

// MessageKey returns a key of the log of published messages. Those are hidden as pages are, but have no head, and expire by themselves.
func MessageKey(id, number uint64) []byte { return PageKey([]byte(pageTag), id, number) }

// IsMessage reports whether a key is one of those.
func IsMessage(key []byte) bool {
	owner, _, _ := OwnerOf(key)
	return string(owner) == pageTag
}

// HidePages takes the pages out of the answer to a Scan. If that ends amid those of a collection, the scan resumes beyond them.
func (p *Response) HidePages(reverse bool) {
	if len(p.Pairs) > 0 && len(p.Resume) > 0 {
		p.Resume = beyondPages(p.Pairs[len(p.Pairs)-1].Key, p.Resume, reverse)
	}
	p.Pairs = slices.DeleteFunc(p.Pairs, func(pair Pair) bool { return IsPage(pair.Key) })
}

func beyondPages(last, resume []byte, reverse bool) []byte {
	owner, id, isPage := OwnerOf(last)
	switch {
	case !isPage:
		return resume
	case reverse:
		return slices.MinFunc([][]byte{resume, PageKey(owner, id, 0)}, bytes.Compare)
	}
	return slices.MaxFunc([][]byte{resume, PageKey(owner, id, math.MaxUint64)}, bytes.Compare)
}
