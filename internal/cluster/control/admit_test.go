package control

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestInitWaitsForAListedNodeThatIsStillStarting(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	late := New(cfg)
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 2 {
			late.lobby.mu.Lock()
			late.lobby.applying = &Application{Token: 2}
			late.lobby.mu.Unlock()
		}
		late.Handler().ServeHTTP(w, r)
	}))
	defer server.Close()
	cfg.Join = []string{server.Listener.Addr().String()}
	c := New(cfg)
	defer c.rpc.Close()
	go func() { <-c.lobby.found }()
	if others, err := c.found(t.Context()); err != nil || !others[2] {
		t.Errorf("founded with %v: %v", others, err)
	}
}
