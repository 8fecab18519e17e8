package engine

import (
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

// A get that misses the row cache costs one read of the disk only while the block cache holds
// the keys that the node leads. A byte of keys saves far more reads than a byte of values, so
// a store with many keys lends memory from the row cache to the block cache. It does so a stripe
// at a time, as a stripe loses its rows when it is resized. See journal/decisions/deep.md.

// loans records which stripes are lending. Only the reclaimer's goroutine uses it.
//
// The row cache's stripes from len(withheld) on have each lent loanBytes, and the
// block cache, which was made large enough for all loans, has the others withheld.
type loans struct {
	withheld []func() // Each ends one reservation in the block cache.
}

// loanBytes is what the block cache gains from one stripe of the row cache. The stripe gives up
// a third more, since the block cache does not count what its allocator wastes.
func (o Options) loanBytes() int64 { return o.RowCacheBytes / rowcache.Stripes / 2 }

// loansWanted returns how many stripes should lend, in a store with so many bytes of keys and in all.
func (o Options) loansWanted(keyBytes, liveBytes int64) int {
	if o.loanBytes() == 0 || liveBytes/ranges.Copies < 2*o.RowCacheBytes {
		return 0 // The row cache answers most gets by itself.
	}
	// The blocks of values that pass through the cache take as much again, and two memtables count against it.
	short := 2*keyBytes/ranges.Copies + 2*o.MemtableBytes() - o.MemoryBytes
	return int(min(max(short/o.loanBytes(), 0), rowcache.Stripes))
}

// divideMemory makes one more loan or takes one back, if that is due. It keeps one more
// than is wanted, so that a store at the boundary does not empty a stripe again and again.
func (db *DB) divideMemory(keyBytes int64) {
	l, o := &db.loans, db.opts
	keeping := len(l.withheld)
	switch lending, wanted := rowcache.Stripes-keeping, o.loansWanted(keyBytes, db.Health().LiveBytes); {
	case lending < wanted:
		db.rows.Resize(keeping-1, o.RowCacheBytes/rowcache.Stripes-o.loanBytes()*4/3)
		l.withheld[keeping-1]()
		l.withheld = l.withheld[:keeping-1]
	case lending > wanted+1:
		l.withheld = append(l.withheld, db.cache.Reserve(int(o.loanBytes())))
		db.rows.Resize(keeping, o.RowCacheBytes)
	default:
		return
	}
	o.OnLoan(int64(rowcache.Stripes-len(l.withheld)) * o.loanBytes())
	db.reclaimer.due.Raise() // Another step may be due.
}
