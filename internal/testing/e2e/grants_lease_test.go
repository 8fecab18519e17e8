package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func (s shared) shopAt(n *localcluster.Node) *redis.Client {
	db := redis.NewClient(&redis.Options{Addr: n.RESP, TLSConfig: s.as(s.t, "shop"), MaxRetries: -1, ReadTimeout: hangTimeout})
	s.t.Cleanup(func() { db.Close() })
	return db
}

// The node wakes with nobody to tell it of the withdrawal.
func TestANodeThatMissedAWithdrawalHonoursNoGrant(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	s.run("grant", "shop", "--write", "shop/")
	status, err := s.Admin().Status(ctx)
	check(t, err)
	nodes := slices.DeleteFunc(s.Nodes(), func(n *localcluster.Node) bool { return n.ID() == status.Planner })
	away, other := nodes[0], s.ByID(status.Planner)
	db := s.shopAt(away)
	subscribe := func() error { // It needs no other node.
		listener := db.Subscribe(ctx, "shop/news")
		defer listener.Close()
		_, err := listener.Receive(ctx)
		return err
	}
	eventually(t, func() error { return db.Set(ctx, "shop/1", "early", 0).Err() })

	away.Pause()
	admin := adminOf(s, other)
	var told api.Announced
	eventually(t, func() (err error) { told, err = admin.Grant(ctx, api.Grant{Name: "shop"}); return err })
	if !slices.Contains(told.Unheard, away.ID()) {
		t.Errorf("the command names %v, and not %v", told.Unheard, away.ID())
	}
	other.Kill()
	nodes[1].Kill()
	away.Resume()
	for _, err := range []error{db.Set(ctx, "shop/1", "late", 0).Err(), subscribe()} {
		if got := fmt.Sprint(err); !strings.Contains(got, rights.NotYetKnown) && !strings.HasPrefix(got, "NOPERM") {
			t.Errorf("the node goes by the old grant: %v", err)
		}
	}
}

func adminOf(s shared, n *localcluster.Node) *api.Client {
	c := api.NewClient([]string{n.Listen}, func(ctx context.Context, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, s.Keys().Dialing())
	})
	s.t.Cleanup(c.Close)
	return c
}

// A node that starts has no lease, so its NOPERM shows that it has got one.
func TestGrantsOutlastTheSystemRangeButNotMostNodes(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	s.run("grant", "shop", "--write", "shop/")
	_, err := s.Add(ctx, 2)
	check(t, err)
	s.wait()
	s.run("moves", "pause")
	s.run("set", "merge", "false") // Every node now has the list.
	status, err := s.Admin().Status(ctx)
	check(t, err)
	for _, voter := range status.SystemRange.Replicas[:2] {
		s.ByID(voter.Node).Kill()
	}
	left := slices.DeleteFunc(s.Nodes(), func(n *localcluster.Node) bool { return !n.Running() })
	answers := func(want string) {
		check(t, left[0].Stop(ctx))
		check(t, left[0].Start())
		db := s.shopAt(left[0])
		eventually(t, func() error {
			if got := fmt.Sprint(db.Get(ctx, "billing/1").Err()); !strings.Contains(got, want) {
				return fmt.Errorf("it answers %s", got)
			}
			return nil
		})
	}
	answers(`NOPERM shop may not read the key "billing/1"`)
	left[1].Kill()
	answers(rights.NotYetKnown)
}

// Each request stands for one that has lain in a paused node since before the operator's last command, which alters nothing.
func TestAChangeThatWasHeldUpCannotUndoALaterOne(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	via := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: s.as(t, "admin")}}
	for _, c := range []struct{ path, body, later string }{
		{"grants", `{"name": "shop", "write": ["shop/"]}`, "grant shop --none"},
		{"settings", `{"name": "allow-flush", "value": "true"}`, "set allow-flush false"},
		{"moves/pause", `{"paused": true}`, "moves resume"},
		{"drain", `{"node": 1}`, "drain 1 --undo"},
	} {
		status, err := s.Admin().Status(ctx)
		check(t, err)
		s.run(strings.Fields(c.later)...)
		answer, err := via.Post(fmt.Sprintf("%s/api/%s?after=%d", s.Node(1).URL(), c.path, status.Changes), "application/json", strings.NewReader(c.body))
		check(t, err)
		answer.Body.Close()
		if answer.StatusCode != http.StatusPreconditionFailed {
			t.Errorf("after `drover %s`, %s gets %s", c.later, c.body, answer.Status)
		}
	}
	s.awaitGrants(0)

	errs := make(chan error)
	for i := range 8 { // Operators who overtake each other all succeed.
		go func() {
			_, err := s.Run(ctx, "grant", fmt.Sprint("team", i), "--read", "catalog/")
			errs <- err
		}()
	}
	for range 8 {
		check(t, <-errs)
	}
	s.awaitGrants(8)
}
