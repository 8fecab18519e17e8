package statemachine

import "testing"

func TestAFewDeletesOfLongValuesCallForAScan(t *testing.T) {
	for _, c := range []struct {
		valueBytes int
		deleted    bool
		stale      bool
	}{{4000, true, true}, {4000, false, false}, {100, true, false}} {
		size := Size{bytes: 4 * int64(1+c.valueBytes), keys: 4}
		for range 4 {
			size.note([]byte("k"), Value{Found: !c.deleted, Bytes: make([]byte, c.valueBytes)})
		}
		if size.Stale() != c.stale {
			t.Errorf("%+v: stale is %v", c, size.Stale())
		}
	}
}
