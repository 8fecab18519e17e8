package wire

import (
	"encoding/binary"
	"strings"

	"github.com/drover-kv/drover/internal/base/codec"
)

// A Redis collection is a head, which is a value under the collection's own key, and pages, which are keys of their own:
//
//	KEY                    -> HeadMark kind ...
//	KEY pageTag id(8) n(8) -> ...
//
// The tag begins with 0, so that pages sort directly behind their head, under every prefix that it has. No value holds KEY.
// Package tree has the rest of the format, and TestATreeIsToldFromAStray there checks that this file agrees with it.
//
// Both marks were drawn at random, but versions up to 0.5.0 let clients store them. A pair that has a mark, and is
// not a whole head or page, is a stray. It stays its client's, who can read and delete it.
const (
	HeadMark = "\xf9\x08\x0d\x6d\x90\x6e\x37\x96\x64\x44\x8a\x3b\x54\x6b\xd7\x39"
	pageTag  = "\x00\x7b\x80\xcc\x4b\x24\x7a\x3a\x7b\x7a\x1e\x83\x35\xd4\x68\x82\xdc"

	// PageSuffixBytes is by how much the key of a page is longer than that of its head.
	PageSuffixBytes = len(pageTag) + 8 + 8

	// pageNumbers is above that of any page, since a tree counts them from 1.
	pageNumbers = 1 << 56

	// A stub is what a client may see of a head: the mark and the kind.
	stubBytes = len(HeadMark) + 1
)

var typeNames = [...]string{1: "hash", 2: "set", 3: "zset", 4: "list", 5: "stream"}

// TypeName returns what TYPE calls a kind of collection.
func TypeName(kind int64) string {
	if kind < 1 || kind >= int64(len(typeNames)) {
		return "string"
	}
	return typeNames[kind]
}

// TypeOf returns what TYPE calls a value.
func TypeOf(value []byte) string {
	if !IsHead(value) {
		return "string"
	}
	return TypeName(^HeadNumber(value))
}

// HasHeadMark reports whether a value begins as a head does.
func HasHeadMark(value []byte) bool {
	return len(value) >= len(HeadMark) && string(value[:len(HeadMark)]) == HeadMark
}

// IsHead reports whether a value is a head, or the stub of one.
func IsHead(value []byte) bool {
	if !HasHeadMark(value) || TypeName(^HeadNumber(value)) == "string" {
		return false
	}
	r := codec.NewReader(value[stubBytes:])
	_, _, _, note := r.Fixed(), codec.Uint[uint64](r), codec.Uint[uint64](r), r.Bytes()
	return len(value) == stubBytes || endsInPage(r, len(note) > 0)
}

// endsInPage reports whether the rest of r is the entries of one page.
func endsInPage(r *codec.Reader, mayBeEmpty bool) bool {
	level, entries := codec.Uint[uint8](r), r.Count()
	for i := 0; i < entries && r.Err() == nil; i++ {
		r.Bytes()
		if level == 0 {
			r.Bytes()
		} else {
			_, _, _ = codec.Uint[uint64](r), codec.Uint[uint64](r), codec.Uint[uint64](r)
		}
	}
	return r.Close() == nil && (entries > 0 || mayBeEmpty)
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

func numberOf(page []byte) uint64 { return binary.BigEndian.Uint64(page[len(page)-8:]) }

// MayHoldPage reports whether HoldsPage is true of a key with any value.
func MayHoldPage(key []byte) bool {
	return IsPage(key) && (numberOf(key) < pageNumbers || IsMessage(key))
}

// HoldsPage reports whether a pair is a page, a message, or the empty ticket that a restore keeps as page 0.
func HoldsPage(key, value []byte) bool {
	switch {
	case !MayHoldPage(key):
		return false
	case IsMessage(key):
		return true
	case numberOf(key) == 0:
		return len(value) == 0
	}
	r := codec.NewReader(value)
	return codec.Uint[uint64](r) > 0 && endsInPage(r, false)
}

// IsStray reports whether a pair has a mark, and is no part of a collection.
func IsStray(key, value []byte) bool {
	if IsPage(key) {
		return !HoldsPage(key, value)
	}
	return HasHeadMark(value) && !IsHead(value)
}

// OwnerOf returns the key and the ID of the collection that a page belongs to.
func OwnerOf(key []byte) (owner []byte, id uint64, isPage bool) {
	if !IsPage(key) {
		return nil, 0, false
	}
	n := len(key) - PageSuffixBytes
	return key[:n:n], binary.BigEndian.Uint64(key[n+len(pageTag):]), true
}

// DividedBy reports whether a bound between ranges may lie within a collection. If it is one of its pages, or is cut from the key
// of one, that is the owner. Any other such bound is a client's key that would sort between a head and its pages.
func DividedBy(bound string) (owner []byte, may bool) {
	if i := strings.LastIndex(bound, pageTag); i >= 0 {
		if bound[:i] == pageTag {
			return nil, false
		}
		return []byte(bound[:i]), true
	}
	for i := range len(bound) {
		if rest := bound[i:]; len(rest) > 1 && strings.HasPrefix(pageTag, rest) {
			return []byte(bound[:i]), true
		} else if rest < pageTag {
			may = true
		}
	}
	return nil, may
}

// MessageKey returns a key of the log of published messages. Those are hidden as pages are, but have no head, and are never garbage. See package messages.
func MessageKey(id, number uint64) []byte { return PageKey([]byte(pageTag), id, number) }

// IsMessage reports whether a key is one of those.
func IsMessage(key []byte) bool {
	owner, _, _ := OwnerOf(key)
	return string(owner) == pageTag
}
