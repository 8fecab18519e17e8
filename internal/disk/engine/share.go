package engine

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/cores"
)

// An insertion lets the committer share its core while Pebble puts a batch into the memtable, which takes milliseconds.
// The only code of ours that runs meanwhile is the comparison of keys. A counter or a random number there would
// cost as much as the comparison does, so the keys' addresses decide: see journal/decisions/staying-awake.md.
type insertion struct{ from, size atomic.Uintptr } // The batch's bytes.

func addressOf(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

func (in *insertion) commit(b *pebble.Batch) error {
	in.from.Store(addressOf(b.Repr()))
	in.size.Store(uintptr(b.Len()))
	defer in.size.Store(0)
	return b.Commit(pebble.NoSync)
}

// comparer orders keys as Pebble's own does.
func (in *insertion) comparer() *pebble.Comparer {
	const spread, oneInBits = 0x9e3779b97f4a7c15, 12
	c := *pebble.DefaultComparer
	c.Compare = func(a, b []byte) int {
		if uint64(addressOf(a)<<20^addressOf(b))*spread>>(64-oneInBits) == 0 && addressOf(a)-in.from.Load() < in.size.Load() {
			cores.Share()
		}
		return bytes.Compare(a, b)
	}
	return &c
}
