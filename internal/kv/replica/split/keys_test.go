package split

import (
	"strings"
	"testing"
)

func TestKeyFinder(t *testing.T) {
	for _, c := range []struct {
		name  string
		sizes []int64 // Of the keys a, b, c and so on, in a range whose limit is 100.
		want  string
	}{
		{"each part gets half of the limit", []int64{25, 25, 25, 25, 25, 25}, "ce"},
		{"a small remainder stays with the part before it", []int64{50, 50, 10}, "b"},
		{"the only split is kept, however small its remainder", []int64{95, 10}, "b"},
		{"one large key cannot be divided", []int64{200}, ""},
	} {
		finder := keyFinder{limit: 100}
		for i, size := range c.sizes {
			finder.add([]byte{byte('a' + i)}, size)
		}
		if got := strings.Join(finder.finish(), ""); got != c.want {
			t.Errorf("%s: the split keys are %q, not %q", c.name, got, c.want)
		}
	}
}
