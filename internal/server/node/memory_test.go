package node

import (
	"testing"
	"time"
)

func TestACrowdedHeapBorrowsOnlyWhatIsUnused(t *testing.T) {
	for _, total := range []int64{128 << 20, 512 << 20, 4 << 30} {
		b := newBudget(total)
		limit := b.goLimit()
		if loan := b.unusedLoan(limit/3, 0, 0); loan != 0 {
			t.Errorf("of %d bytes, a heap with room borrows %d", total, loan)
		}
		if loan := b.unusedLoan(limit, 0, 0); loan < b.rows/2 {
			t.Errorf("of %d bytes, a full heap borrows only %d from empty caches", total, loan)
		}
		for outside := int64(0); outside <= total; outside += total / 64 {
			if loan := b.unusedLoan(2*limit, outside, 0); loan < 0 || loan >= total/4 || loan > 0 && outside+limit+loan > total*3/4 {
				t.Errorf("of %d bytes, with %d in use elsewhere, it borrows %d", total, outside, loan)
			}
		}
	}
}

func TestOnlyASmallNodeLendsToALargeTransaction(t *testing.T) {
	small := newBudget(256 << 20)
	if a, b := small.transactionLoan(1<<20, 0), newBudget(4<<30).transactionLoan(1<<30, 0); a != 0 || b != 0 {
		t.Errorf("small transactions borrow %d bytes, and a large node lends %d", a, b)
	}
	loan := small.transactionLoan(0, small.transactionLoan(6<<20, 0))
	if loan < 64<<20 {
		t.Errorf("right after a large transaction the loan is %d bytes", loan)
	}
	for range time.Minute / lookInterval {
		loan = small.transactionLoan(0, loan)
	}
	if loan != 0 {
		t.Errorf("a minute later it is %d", loan)
	}
}

func TestTheRowCacheLendsToAHeapWithABacklog(t *testing.T) {
	b := newBudget(256 << 20)
	limit := b.goLimit()
	if calm, helped := b.backlogLoan(limit/2, 0, 0), b.backlogLoan(limit*3/4, limit/2, 0); calm != 0 || helped != 0 {
		t.Errorf("heaps that have room borrow %d and %d", calm, helped)
	}
	if loan := b.backlogLoan(limit*5/8, 0, 0); loan != limit/4 {
		t.Errorf("a crowded heap borrows %d, and not %d", loan, limit/4)
	}
	loan := b.backlogLoan(10*limit, 0, 0)
	if next := b.backlogLoan(0, 0, loan); loan != b.rows/2 || next < loan*9/10 {
		t.Errorf("a full heap borrows %d of %d, and then %d", loan, b.rows, next)
	}
	for range 2 * time.Minute / lookInterval {
		loan = b.backlogLoan(0, 0, loan)
	}
	if loan > b.rows/1000 {
		t.Errorf("two minutes later it still has %d", loan)
	}
}
