package router

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// The only node that could tell whether the client's clock has stood still dies with the write's answer.
func TestARetryGoesOnWithoutAWitness(t *testing.T) {
	c := routertest.New(t, 3)
	r := New(Config{Seeds: c.Addrs(1)})
	defer r.Close()
	c.Intercept(func(node ranges.NodeID, _ *transport.Call, serve func() wire.Response) bool {
		if node == 1 {
			serve()
			c.Lead("k", 2)
			go c.Kill(1)
		}
		return node == 1
	})
	if resp := mustDo(t, r, increment("k")); resp.Number != 1 {
		t.Errorf("the counter is %d", resp.Number)
	}
}
