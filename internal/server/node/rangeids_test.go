package node

import "testing"

// A disk that is put back from a snapshot of its blocks starts from the same count as its original did.
func TestTwoStartsFromOneDiskSeldomShareARangeID(t *testing.T) {
	const tries, splits = 1000, 10
	shared := 0
	for range tries {
		a, b := firstRangeID(rangeIDsAhead, false), firstRangeID(rangeIDsAhead, false)
		if min(a, b) < rangeIDsAhead {
			t.Fatalf("%d may have been given out already", min(a, b))
		}
		if max(a, b)-min(a, b) < splits {
			shared++
		}
	}
	if shared > tries/20 {
		t.Errorf("%d of %d pairs of starts share an ID", shared, tries)
	}
}
