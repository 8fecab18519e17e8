package router

import (
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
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

// Each may bring back a megabyte. Sent all at once, they would run out of time together, and end as unknown.
func TestWritesThatReturnOldValuesPayForThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		mustDo(t, r, increment("k"))
		proceed := make(chan struct{})
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			go func() {
				<-proceed
				call.Reply(wire.Response{Code: wire.No})
			}()
			return true
		})
		getDel := wire.Request{Op: wire.DeleteIfPresent, Key: []byte("k"), Options: wire.Options{Flags: wire.ReturnOld, Room: wire.MaxKeptValueBytes}}
		var ended sync.WaitGroup
		waited := 0
		for range 100 {
			ended.Add(1)
			cmd := command(getDel, time.Minute, func(wire.Response, error) { ended.Done() })
			cmd.Options = getDel.Options
			r.Push(cmd, clock.Now())
			if chained := cmd.call.Load(); chained != nil && waitsForCredit(&chained.call) {
				waited++
			}
		}
		if waited == 0 {
			t.Error("all were sent before any had been answered")
		}
		close(proceed)
		ended.Wait()
		if bytes := r.oldValueBytes(&getDel); bytes >= bulkBytes {
			t.Errorf("after a hundred short answers, one of %d bytes is expected", bytes)
		}
	})
}
