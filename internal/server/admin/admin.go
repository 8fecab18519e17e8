// Package admin serves a node's HTTP port: the dashboard, the JSON API, metrics, health
// checks and profiles, each for those whose role allows it.
// It serves from the moment the node starts, before it has joined a cluster.
package admin

import (
	"fmt"
	stdlog "log"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/server/dashboard"
)

// Config is what a node shows over HTTP.
type Config struct {
	// API answers everything under api.Prefix.
	API http.Handler
	// Ready returns nil if the node should be sent requests, or else why not.
	Ready   func() error
	Metrics prometheus.Gatherer
	// Keys decide who may do what. Without them, anyone may do anything.
	Keys *certs.Keyring
	// Audit is told who gives which command. It may be nil.
	Audit func(credential, message string, args ...any)
}

// Handler routes every public path. Only the health checks are open to all.
func Handler(cfg Config) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", check(func() error { return nil }))
	mux.Handle("GET /readyz", check(cfg.Ready))
	route := func(pattern string, least certs.Role, h http.Handler) {
		mux.Handle(pattern, Require(cfg.Keys, least, h))
	}
	route("GET /{$}", certs.ReadOnly, dashboard.Handler())
	route("GET "+dashboard.AssetPrefix, certs.ReadOnly, dashboard.Handler())
	route("GET /metrics", certs.ReadOnly, rendered(fewAtOnce, promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{})))
	route("GET "+api.Prefix, certs.ReadOnly, rendered(manyAtOnce, cfg.API))
	route("GET "+api.Prefix+"ranges", certs.ReadOnly, rendered(fewAtOnce, cfg.API))
	route("GET "+api.Prefix+"heat", certs.ReadOnly, rendered(fewAtOnce, cfg.API))
	route(api.Prefix, certs.Admin, audited(cfg.Keys, cfg.Audit, cfg.API))
	route("/debug/pprof/", certs.Admin, http.HandlerFunc(pprof.Index))
	route("/debug/pprof/profile", certs.Admin, http.HandlerFunc(pprof.Profile))
	route("/debug/pprof/symbol", certs.Admin, http.HandlerFunc(pprof.Symbol))
	route("/debug/pprof/trace", certs.Admin, http.HandlerFunc(pprof.Trace))
	return distrustBrowsers(mux)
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
		Handler:           touching(handler),
		ConnContext:       withConn,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    4 << 10, // The server allows 4 KiB more. Parsed, they can take twenty times that.
		ErrorLog:          stdlog.New(serverLog{log}, "", 0),
	}
}

// NewStreamServer is NewServer for HTTP/2 between nodes, on connections that are already secured.
func NewStreamServer(handler http.Handler, log *slog.Logger) *http.Server {
	s := NewServer(handler, log)
	s.Protocols = new(http.Protocols)
	s.Protocols.SetUnencryptedHTTP2(true)
	s.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 1000}
	return s
}

// A serverLog takes the complaints of an http.Server. Most are about callers, and of no
// interest. But the server also recovers from a handler's panic, and says so nowhere else.
type serverLog struct{ log *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	if text := strings.TrimSpace(string(line)); strings.HasPrefix(text, "http: panic") {
		l.log.Error(text)
	} else {
		l.log.Debug(text)
	}
	return len(line), nil
}
