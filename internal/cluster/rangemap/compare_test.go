package rangemap

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

func numbered(i int, term ranges.Term) ranges.Route {
	d := ranges.InitialDescriptor(ranges.FirstRange+ranges.RangeID(i), 1, 2, 3)
	d.Span = ranges.Span{Start: fmt.Sprintf("shipment/%011d", i), End: fmt.Sprintf("shipment/%011d", i+1)}
	return ranges.Route{Desc: d, Leader: 1, Term: term}
}

// catchUp has reader follow a source that is new to it, and returns the bytes sent both ways.
func catchUp(t *testing.T, reader, source *Map, meanwhile func()) (bytes int) {
	const maxBytes = 4 << 10
	take := func(d Delta) Cursor {
		bytes += len(d.Append(nil))
		for route := range d.Routes {
			reader.Merge(route)
		}
		return d.Next
	}
	c := take(source.Changes(Cursor{}, maxBytes))
	for c.Copying() {
		h := reader.Holding(c, maxBytes)
		sent := h.Append(nil)
		h.Read(codec.NewReader(sent))
		meanwhile()
		c = take(source.Lacking(h, maxBytes))
		bytes += len(sent)
	}
	take(source.Changes(c, 1<<30))
	for route := range source.All {
		if _, news := reader.Merge(route); news {
			t.Fatalf("the reader was not sent %v", route.Desc)
		}
	}
	return bytes
}

func TestANewSourceSendsOnlyWhatTheReaderLacks(t *testing.T) {
	const count = 20_000
	rng, reader, source := rand.New(rand.NewPCG(1, 1)), New(1), New(2)
	for i := range count {
		// Each lacks some splits and some elections, and the reader also long runs of both.
		if rng.IntN(200) > 0 {
			source.Merge(numbered(i, ranges.Term(2+rng.IntN(200)/199)))
		}
		if i/200 == 7 {
			reader.Merge(numbered(i, 1))
		} else if rng.IntN(200) > 0 && i/100 != 50 {
			reader.Merge(numbered(i, ranges.Term(2+rng.IntN(200)/199)))
		}
	}
	whole := len(source.Changes(Cursor{}, 1<<30).encoded)
	if bytes := catchUp(t, reader, source, func() { source.Merge(numbered(rng.IntN(count), 9)) }); bytes > whole/6 {
		t.Errorf("it took %d bytes, and the whole map has %d", bytes, whole)
	}
	catchUp(t, source, reader, func() {})
	if bytes := catchUp(t, reader, source, func() {}); bytes > 9<<10 {
		t.Errorf("between equal maps it took %d bytes", bytes)
	}
	catchUp(t, New(3), source, func() {})
}
