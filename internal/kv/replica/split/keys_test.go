package split

import (
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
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

func TestASplitCutsNoCollectionThatFitsAPart(t *testing.T) {
	for pages, want := range map[uint64][]string{3: {"b"}, 7: {"b", string(wire.PageKey([]byte("b"), 1, 5))}} {
		finder := keyFinder{limit: 100}
		finder.add([]byte("a"), 30)
		finder.add([]byte("b"), 10)
		for n := range pages {
			finder.add(wire.PageKey([]byte("b"), 1, n+1), 10)
		}
		if got := finder.finish(); !slices.Equal(got, want) {
			t.Errorf("with %d pages the split keys are %q", pages, got)
		}
	}
}

func TestASplitCutsNoCollectionThatStillLacksItsHead(t *testing.T) {
	for before, want := range map[string]string{"a": "b", "b\x00": string(wire.PageKey([]byte("b"), 1, 0))} {
		finder := keyFinder{limit: 100}
		finder.add([]byte(before), 30)
		for n := range uint64(4) {
			finder.add(wire.PageKey([]byte("b"), 1, n), 10)
		}
		if got := finder.finish(); !slices.Equal(got, []string{want}) {
			t.Errorf("behind %q the split keys are %q", before, got)
		}
	}
}

func TestASplitCutsNoSmallCollectionForItsGarbage(t *testing.T) {
	if knownbug.Expect(t, "garbage-cuts-a-small-collection", "lies among its pages") {
		return
	}
	finder := keyFinder{limit: 100}
	finder.add([]byte("board"), 1)
	for rebuilt := range uint64(20) {
		finder.add(wire.PageKey([]byte("board"), rebuilt, 1), 5)
	}
	finder.add([]byte("other"), 1)
	if keys := finder.finish(); slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, "board\x00") }) {
		t.Errorf("one of %q lies among its pages", keys)
	}
}
