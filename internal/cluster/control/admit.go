package control

import (
	"context"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

const (
	joinInterval = 200 * time.Millisecond
	joinTimeout  = 5 * time.Second
	helloTimeout = time.Second
	initTimeout  = time.Minute
)

// An Application asks for an identity for an empty store.
type Application struct {
	// Token is random, not zero, and on disk before Admit is called, so that a
	// join cut short by a crash yields the same NodeID when it is repeated.
	Token membership.Token
	// Cluster and Retires are set when this store replaces one that was found
	// old or damaged. It will then join no other cluster, and found none.
	Cluster wire.ClusterID
	Retires ranges.NodeID
}

// An Admission is the answer to an Application.
type Admission struct {
	Identity
	// Founder says that `drover init` chose this node, which must now write the
	// first replicas of the system range and the first range.
	Founder bool
}

// A lobby is the state of a node that is waiting to be admitted.
type lobby struct {
	mu       sync.Mutex
	applying *Application
	founding bool // An Init is looking around, or has founded.
	found    chan wire.ClusterID
}

func (l *lobby) init() { l.found = make(chan wire.ClusterID) }

// Admit waits until a cluster on the join list takes this store in, or until
// Init founds one here. It fails only when ctx ends.
func (c *Control) Admit(ctx context.Context, app Application) (Admission, error) {
	c.lobby.mu.Lock()
	c.lobby.applying = &app
	c.lobby.mu.Unlock()

	var complaint string
	for pause := time.Duration(0); ; pause = joinInterval {
		select {
		case <-ctx.Done():
			return Admission{}, ctx.Err()
		case cluster := <-c.lobby.found:
			return Admission{Identity{Cluster: cluster, Node: membership.FirstNode, Token: app.Token}, true}, nil
		case <-time.After(pause):
		}
		r, err := c.apply(ctx, app)
		if err == nil {
			member, _ := r.ByToken(app.Token)
			return Admission{Identity: Identity{Cluster: r.Cluster, Node: member.ID, Token: app.Token}}, nil
		}
		if err.Error() != complaint {
			complaint = err.Error()
			c.cfg.Log.Info("waiting to join a cluster", "reason", complaint)
		}
	}
}

// apply tries once to join through each listed node that is in a cluster.
func (c *Control) apply(ctx context.Context, app Application) (*membership.List, error) {
	err := api.Errorf(api.Unfounded, "no node on the --join list is in a cluster; to found one, run `drover init`")
	request := coordinator.Application{Token: app.Token, Contact: c.cfg.Contact, Retires: app.Retires}
	for addr, hello := range c.greet(ctx, c.cfg.Join) {
		if hello.Node == 0 || (app.Cluster != 0 && hello.Cluster != app.Cluster) {
			continue
		}
		var r *membership.List
		r, err = rpc.Call(ctx, c.rpc, rpc.Peer{Addr: addr}, callRelayJoin, request, joinTimeout)
		if err == nil {
			return r, r.Save(c.cfg.Dir)
		}
	}
	return nil, err
}

// hello says who this node is, whether or not it has been admitted.
func (c *Control) hello() coordinator.Hello {
	h := coordinator.Hello{Run: c.run}
	if id := c.identity.Load(); id != nil {
		h.Cluster, h.Node, h.Token = id.Cluster, id.Node, id.Token
		return h
	}
	c.lobby.mu.Lock()
	defer c.lobby.mu.Unlock()
	if app := c.lobby.applying; app != nil {
		h.Cluster, h.Token, h.Founding = app.Cluster, app.Token, c.lobby.founding
	}
	return h
}

func (c *Control) helloAt(ctx context.Context, addr string) (coordinator.Hello, error) {
	return rpc.Call(ctx, c.rpc, rpc.Peer{Addr: addr}, callHello, rpc.None{}, helloTimeout)
}

// greet returns who answers at each of the addresses, leaving out this node.
func (c *Control) greet(ctx context.Context, addrs []string) map[string]coordinator.Hello {
	var (
		mu     sync.Mutex
		calls  sync.WaitGroup
		hellos = map[string]coordinator.Hello{}
	)
	for _, addr := range addrs {
		calls.Go(func() {
			if h, err := c.helloAt(ctx, addr); err == nil && h.Run != c.run {
				mu.Lock()
				defer mu.Unlock()
				hellos[addr] = h
			}
		})
	}
	calls.Wait()
	return hellos
}
