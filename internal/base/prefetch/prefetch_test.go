package prefetch

import "testing"

func TestItTakesAnythingAndAllocatesNothing(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		var local [1000]byte
		Of(&local)
		Of((*[1 << 20]byte)(nil))
		Of(&struct{}{})
		for _, s := range [][]byte{nil, local[:0], local[:1], local[:], local[len(local):]} {
			Slice(s)
			Next(s)
		}
		String("")
		String("key")
	})
	if allocations != 0 {
		t.Errorf("it made %v allocations", allocations)
	}
}
