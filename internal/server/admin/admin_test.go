package admin

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/net/quota"
)

func TestRoutes(t *testing.T) {
	handler := Handler(Config{
		API:     http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		Ready:   func() error { return errors.New("waiting to join") },
		Metrics: prometheus.NewRegistry(),
	})
	for _, c := range []struct {
		method, path, site string
		want               int
	}{
		{"GET", "/healthz", "", http.StatusOK},
		{"GET", "/readyz", "", http.StatusServiceUnavailable},
		{"GET", "/metrics", "", http.StatusOK},
		{"GET", "/debug/pprof/heap", "", http.StatusOK},
		{"GET", "/nothing", "", http.StatusNotFound},
		{"POST", "/api/drain", "", http.StatusOK},
		{"POST", "/api/drain", "cross-site", http.StatusForbidden},
		{"POST", "/api/drain", "same-origin", http.StatusForbidden},
		{"GET", "/api/status", "same-origin", http.StatusOK},
		{"GET", "/api/status", "same-site", http.StatusForbidden},
		{"GET", "/debug/pprof/trace", "cross-site", http.StatusForbidden},
	} {
		req, rec := httptest.NewRequest(c.method, c.path, nil), httptest.NewRecorder()
		req.Header.Set("Sec-Fetch-Site", c.site)
		handler.ServeHTTP(rec, req)
		if rec.Code != c.want {
			t.Errorf("%+v: got %d", c, rec.Code)
		}
	}
}

func TestAPageThatPointsItsNameHereIsRefused(t *testing.T) {
	handler := LocalNamesOnly(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for host, want := range map[string]int{
		"localhost:7600": http.StatusOK, "127.0.0.1:7600": http.StatusOK, "[::1]": http.StatusOK,
		"evil.example:7600": http.StatusForbidden, "localhost.evil.example": http.StatusForbidden,
	} {
		rec := httptest.NewRecorder()
		handler.ServeHTTP(rec, httptest.NewRequest("GET", "http://"+host+"/api/ranges", nil))
		if rec.Code != want {
			t.Errorf("%s: got %d", host, rec.Code)
		}
	}
}

func TestIdleConnectionsMakeWay(t *testing.T) {
	server := httptest.NewUnstartedServer(check(func() error { return nil }))
	server.Listener = Listener(server.Listener, nil, quota.NewPool(quota.Limits{Connections: 4, Clients: 3}))
	server.Start()
	defer server.Close()
	var idle []net.Conn
	for range 4 {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle = append(idle, conn)
	}
	resp, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	_ = idle[0].SetDeadline(time.Now().Add(time.Minute))
	if _, err := idle[0].Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest connection got %v", err)
	}
}

func TestAHandlerThatPanicsIsLogged(t *testing.T) {
	var logged strings.Builder
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }), slog.New(slog.NewTextHandler(&logged, nil)))
	server.Start()
	if resp, err := server.Client().Get(server.URL); err == nil {
		resp.Body.Close()
	}
	server.Close()
	if !strings.Contains(logged.String(), "a bug") {
		t.Errorf("the log has only %q", logged.String())
	}
}
