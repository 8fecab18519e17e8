package split

import "github.com/drover-kv/drover/internal/base/wire"

// A keyFinder finds keys that divide a range into parts of half the limit.
type keyFinder struct {
	limit, part int64
	keys        []string
	halves      bool // Only the middle key is wanted.

	last      []byte // The latest key.
	head      []byte // Where the latest collection begins. A restore writes its pages before its head.
	sinceHead int64  // The bytes from that on.
}

// nameOf returns the key by which clients know a stored one.
func nameOf(key []byte) []byte {
	if owner, _, isPage := wire.OwnerOf(key); isPage {
		return owner
	}
	return key
}

func (f *keyFinder) add(key []byte, bytes int64) {
	_, id, isPage := wire.OwnerOf(key)
	if name := nameOf(key); string(name) > string(f.last) {
		f.head, f.sinceHead = append(f.head[:0], name...), 0
	} else if string(name) != string(nameOf(f.last)) { // Other keys lie between its head and its pages.
		f.head, f.sinceHead = append(f.head[:0], key...), 0
	}
	f.last = append(f.last[:0], key...)
	switch {
	case f.part == 0 || f.part+bytes <= f.limit/2 || len(f.keys) >= MaxKeys:
	case id == 0 && wire.IsMessage(key): // The log of messages changes these together with its newest entries.
	case isPage && f.sinceHead < f.part: // A collection is slower across ranges, so it stays whole unless it alone is too large.
		f.keys, f.part = append(f.keys, string(f.head)), f.sinceHead
	default:
		f.keys, f.part = append(f.keys, string(key)), 0
	}
	f.part, f.sinceHead = f.part+bytes, f.sinceHead+bytes
}

// finish leaves a small remainder with the part before it.
func (f *keyFinder) finish() []string {
	if f.halves && len(f.keys) > 0 {
		return f.keys[(len(f.keys)-1)/2:][:1]
	}
	if len(f.keys) > 1 && f.part < f.limit/4 {
		return f.keys[:len(f.keys)-1]
	}
	return f.keys
}
