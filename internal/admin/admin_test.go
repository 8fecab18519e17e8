package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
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
	} {
		req, rec := httptest.NewRequest(c.method, c.path, nil), httptest.NewRecorder()
		req.Header.Set("Sec-Fetch-Site", c.site)
		if handler.ServeHTTP(rec, req); rec.Code != c.want {
			t.Errorf("%+v: got %d", c, rec.Code)
		}
	}
}
