package router

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

// Otherwise a flood of gets of a few large values would put every short scan of the range in its queue.
func TestLargeGetsDoNotMakeAShortScanBulky(t *testing.T) {
	var s rangeState
	large := make([]byte, wire.MaxValueBytes)
	get, scan := &wire.Request{Op: wire.Get}, &wire.Request{Op: wire.Scan, Limit: 2}
	s.weigh(&wire.Response{Value: large})
	if !s.bulky(get) || s.bulky(scan) {
		t.Errorf("after a large get, bulky is %t for a get and %t for a scan", s.bulky(get), s.bulky(scan))
	}
	s.weigh(&wire.Response{Pairs: []wire.Pair{{Value: large}}})
	if !s.bulky(scan) {
		t.Error("a scan is not bulky after one that brought large rows")
	}
}
