package control

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/control/coordinator"
	"github.com/drover-kv/drover/internal/control/roster"
	"github.com/drover-kv/drover/internal/control/rpc"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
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
	Token roster.Token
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

// A door is the state of a node that is waiting to be admitted.
type door struct {
	mu       sync.Mutex
	applying *Application
	founding bool // An Init is looking around, or has founded.
	found    chan wire.ClusterID
}

func (d *door) init() { d.found = make(chan wire.ClusterID) }

// Admit waits until a cluster on the join list takes this store in, or until
// Init founds one here. It fails only when ctx ends.
func (c *Control) Admit(ctx context.Context, app Application) (Admission, error) {
	c.door.mu.Lock()
	c.door.applying = &app
	c.door.mu.Unlock()

	var complaint string
	for pause := time.Duration(0); ; pause = joinInterval {
		select {
		case <-ctx.Done():
			return Admission{}, ctx.Err()
		case cluster := <-c.door.found:
			return Admission{Identity{Cluster: cluster, Node: roster.FirstNode, Token: app.Token}, true}, nil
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
func (c *Control) apply(ctx context.Context, app Application) (*roster.Roster, error) {
	err := api.Errorf(api.Unfounded, "no node on the --join list is in a cluster; to found one, run `drover init`")
	request := coordinator.Application{Token: app.Token, Contact: c.cfg.Contact, Retires: app.Retires}
	for addr, hello := range c.greet(ctx, c.cfg.Join) {
		if hello.Node == 0 || (app.Cluster != 0 && hello.Cluster != app.Cluster) {
			continue
		}
		var r *roster.Roster
		if r, err = rpc.Call(ctx, c.rpc, rpc.Peer{Addr: addr}, callRelayJoin, request, joinTimeout); err == nil {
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
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	if app := c.door.applying; app != nil {
		h.Cluster, h.Token, h.Founding = app.Cluster, app.Token, c.door.founding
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

// Init implements api.Cluster. It usually follows right after the nodes' start, so it
// gives this one and the others a while to read their disks.
func (c *Control) Init(ctx context.Context) (api.Founded, error) {
	for began := time.Now(); c.hello().Token == 0 && time.Since(began) < joinTimeout && sleep(ctx, pollInterval); {
	}
	if err := c.claimFounding(); err != nil {
		return api.Founded{}, err
	}
	others, err := c.found(ctx)
	if err != nil {
		c.door.mu.Lock()
		defer c.door.mu.Unlock()
		c.door.founding = false
		return api.Founded{}, err
	}
	return c.awaitFounders(ctx, others)
}

// claimFounding is done before looking around. So of two Inits at once on nodes
// that list each other, at least one sees the other and gives up.
func (c *Control) claimFounding() error {
	const founded = "this node already belongs to cluster %v: init is needed only once"
	if id := c.identity.Load(); id != nil {
		return api.Errorf(api.Refused, founded, id.Cluster)
	}
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	switch {
	case c.door.applying == nil:
		return api.Errorf(api.Unavailable, "this node is still starting: try again")
	case c.door.applying.Cluster != 0:
		return api.Errorf(api.Refused, founded, c.door.applying.Cluster)
	case c.door.founding:
		return api.Errorf(api.Refused, "this node is already founding a cluster: see `drover status`")
	}
	c.door.founding = true
	return nil
}

// found hands Admit a new cluster, and returns the other nodes that are up.
func (c *Control) found(ctx context.Context) (others map[roster.Token]bool, err error) {
	others = map[roster.Token]bool{}
	for addr, h := range c.greetStarted(ctx) {
		switch {
		case h.Cluster != 0:
			return nil, api.Errorf(api.Refused, "%s already belongs to cluster %v, and this node will join it: init is needed only once", addr, h.Cluster)
		case h.Founding:
			return nil, api.Errorf(api.Refused, "%s is founding a cluster too: run init on one node only", addr)
		case h.Token == 0:
			return nil, api.Errorf(api.Unavailable, "%s is still starting, and may belong to a cluster: try again", addr)
		}
		others[h.Token] = true
	}
	select {
	case c.door.found <- wire.ClusterID(rand.Uint64() | 1):
		return others, nil
	case <-time.After(joinTimeout):
		return nil, api.Errorf(api.Refused, "this node is joining a cluster: see `drover status`")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// greetStarted greets the join list, again and again while some are still starting.
func (c *Control) greetStarted(ctx context.Context) map[string]coordinator.Hello {
	for began := time.Now(); ; {
		hellos, starting := c.greet(ctx, c.cfg.Join), false
		for _, h := range hellos {
			starting = starting || h.Token == 0
		}
		if !starting || time.Since(began) > joinTimeout || !sleep(ctx, pollInterval) {
			return hellos
		}
	}
}

// awaitFounders waits for the other nodes to join and to take their replicas.
func (c *Control) awaitFounders(ctx context.Context, others map[roster.Token]bool) (api.Founded, error) {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	for sleep(ctx, pollInterval) {
		s, err := c.Status(ctx)
		if err != nil || s.Stale != "" || s.Ranges == 0 || s.Unavailable > 0 {
			continue
		}
		r := c.Roster()
		for token := range others {
			if _, joined := r.ByToken(token); joined {
				delete(others, token)
			}
		}
		if len(others) == 0 && len(s.Nodes) == len(r.Members) && (s.Settled() || len(s.Nodes) < ranges.Copies) {
			return api.Founded{Cluster: s.Cluster, Nodes: len(s.Nodes)}, nil
		}
	}
	return api.Founded{}, api.Errorf(api.Refused, "the cluster was founded, but its nodes have not all joined and taken their replicas: see `drover status` and their logs")
}
