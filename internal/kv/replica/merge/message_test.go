package merge

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestAnOfferHoldsOnlyItsRangesKeysInOrder(t *testing.T) {
	parts, _ := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3).Split([]string{"g", "p"}, 3)
	for keys, want := range map[string]bool{"": true, "gho": true, "a": false, "gp": false, "hg": false, "hh": false} {
		o := offer{right: parts[1], left: 1}
		for _, key := range []byte(keys) {
			o.pairs = o.pairs.With([]byte{key}, []byte("value"))
		}
		encoded := o.encode()
		if _, ok := decodeOffer(encoded); ok != want {
			t.Errorf("keys %q: taken is %v", keys, ok)
		}
		if _, ok := decodeOffer(encoded[:len(encoded)-1]); ok {
			t.Errorf("keys %q: taken although cut short", keys)
		}
	}
}
