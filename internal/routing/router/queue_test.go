package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

func TestSmallCallsDoNotWaitBehindLargeOnes(t *testing.T) {
	large := make([]byte, wire.MaxValueBytes)
	for name, req := range map[string]wire.Request{
		"put": {Op: wire.Put, Key: []byte("x"), Value: large}, "get": get("x"), "scan": {Op: wire.Scan, Key: []byte("x")},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, r := start(t, 3, "m")
				mustDo(t, r, wire.Request{Op: wire.Put, Key: []byte("x"), Value: large})
				mustDo(t, r, get("x"))
				for r.nodes.get(1).bulk.connect(t.Context()) == nil {
				}
				// The large one blocks its connection's goroutine on the node.
				var held atomic.Bool
				arrived, release := make(chan struct{}), make(chan struct{})
				defer close(release)
				c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
					if string(call.Request.Key) == "x" && !held.Swap(true) {
						close(arrived)
						<-release
					}
					return false
				})
				begin(r, req, time.Minute)
				<-arrived
				mustDo(t, r, get("a"))
				attempts, _ := c.Seen()
				for _, a := range attempts {
					if string(a.Key) == "a" && a.Node != 1 {
						t.Fatalf("the small call had to go round, through %v", a.Node)
					}
				}
			})
		})
	}
}
