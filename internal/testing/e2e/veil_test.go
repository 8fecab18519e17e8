package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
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
