package tree

import (
	"bytes"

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
// Package wire has the two marks, since other layers must know a head and a page too.
const (
	magic, suffixBytes = wire.HeadMark, wire.PageSuffixBytes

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

// ParseHead reads a head without its root. Its error is ErrNoTree or ErrDamaged.
func ParseHead(value []byte) (Head, error) {
	h, _, err := cutHead(value)
	return h, err
}

func cutHead(value []byte) (Head, *codec.Reader, error) {
	if !wire.HasHeadMark(value) {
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

func pageKey(name []byte, id ID, number uint64) []byte { return wire.PageKey(name, uint64(id), number) }

// OwnerOf returns the tree that a key belongs to, if it has the shape of a page's.
func OwnerOf(key []byte) (name []byte, id ID, isPage bool) {
	name, n, isPage := wire.OwnerOf(key)
	return name, ID(n), isPage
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
