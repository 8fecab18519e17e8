package rangemap

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestLongBoundsDoNotStretchADelta(t *testing.T) {
	const count, maxBytes, boundBytes = 200, 64 << 10, 4000
	m, bound := New(1), func(i int) string { return fmt.Sprintf("%s%04d", strings.Repeat("k", boundBytes-4), i) }
	for i := range count {
		d := ranges.InitialDescriptor(ranges.FirstRange+ranges.RangeID(i), 1)
		d.Span = ranges.Span{Start: bound(i), End: bound(i + 1)}
		m.Merge(ranges.Route{Desc: d})
	}
	read := 0
	for delta, more := (Delta{}), true; more; more = delta.More() {
		delta = m.Changes(delta.Next, maxBytes)
		if len(delta.encoded) > maxBytes+3*boundBytes {
			t.Fatalf("a delta has %d bytes", len(delta.encoded))
		}
		for range delta.Routes {
			read++
		}
	}
	if read != count {
		t.Errorf("%d routes of %d were read", read, count)
	}
}
