package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestRoutesShowALimitedCredentialNoForeignKey(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	s.run("split", "billing/SECRET-1", "billing/SECRET-2", "zoo/SECRET", "sales/SECRET")
	s.run("grant", "shop", "--write", "shop/", "--read", "catalog/")
	for _, n := range s.Nodes() {
		conn, err := transport.Dial(ctx, n.Listen, s.as(t, "shop"), transport.Identity{})
		check(t, err)
		defer conn.Close()
		locate := func(key string, fresh bool) (routes []ranges.Route) {
			eventually(t, func() error {
				found, err := conn.Locate(ctx, wire.Locate{Key: []byte(key), Limit: 100, Fresh: fresh})
				routes = found.Routes
				if err == nil && len(routes) == 0 {
					return errors.New("no route")
				}
				return err
			})
			return routes
		}
		for _, key := range []string{"", "billing/", "catalog/1", "shop/", "shop/9", "zoo/z"} {
			for _, route := range append(locate(key, false), locate(key, true)...) {
				if span := route.Desc.Span; strings.Contains(span.Start+span.End, "SECRET") {
					t.Errorf("%v shows %q for %q", n, span, key)
				}
			}
			locate(locate(key, true)[0].Desc.Span.Start, false) // A client asks again by a route's start, which may be longer than any key.
		}
		if a, b := locate("billing/A", false)[0].Desc, locate("billing/Z", false)[0].Desc; a.ID != b.ID {
			t.Errorf("%v tells that a range begins between two foreign keys", n)
		}
	}

	r := router.New(router.Config{Seeds: s.Addrs(), TLS: s.as(t, "shop")})
	defer r.Close()
	check(t, r.Warm(ctx))
}

// The client keeps the routes of each grant.
func TestALimitedClientFindsItsKeysAsGrantsAndRangesChange(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	keys := []string{"a/1", "billing/1", "billing/7", "sales/1", "shoo/1", "shop/1", "shop/3", "shop/9", "shop0/1", "zoo/1"}
	for round, step := range []struct{ prefixes, splits string }{
		{"", "billing/5"}, {"shop/", "sales/5"}, {"shop/", "shoo/5 shop/2"}, {"sho billing/", "shoo/7"}, {"shop0 a/", "a/0"}, {"", "shop/4"}, {"s z", "shop/"},
	} {
		grant, prefixes := []string{"grant", "shop"}, strings.Fields(step.prefixes)
		for _, prefix := range prefixes {
			grant = append(grant, "--write", prefix)
		}
		if len(prefixes) == 0 {
			grant = append(grant, "--none")
		}
		for _, command := range [][]string{grant, append([]string{"split"}, strings.Fields(step.splits)...)} {
			s.run(command...)
			for _, key := range keys {
				var want error = client.ErrDenied
				for _, prefix := range prefixes {
					if strings.HasPrefix(key, prefix) {
						want = nil
					}
				}
				if err := s.db.Put(ctx, []byte(key), fmt.Append(nil, round)); !errors.Is(err, want) {
					t.Fatalf("after %q, a write of %s ends with %v", command, key, err)
				}
			}
		}
	}
}

// A reverse scan goes on at the greatest key before a range's start, where the client has an entry from a narrower grant.
func TestALimitedClientScansBackPastAPrefixThatItOnceHad(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	keys := []string{"p/eu/1", "p/china/1", "p/a"}
	s.run("grant", "shop", "--write", "p/eu/")
	eventually(t, func() error { return s.db.Put(ctx, []byte(keys[0]), nil) })
	s.run("split", "p/china/", "p/eu/")
	s.run("grant", "shop", "--write", "p/")
	for _, key := range keys {
		eventually(t, func() error { return s.db.Put(ctx, []byte(key), nil) })
	}
	var got []string
	for pair, err := range s.db.ScanReverse(ctx, []byte("p/"), []byte("p0"), 0) {
		check(t, err)
		got = append(got, string(pair.Key))
	}
	if !slices.Equal(got, keys) {
		t.Errorf("the scan gives %q", got)
	}
	if n, err := s.db.DeleteRange(ctx, []byte("p/"), []byte("p0")); n != 3 || err != nil {
		t.Errorf("it has deleted %d keys: %v", n, err)
	}
}

// A client that has had a veiled route takes no true one, and the last release has only those.
func TestRoutesAreVeiledOnlyOnceNoNodeCanGoBack(t *testing.T) {
	needsCores(t, 2)
	u := startUpgradeFrom(t, localtest.OldBinary(t), localcluster.Options{Nodes: 1, TLS: true})
	u.run("certs", "client", "shop", "--role", "limited", "--ca", u.AuthorityDir())
	u.run("grant", "shop", "--write", "shop/")
	u.install(u.current, u.Nodes()...)
	conn, err := transport.Dial(testContext(t), u.Node(0).Listen, secured{cluster: u.cluster}.as(t, "shop"), transport.Identity{})
	check(t, err)
	defer conn.Close()
	endsAt := func(want string) {
		eventually(t, func() error {
			found, err := conn.Locate(testContext(t), wire.Locate{Key: []byte("shop/1"), Limit: 1})
			if len(found.Routes) == 0 || found.Routes[0].Desc.Span.End != want {
				return fmt.Errorf("the routes are %v: %v", found.Routes, err)
			}
			return nil
		})
	}
	endsAt("")
	u.run("upgrade", "finish")
	endsAt("shop0")
}

func TestARunningClientFindsItsKeysOnceItsRoleIsNoLongerLimited(t *testing.T) {
	needsCores(t, 2)
	if knownbug.Expect(t, "veiled-routes-outlast-their-role", "with its new role") {
		return
	}
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	s.run("certs", "client", "shop", "--role", "limited", "--ca", s.AuthorityDir())
	s.run("certs", "client", "wide", "--role", "read-write", "--ca", s.AuthorityDir())
	s.run("grant", "shop", "--write", "shop/")
	cfg, wide := s.as(t, "shop"), s.as(t, "wide")
	var held atomic.Pointer[tls.Certificate]
	held.Store(&cfg.Certificates[0])
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return held.Load(), nil }
	db, err := client.Dial(testContext(t), s.Addrs(), client.WithTLS(cfg))
	check(t, err)
	defer db.Close()
	check(t, db.Put(testContext(t), []byte("shop/1"), nil))
	held.Store(&wide.Certificates[0])
	check(t, s.Node(0).Restart(testContext(t)))
	s.run("split", "shop/5")
	for _, key := range []string{"zoo/1", "shop/1", "shop/9"} {
		if err := db.Put(testContext(t), []byte(key), nil); err != nil {
			t.Errorf("with its new role, a put of %s gives %v", key, err)
		}
	}
}
