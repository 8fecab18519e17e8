package node

import "testing"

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
