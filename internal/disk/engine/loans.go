package engine

import (
	"sync/atomic"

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

	toHeap    int          // So many of the first stripes have each lent heapLoanBytes.
	heapWants atomic.Int64 // How many should. Any goroutine may set it.
}

// heapLoanBytes is what Go's heap gains from one stripe of the row cache.
func (o Options) heapLoanBytes() int64 { return o.RowCacheBytes / rowcache.Stripes * 3 / 4 }

// LendToHeap has the row cache give up about so many bytes soon, in place of any earlier such loan. See Options.OnHeapLoan.
func (db *DB) LendToHeap(bytes int64) {
	if db.shelves != nil {
		bytes += db.shelves.borrowedBytes()
	}
	stripes := min(bytes/max(db.opts.heapLoanBytes(), 1), rowcache.Stripes)
	if db.loans.heapWants.Swap(stripes) != stripes {
		db.reclaimer.due.Raise()
	}
}

// serveHeap lends the heap what it wants of the stripes that do not lend to the block cache.
func (l *loans) serveHeap(rows *rowcache.Cache, o Options) {
	wanted := min(int(l.heapWants.Load()), len(l.withheld))
	if wanted == l.toHeap {
		return
	}
	for ; l.toHeap < wanted; l.toHeap++ {
		rows.Resize(l.toHeap, o.RowCacheBytes/rowcache.Stripes/8)
	}
	o.OnHeapLoan(int64(wanted) * o.heapLoanBytes())
	for ; l.toHeap > wanted; l.toHeap-- {
		rows.Resize(l.toHeap-1, o.RowCacheBytes)
	}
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
	l.serveHeap(db.rows, o)
	keeping := len(l.withheld)
	spare := keeping - int(l.heapWants.Load()) // The heap comes first, since it cannot do with less.
	switch lending, wanted := rowcache.Stripes-keeping, o.loansWanted(keyBytes, db.Health().LiveBytes); {
	case lending < wanted && spare > 0:
		db.rows.Resize(keeping-1, o.RowCacheBytes/rowcache.Stripes-o.loanBytes()*4/3)
		l.withheld[keeping-1]()
		l.withheld = l.withheld[:keeping-1]
	case lending > wanted+1 || spare < 0:
		l.withheld = append(l.withheld, db.cache.Reserve(int(o.loanBytes())))
		db.rows.Resize(keeping, o.RowCacheBytes)
	default:
		return
	}
	o.OnLoan(int64(rowcache.Stripes-len(l.withheld)) * o.loanBytes())
	db.reclaimer.due.Raise() // Another step may be due.
}
