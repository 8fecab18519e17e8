package control

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/recovery"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/store"
)

// Recover implements api.Cluster.
func (o *Operator) Recover(ctx context.Context, req api.RecoverRequest) (api.Recovery, error) {
	a := o.agent
	a.awaitReminders(ctx)
	report, err := recovery.Run(ctx, recoveryEnv{a}, a.cfg.Contact.Addr, req, time.Now())
	if req.Yes && err != nil {
		a.cfg.Log.Warn("a recovery did not reach its end", "error", err)
	}
	return report, err
}

// recoveryEnv implements recovery.Env.
type recoveryEnv struct{ a *Agent }

func (e recoveryEnv) Hello(ctx context.Context, addr string) (coordinator.Hello, error) {
	return e.a.helloAt(ctx, addr)
}

func (e recoveryEnv) Call(ctx context.Context, addr string, req recovery.Request, timeout time.Duration) (answer []byte, err error) {
	ping := func(ctx context.Context) bool {
		_, err := e.Hello(ctx, addr)
		return err == nil
	}
	err = api.WhileAlive(ctx, addr, ping, func(ctx context.Context) (err error) {
		answer, err = rpc.Call(ctx, e.a.rpc, rpc.Peer{Addr: addr}, callRecover, req, timeout)
		return err
	})
	return answer, err
}

func (e recoveryEnv) Record(ctx context.Context, end coordinator.RecoveryEnd) error {
	_, err := onPlanner(ctx, e.a, callRecovered, end)
	return err
}

func (recoveryEnv) Each(n int, f func(int) error) error {
	var calls errgroup.Group
	for i := range n {
		calls.Go(func() error { return f(i) })
	}
	return calls.Wait()
}

func (recoveryEnv) Sleep(ctx context.Context, d time.Duration) error {
	clock.Sleep(ctx, d)
	return ctx.Err()
}

// recoveryHost implements recovery.Host.
type recoveryHost struct {
	recovery.Disk
	a *Agent
}

func (h recoveryHost) Self() membership.Member {
	hello := h.a.hello()
	return membership.Member{ID: hello.Node, Token: hello.Token, Contact: h.a.cfg.Contact}
}

func (h recoveryHost) Cluster() wire.ClusterID { return h.a.hello().Cluster }

// Members falls back on the list that an earlier store has left in the directory.
func (h recoveryHost) Members() *membership.List {
	if list := h.a.MemberList(); list != nil {
		return list
	}
	if list := h.a.joining.memberList(); list != nil {
		return list
	}
	list, _ := membership.Load(h.a.cfg.Dir) // Without one, the node knows nothing of any cluster.
	return list
}

func (recoveryHost) MemberListKey() string { return coordinator.MemberListKey }

func (h recoveryHost) Addresses() []string {
	addrs := append([]string(nil), h.a.cfg.Join...)
	if list := h.Members(); list != nil {
		for _, m := range list.Members {
			addrs = append(addrs, m.Addr)
		}
	}
	for _, addr := range h.a.members.moved.Range {
		addrs = append(addrs, addr.(string))
	}
	return addrs
}

func (h recoveryHost) RangeMap() *rangemap.Map { return h.a.rangeMap }

func (h recoveryHost) Room() ranges.Room { return h.a.host.Disk().Room }

func (h recoveryHost) Enrol(ctx context.Context, members *membership.List) error {
	ctx, cancel := context.WithTimeout(ctx, 2*joinTimeout)
	defer cancel()
	select {
	case h.a.joining.enrolled <- members:
		return nil
	case <-ctx.Done():
		return api.Errorf(api.Unavailable, "%s no longer waits to join", h.a.cfg.Contact.Addr)
	}
}

func (h recoveryHost) OnLoop(ctx context.Context, f func(*store.Store)) error {
	if err := h.a.ready(); err != nil {
		return api.Errorf(api.Unavailable, "this node is still starting: try again")
	}
	return h.a.onLoop(ctx, f)
}
