package e2e

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A secured cluster has a certificate and a password for each role, named after it.
type secured struct {
	cluster
	passwords map[string]string
}

func TestSecurity(t *testing.T) {
	s := secured{start(t, localcluster.Options{TLS: true}), map[string]string{}}
	for _, role := range []string{"read-only", "read-write", "admin"} {
		s.run("certs", "client", role, "--role", role, "--ca", s.AuthorityDir())
		s.passwords[role] = strings.TrimSpace(s.run("certs", "password", role, "--role", role, "--ca", s.AuthorityDir()))
	}
	s.run("put", "k", "kept")
	t.Run("new certificates and passwords need no restart", s.reload)
	t.Run("native", s.native)
	t.Run("commands", s.commands)
	t.Run("http", s.http)
	t.Run("redis", s.redis)
	t.Run("metrics pass the lint", s.lintMetrics)
	t.Run("alerts and panels name real metrics", s.deployedNames)

	s.prints("kept", "get", "k")
	added, err := s.Add(testContext(t), 1)
	check(t, err)
	s.pauseMoves()
	s.run("move", "r2", "--from", s.Node(0).ID().String(), "--to", added[0].ID().String(), "--wait")
	check(t, s.Node(1).Restart(testContext(t)))
	s.sound()
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	needsCores(t, 2)
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	ca, err := certs.OpenAuthority(s.AuthorityDir())
	check(t, err)
	for lifetime := 3 * time.Second; ; lifetime *= 2 {
		_, err := ca.Issue("brief", certs.ReadWrite, nil, lifetime)
		check(t, err)
		cfg := s.as(t, "brief")
		expiry := cfg.Certificates[0].Leaf.NotAfter
		db := redis.NewClient(&redis.Options{Addr: s.Node(0).RESP, TLSConfig: cfg, ReadTimeout: hangTimeout})
		defer db.Close()
		err = db.Set(testContext(t), "k", "early", 0).Err()
		if err != nil && time.Now().After(expiry) {
			continue // The machine was too slow.
		}
		check(t, err)
		time.Sleep(time.Until(expiry) + 2*time.Second) // As long as a removed password may last.
		if db.Set(testContext(t), "k", "late", 0).Err() == nil {
			t.Error("a certificate that has expired is still served")
		}
		return
	}
}

func TestANodeWhoseCertificateHasExpiredIsNotReady(t *testing.T) {
	needsCores(t, 2)
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	ca, err := certs.OpenAuthority(s.AuthorityDir())
	check(t, err)
	// Like that of Kubernetes, this probe does not judge the certificate.
	probe := http.Client{Timeout: hangTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	ask := func() (ready bool, expiry time.Time) {
		resp, err := probe.Get("https://" + s.Node(0).HTTP + "/readyz")
		check(t, err)
		resp.Body.Close()
		return resp.StatusCode == http.StatusOK, resp.TLS.PeerCertificates[0].NotAfter
	}
	_, first := ask()
	expiry := first
	for lifetime := 3 * time.Second; expiry.Equal(first); lifetime *= 2 { // A slow node may miss a brief one.
		_, err := ca.Issue("node", certs.Node, nil, lifetime)
		check(t, err)
		time.Sleep(lifetime / 2)
		_, expiry = ask()
	}
	time.Sleep(time.Until(expiry) + time.Second)
	if ready, _ := ask(); ready {
		t.Error("nobody can connect to it, and it is still ready")
	}
	_, err = ca.Issue("node", certs.Node, nil, certs.Lifetime)
	check(t, err)
	eventually(t, func() error {
		if ready, _ := ask(); !ready {
			return errors.New("it is not ready after a renewal")
		}
		return nil
	})
}

func (s secured) dir(holder string) string { return filepath.Join(s.AuthorityDir(), holder) }

// as is what a stock client would use. It has no certificate if holder is empty.
func (s secured) as(t *testing.T, holder string) *tls.Config {
	ca, err := os.ReadFile(s.dir("ca.crt"))
	check(t, err)
	cfg := &tls.Config{RootCAs: x509.NewCertPool()}
	cfg.RootCAs.AppendCertsFromPEM(ca)
	if holder != "" {
		pair, err := tls.LoadX509KeyPair(s.dir(holder+"/tls.crt"), s.dir(holder+"/tls.key"))
		check(t, err)
		cfg.Certificates = []tls.Certificate{pair}
	}
	return cfg
}

func (s secured) reload(t *testing.T) {
	s.run("certs", "node", "node", "renewed.example", "--ca", s.AuthorityDir())
	cfg := s.as(t, "admin")
	cfg.ServerName = "renewed.example"
	for _, n := range s.Nodes() {
		for _, addr := range []string{n.Listen, n.RESP, n.HTTP} {
			eventually(t, func() error {
				conn, err := tls.Dial("tcp", addr, cfg)
				if err == nil {
					conn.Close()
				}
				return err
			})
		}
	}
}

func (s secured) native(t *testing.T) {
	ctx, n := testContext(t), s.Node(0)
	for holder, want := range map[string]error{"read-only": client.ErrDenied, "read-write": nil} {
		db, err := client.Dial(ctx, s.Addrs(), client.WithCerts(s.dir(holder)))
		check(t, err)
		defer db.Close()
		_, _, err = db.Get(ctx, []byte("k"))
		check(t, err)
		if err := db.Put(ctx, []byte(holder), nil); !errors.Is(err, want) {
			t.Errorf("%s wrote, with %v", holder, err)
		}
	}
	s.refuses("not found", "get", "read-only", "--certs", s.dir("admin"))
	for name, cfg := range map[string]*tls.Config{"no TLS": nil, "no certificate": s.as(t, "")} {
		if _, err := transport.Dial(ctx, n.Listen, cfg, transport.Identity{}); err == nil {
			t.Errorf("%s was let in", name)
		}
	}

	admin := s.as(t, "admin")
	r := router.New(router.Config{Seeds: s.Addrs(), TLS: admin})
	defer r.Close()
	if resp, err := r.Do(ctx, wire.Request{Op: wire.Put, Range: ranges.SystemRange, Key: []byte("x")}); resp.Code != wire.Denied {
		t.Errorf("an admin wrote the system range: %+v, %v", resp, err)
	}
	conn, err := transport.Dial(ctx, n.Listen, admin, transport.Identity{})
	check(t, err)
	conn.Close()
	impostor := transport.NewPeers(transport.PeerConfig{
		Self: transport.Identity{Cluster: conn.Remote().Cluster, Node: s.Node(1).ID()}, TLS: admin,
		Address: func(ranges.NodeID) (string, bool) { return n.Listen, true },
	})
	defer impostor.Close()
	if _, err := impostor.DialSnapshot(ctx, n.ID()); !strings.Contains(fmt.Sprint(err), "node's certificate") {
		t.Errorf("an admin posed as a peer: %v", err)
	}

	control := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, admin)
	}}
	for _, call := range []string{"POST /control/v1/execute", "POST /control/v1/hello", "GET /sighting"} {
		if got := statusOf(t, control, "http://"+n.Listen, call, nil); got != http.StatusForbidden {
			t.Errorf("an admin's %s got %d", call, got)
		}
	}
	// Nor does a node pass a client's call on as its own, not even one of those that an admin may make.
	detour := func(r *http.Request) {
		r.Header.Set("Drover-Pass-To", fmt.Sprintf("%d %s", uint32(s.Node(1).ID()), s.Node(1).Listen))
	}
	for _, call := range []string{"POST /control/v1/hello", "POST /control/v1/backup/ping", "POST /control/v1/backup/%2e%2e/hello"} {
		if got := statusOf(t, control, "http://"+n.Listen, call, detour); got == http.StatusOK {
			t.Errorf("an admin's %s was passed on", call)
		}
	}
}

func (s secured) commands(t *testing.T) {
	s.t = t
	s.prints("healthy", "status", "--certs", s.dir("read-only"))
	s.refuses("may only read", "del", "k", "--certs", s.dir("read-only"))
	s.refuses("needs the role admin", "drain", "n1", "--certs", s.dir("read-write"))
	s.refuses("--certs", "status")
	s.refuses("drover certs client", "status", "--certs", s.AuthorityDir())
	refuses(t, "client's certificate", "node", "--dir", t.TempDir(), "--certs", s.dir("admin"))

	other, err := certs.NewAuthority(t.TempDir())
	check(t, err)
	stranger, err := other.Issue("x", certs.Admin, nil, time.Hour)
	check(t, err)
	s.refuses("unknown authority", "get", "k", "--certs", stranger)
}

func statusOf(t *testing.T, via http.RoundTripper, base, call string, prepare func(*http.Request)) int {
	method, path, _ := strings.Cut(call, " ")
	req, err := http.NewRequestWithContext(testContext(t), method, base+path, strings.NewReader("{}"))
	check(t, err)
	if prepare != nil {
		prepare(req)
	}
	resp, err := via.RoundTrip(req)
	check(t, err)
	resp.Body.Close()
	return resp.StatusCode
}

func (s secured) http(t *testing.T) {
	n := s.Node(0)
	via := func(holder string) http.RoundTripper {
		return &http.Transport{DisableKeepAlives: true, TLSClientConfig: s.as(t, holder)}
	}
	for call, want := range map[string][4]int{ // For nobody, and then for each role.
		"GET /healthz":            {200, 200, 200, 200},
		"GET /readyz":             {200, 200, 200, 200},
		"GET /":                   {401, 200, 200, 200},
		"GET /metrics":            {401, 200, 200, 200},
		"GET /api/status":         {401, 200, 200, 200},
		"POST /api/moves/pause":   {401, 403, 403, 200},
		"GET /debug/pprof/heap":   {401, 403, 403, 200},
		"GET /debug/pprof/symbol": {401, 403, 403, 200},
		"POST /control/v1/hello":  {404, 404, 404, 404},
	} {
		for i, role := range []string{"", "read-only", "read-write", "admin"} {
			byCertificate := statusOf(t, via(role), n.URL(), call, nil)
			byPassword := statusOf(t, via(""), n.URL(), call, func(r *http.Request) { r.SetBasicAuth(cmp.Or(role, "admin"), s.passwords[role]) })
			if byCertificate != want[i] || byPassword != want[i] {
				t.Errorf("%s as %q: %d by certificate and %d by password, not %d", call, role, byCertificate, byPassword, want[i])
			}
		}
	}
	fromPage := func(r *http.Request) { r.Header.Set("Origin", "https://evil.example") }
	if got := statusOf(t, via("admin"), n.URL(), "POST /api/moves/pause", fromPage); got != http.StatusForbidden {
		t.Errorf("a page in an admin's browser got %d", got)
	}
	if got := statusOf(t, via(""), "http://"+n.HTTP, "GET /healthz", nil); got != http.StatusBadRequest {
		t.Errorf("without TLS: %d", got)
	}
}

func (s secured) redis(t *testing.T) {
	for name, c := range map[string]struct {
		opts     redis.Options
		get, set string
	}{
		"no TLS":           {redis.Options{Password: s.passwords["admin"]}, "needs TLS|EOF|reset", "needs TLS|EOF|reset"},
		"a guest":          {redis.Options{TLSConfig: s.as(t, "")}, "NOAUTH", "NOAUTH"},
		"a wrong password": {redis.Options{TLSConfig: s.as(t, ""), Password: "guess"}, "WRONGPASS", "WRONGPASS"},
		"a reader's word":  {redis.Options{TLSConfig: s.as(t, ""), Password: s.passwords["read-only"]}, "<nil>", "NOPERM"},
		"a writer's word":  {redis.Options{TLSConfig: s.as(t, ""), Username: "read-write", Password: s.passwords["read-write"]}, "<nil>", "<nil>"},
		"a reader":         {redis.Options{TLSConfig: s.as(t, "read-only")}, "<nil>", "NOPERM"},
		"a writer":         {redis.Options{TLSConfig: s.as(t, "read-write")}, "<nil>", "<nil>"},
	} {
		c.opts.Addr, c.opts.ReadTimeout = s.Node(0).RESP, hangTimeout
		db := redis.NewClient(&c.opts)
		get, set := db.Get(testContext(t), "k").Err(), db.Set(testContext(t), name, "v", 0).Err()
		db.Close()
		if !regexp.MustCompile(c.get).MatchString(fmt.Sprint(get)) || !regexp.MustCompile(c.set).MatchString(fmt.Sprint(set)) {
			t.Errorf("%s: GET gave %v, and SET %v", name, get, set)
		}
	}
}
