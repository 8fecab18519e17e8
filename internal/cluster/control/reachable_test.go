package control

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// A firewall that keeps state refuses new connections, and lets those pass that are open.
func TestAPortThatTakesNoNewConnectionIsUnreachable(t *testing.T) {
	var blocked atomic.Value
	list := &membership.List{Cluster: 7, Version: 9, NextNode: 4}
	var agents []*Agent
	for id := ranges.NodeID(1); id <= 3; id++ {
		server := httptest.NewUnstartedServer(nil)
		contact := membership.Contact{Addr: server.Listener.Addr().String()}
		a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Contact: contact, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == blocked.Load() {
				return nil, errors.New("refused")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}})
		if err := a.SetIdentity(Identity{Cluster: 7, Node: id, Token: membership.Token(id)}); err != nil {
			t.Fatal(err)
		}
		close(a.running)
		server.Config.Handler = a.Handler()
		server.Start()
		defer server.Close()
		agents, list.Members = append(agents, a), append(list.Members, membership.Member{ID: id, Token: membership.Token(id), Contact: contact})
	}
	for _, a := range agents {
		a.members.offer(list)
	}
	// Calls have time limits, so a busy machine may need several tries.
	becomes := func(unreachable bool) bool {
		for range 20 {
			if agents[0].Unreachable(t.Context()) == unreachable {
				return true
			}
		}
		return false
	}
	if !becomes(false) {
		t.Fatal("an open port is called unreachable")
	}
	blocked.Store(agents[0].cfg.Contact.Addr)
	if !becomes(true) {
		t.Error("nothing can connect to the port, and it is still called reachable")
	}
}
