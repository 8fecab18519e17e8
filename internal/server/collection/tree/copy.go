package tree

import (
	"encoding/binary"
	"slices"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A Copy gives stored trees new IDs, so that their pages can be written one by one beside whatever the originals have become.
// It must be random, and the same for all of a tree's keys.
type Copy uint64

// Page returns the new key of a page.
func (c Copy) Page(key []byte) []byte {
	name, id, _ := wire.OwnerOf(key)
	return wire.PageKey(name, id^uint64(c), binary.BigEndian.Uint64(key[len(key)-8:]))
}

// Head returns the new value of a head. If the tree may have pages it also returns a spare key, which
// counts as one of them, and which the tree never uses. A value that is no sound head stays as it is.
func (c Copy) Head(name, value []byte) (head, spare []byte) {
	h, root, err := cutHead(value)
	if err != nil || !wire.IsHead(value) {
		return slices.Clone(value), nil
	}
	h.ID ^= ID(c)
	if h.lastPage > 0 {
		spare = wire.PageKey(name, uint64(h.ID), 0)
	}
	return append(appendHead(nil, h), root.Rest()...), spare
}
