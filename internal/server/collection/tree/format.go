package tree

import (
	"bytes"
	"encoding/binary"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// The stored format:
//
//	KEY               -> magic kind id(8) last-page revision note page
//	KEY tag id(8) n(8) -> revision page
//	page = level count entry...
//	entry, at level 0  = key value
//	entry, above it    = separator n count revision
//
// Both marks were drawn at random, so no data from before this format holds them.
// The tag begins with 0, so that pages sort directly behind their head.
const (
	magic = "\xf9\x08\x0d\x6d\x90\x6e\x37\x96\x64\x44\x8a\x3b\x54\x6b\xd7\x39"
	tag   = "\x00\x7b\x80\xcc\x4b\x24\x7a\x3a\x7b\x7a\x1e\x83\x35\xd4\x68\x82\xdc"

	suffixBytes = len(tag) + 8 + 8

	// MaxNameBytes bounds the key of a head, so that those of its pages are valid.
	MaxNameBytes = wire.MaxKeyBytes - suffixBytes
	// MaxKeyBytes bounds the key of an entry: 256 KiB, and room for a prefix. An inner page may have to hold two of them.
	MaxKeyBytes = 256<<10 + 16
	// MaxEntryBytes bounds a key and its value together, so that they fit in a head.
	MaxEntryBytes = wire.MaxValueBytes - 256

	maxNoteBytes = 64

	// An inner page has two children or more, so no count reaches these.
	maxLevel = 56
	maxCount = 1 << maxLevel
)

// A Kind says what a tree's entries mean. This package only stores it.
type Kind uint8

// An ID tells a tree's pages from those of earlier trees under the same key.
type ID uint64

// A Head is what the value under a tree's own key says of it, besides its root.
type Head struct {
	Kind     Kind
	ID       ID
	lastPage uint64 // No number is used twice.
	revision uint64 // Counts the saves, so that each changes the head.
	note     []byte
}

// IsHead reports whether a value claims to be a head.
func IsHead(value []byte) bool { return bytes.HasPrefix(value, []byte(magic)) }

// ParseHead reads a head without its root. Its error is ErrNoTree or ErrDamaged.
func ParseHead(value []byte) (Head, error) {
	h, _, err := cutHead(value)
	return h, err
}

func cutHead(value []byte) (Head, *codec.Reader, error) {
	if !IsHead(value) {
		return Head{}, nil, ErrNoTree
	}
	r := codec.NewReader(value[len(magic):])
	h := Head{Kind: codec.Uint[Kind](r), ID: ID(r.Fixed()), lastPage: codec.Uint[uint64](r), revision: codec.Uint[uint64](r), note: r.Bytes()}
	if r.Err() != nil || len(h.note) > maxNoteBytes {
		return Head{}, nil, ErrDamaged
	}
	return h, r, nil
}

func appendHead(b []byte, h Head) []byte {
	b = codec.AppendFixed(codec.AppendUint(append(b, magic...), h.Kind), h.ID)
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, h.lastPage), h.revision), h.note)
}

func pageKey(name []byte, id ID, number uint64) []byte {
	key := append(append(make([]byte, 0, len(name)+suffixBytes), name...), tag...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(id)), number)
}

// OwnerOf returns the tree that a key belongs to, if it has the shape of a page's.
func OwnerOf(key []byte) (name []byte, id ID, isPage bool) {
	n := len(key) - suffixBytes
	if n < 0 || string(key[n:n+len(tag)]) != tag {
		return nil, 0, false
	}
	return key[:n:n], ID(binary.BigEndian.Uint64(key[n+len(tag):])), true
}

func appendPage(b []byte, p *page) []byte {
	b = codec.AppendCount(codec.AppendUint(b, p.level), len(p.entries))
	for _, e := range p.entries {
		b = codec.AppendBytes(b, e.key)
		if p.level == 0 {
			b = codec.AppendBytes(b, e.value)
		} else {
			b = codec.AppendUint(codec.AppendCount(codec.AppendUint(b, e.number), e.count), e.revision)
		}
	}
	return b
}

// readPage returns nil unless the rest of r is a page that is sound in itself.
func readPage(r *codec.Reader, h Head) *page {
	p := &page{level: codec.Uint[uint8](r)}
	n := r.Count()
	if p.level > maxLevel || p.level > 0 && n < 2 || n > usualPageBytes {
		return nil
	}
	p.entries = make([]entry, n)
	var links []link
	if p.level > 0 {
		links = make([]link, n)
	}
	for i := range p.entries {
		e := &p.entries[i]
		e.key = r.Bytes()
		if p.level == 0 {
			e.value = r.Bytes()
		} else {
			e.link = &links[i]
			e.number, e.count, e.revision = codec.Uint[uint64](r), int(min(codec.Uint[uint64](r), maxCount)), codec.Uint[uint64](r)
			if e.number == 0 || e.number > h.lastPage || e.count == 0 || e.count >= maxCount/n || e.revision > h.revision {
				return nil
			}
		}
		// A tree that goes by ranks has only empty keys.
		if i > 0 && len(e.key)+len(p.entries[i-1].key) > 0 && bytes.Compare(p.entries[i-1].key, e.key) >= 0 {
			return nil
		}
	}
	if r.Close() != nil {
		return nil
	}
	return p
}
