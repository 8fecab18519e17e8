package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

func TestOnlyGetsThatThisNodeLeadsAndCanServeStayLocal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routertest.New(t, 3)
		c.Split("m")
		c.Lead("x", 2)
		r := New(Config{Seeds: c.Addrs(1), Dialer: bubble.Dial, Self: 1, Get: func(_ ranges.RangeID, key, _ []byte) (wire.Response, bool) {
			return wire.Response{}, string(key) != "declined"
		}})
		defer r.Close()
		if err := r.Warm(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			req  wire.Request
			path string
		}{{get("a"), ""}, {get("declined"), "n1"}, {increment("a"), "n1"}, {get("x"), "n2"}} {
			done := make(chan error, 1)
			r.Push(alone(step.req, func(_ wire.Response, err error) { done <- err }), clock.Now())
			if err := <-done; err != nil {
				t.Fatal(err)
			}
			wantPath(t, c, step.path)
		}
	})
}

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
