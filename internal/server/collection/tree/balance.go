package tree

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A Balance tells whether some pairs are one whole tree, in whatever order and pieces they are seen. Each page adds a hash of
// its number and revision, and each link takes that of its page away. So the sum is zero if every link has its page, and no other is there.
type Balance uint64

func balanceOf(number, revision uint64) Balance {
	return Balance(xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), number), revision)))
}

// Weigh returns the tree that a pair belongs to, and what it adds to its Balance. That is zero for a tree without pages, and for any other pair.
func Weigh(key, value []byte) (name []byte, id ID, b Balance) {
	var p *page
	name, id, _ = OwnerOf(key)
	if len(value) > 0 && wire.HoldsPage(key, value) && !wire.IsMessage(key) {
		r := codec.NewReader(value)
		b = balanceOf(binary.BigEndian.Uint64(key[len(key)-8:]), codec.Uint[uint64](r))
		p = readPage(r, Head{lastPage: math.MaxUint64, revision: math.MaxUint64})
	} else if head, r, err := cutHead(value); err == nil && head.lastPage > 0 {
		name, id, p = key, head.ID, readPage(r, head)
	}
	for i := 0; p != nil && p.level > 0 && i < len(p.entries); i++ {
		b -= balanceOf(p.entries[i].number, p.entries[i].revision)
	}
	return name, id, b
}
