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
	late := NewAgent(cfg)
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 2 {
			late.joining.mu.Lock()
			late.joining.request = &JoinRequest{Token: 2}
			late.joining.mu.Unlock()
		}
		late.Handler().ServeHTTP(w, r)
	}))
	defer server.Close()
	cfg.Join = []string{server.Listener.Addr().String()}
	a := NewAgent(cfg)
	defer a.rpc.Close()
	go func() { <-a.joining.bootstrapped }()
	if others, err := a.bootstrap(t.Context()); err != nil || !others[2] {
		t.Errorf("bootstrapped with %v: %v", others, err)
	}
}
