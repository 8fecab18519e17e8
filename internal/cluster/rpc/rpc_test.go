package rpc

import (
	"context"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestOnlyTheAddresseeAnswers(t *testing.T) {
	const double Method[int, int] = "double"
	server := NewNode(nil)
	Handle(server, double, func(_ context.Context, n int) (int, error) { return 2 * n, nil })
	server.Identify(7, 2)
	listener := httptest.NewServer(server)
	defer listener.Close()

	for _, c := range []struct {
		cluster wire.ClusterID
		to      ranges.NodeID
		want    api.Code
	}{{7, 2, ""}, {8, 0, ""}, {7, 3, api.Unavailable}, {8, 2, api.Unavailable}} {
		caller := NewNode(func(_ context.Context, addr string) (net.Conn, error) { return net.Dial("tcp", addr) })
		caller.Identify(c.cluster, 1)
		got, err := Call(t.Context(), caller, Peer{c.to, listener.Listener.Addr().String()}, double, 21, time.Minute)
		if api.CodeOf(err) != c.want || (err == nil && got != 42) {
			t.Errorf("%+v: got %d, %v", c, got, err)
		}
		caller.Close()
	}
}
