// Package admin is a node's HTTP face: the JSON API, metrics, health checks and
// profiles. It serves from the moment the node starts, before it has joined.
package admin

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/drover-kv/drover/internal/api"
)

// Config is what a node shows over HTTP.
type Config struct {
	// API answers everything under api.Prefix.
	API http.Handler
	// Ready returns nil if the node should be sent requests, or else why not.
	Ready   func() error
	Metrics prometheus.Gatherer
}

// Handler routes every public path.
func Handler(cfg Config) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(api.Prefix, cfg.API)
	mux.Handle("GET /metrics", promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.Handle("GET /healthz", check(func() error { return nil }))
	mux.Handle("GET /readyz", check(cfg.Ready))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "Drover: see /api/status, /api/ranges, /metrics, /healthz, /readyz and /debug/pprof/.")
	})
	// Without this, any page open in an operator's browser could post to the API.
	return http.NewCrossOriginProtection().Handler(mux)
}

// check also names the process, so that whoever started it can tell it from
// another that holds the port.
func check(test func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Drover-Pid", strconv.Itoa(os.Getpid()))
		if err := test(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// NewServer returns a server that does not let slow or idle callers pile up. It
// has no write timeout, since a split, a verify or a profile may take minutes.
func NewServer(handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}
