package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/drover-kv/drover/internal/cluster/control"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/server/admin"
)

// How long a life may take to close its files. Not closing them loses nothing.
const (
	closeWait   = 15 * time.Second
	abandonWait = 500 * time.Millisecond // After a failure, when they may never close.
)

// A life is one stretch of a process as one store: it opens its ports, joins if
// it must, proves its disk, and works until it is stopped or something fails.
type life struct {
	cfg      Config
	dir      *identity.Dir
	ports    ports
	quota    *quota.Pool // What clients may take, on all ports together.
	server   *transport.Server
	control  *control.Agent
	operator *control.Operator
	witness  *witness
	redis    *redisDoor
	registry *prometheus.Registry
	unready  atomic.Pointer[string] // Why not; nil when it is ready.
	unfit    atomic.Pointer[error]  // See cannotServe.

	// failed ends with the first error that the life cannot outlast.
	failed context.Context
	fail   context.CancelCauseFunc

	closers []func() error // Run last to first.
}

// live returns nil if the life ended because ctx did.
func live(ctx context.Context, cfg Config, dir *identity.Dir) error {
	witness, err := newWitness(dir, cfg.Log)
	if err != nil {
		return err
	}
	ports, err := cfg.bind()
	if err != nil {
		return err
	}
	l := &life{cfg: cfg, dir: dir, ports: ports, witness: witness, registry: prometheus.NewRegistry()}
	l.failed, l.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	defer l.fail(nil)
	l.notReady("starting")
	l.openPorts()

	working, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.failed, cancel)()
	if err := l.work(working); err != nil && working.Err() == nil {
		l.fail(err)
	}
	wait := closeWait
	if l.failed.Err() != nil {
		wait = abandonWait
	}
	err = l.close(wait)
	return cmp.Or(context.Cause(l.failed), err)
}

func (l *life) work(ctx context.Context) error {
	if err := l.awaitRoom(ctx); err != nil {
		return err
	}
	if err := l.join(ctx); err != nil {
		return err
	}
	l.notReady("checking its disk")
	w, err := l.openWorker(ctx)
	if err != nil {
		return err
	}
	w.start()
	l.unready.Store(nil)
	l.cfg.Log.Info("serving", "version", l.cfg.Version, "node", w.id.Node, "cluster", w.id.Cluster, "boot", w.id.History.Latest().Boot,
		"listen", l.ports.advertised, "resp", l.ports.public(l.ports.resp), "http", l.ports.public(l.ports.http))

	<-ctx.Done()
	l.notReady("stopping")
	if cause := context.Cause(l.failed); cause != nil {
		l.cfg.Log.Error("this store cannot go on", "node", w.id.Node, "reason", cause)
	} else {
		w.transferLeaderships()
	}
	return nil
}

// awaitRoom waits while the disk is too full even to open a store. The ports are open
// meanwhile, so that clients are refused at once and an operator is told why.
func (l *life) awaitRoom(ctx context.Context) error {
	if l.cfg.Platform.exhausted(l.cfg.Dir) {
		l.notReady("waiting for room on its disk")
		l.cfg.Log.Error("the disk is full; this node will start when there is room", "dir", l.cfg.Dir)
	}
	for l.cfg.Platform.exhausted(l.cfg.Dir) {
		if !sleep(ctx, diskInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// openPorts starts all that a node offers before it has a store.
func (l *life) openPorts() {
	l.onClose(l.ports.close)
	l.quota = quota.NewPool(quota.LimitsFor(l.cfg.Memory, descriptorLimit()))
	l.server = transport.NewServer(l.ports.native, l.cfg.Keys.Serving(), l.quota, l.cfg.Log)
	l.onClose(l.closeServer)
	l.control = control.NewAgent(control.Config{
		Dir: l.dir.Path(), Join: l.cfg.Join, Dial: l.dial, Log: l.cfg.Log,
		Contact: membership.Contact{
			Addr: l.ports.advertised, RESP: l.ports.public(l.ports.resp), HTTP: l.ports.public(l.ports.http), Zone: l.cfg.Zone,
		},
	})
	l.operator = control.NewOperator(l.control)
	l.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	l.openHTTP()
	l.openRedis()
}

func (l *life) serveHTTP(listener net.Listener, handler http.Handler) {
	server := admin.NewServer(handler, l.cfg.Log)
	l.spawn(func(ctx context.Context) {
		defer context.AfterFunc(ctx, func() { server.Close() })()
		if err := server.Serve(listener); ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
			l.fail(fmt.Errorf("serve HTTP: %w", err))
		}
	})
}

// closeServer may be called twice, so its error means nothing.
func (l *life) closeServer() { _ = l.server.Close() }

func (l *life) dial(ctx context.Context, addr string) (net.Conn, error) {
	return l.cfg.Platform.Dialer.DialControl(ctx, addr, l.cfg.Keys.Dialing())
}

// join gives the directory an identity if it has none, and takes that on.
func (l *life) join(ctx context.Context) error {
	aside, err := l.dir.SetAside()
	if err != nil {
		return err
	} else if aside != "" {
		l.cfg.Log.Warn("set aside the files of an earlier store; they stay until their room is needed and their ranges have sound copies", "path", aside)
	}
	if id := l.dir.Identity(); id.Node == 0 {
		l.notReady("waiting to join a cluster, or for `drover init`")
		admitted, err := l.control.Join(ctx, control.JoinRequest{Token: membership.Token(id.Token), Cluster: id.Cluster, Retires: id.Retired})
		if err != nil {
			return err
		}
		err = l.dir.Update(func(id *identity.Identity) {
			id.Cluster, id.Node, id.Founder = admitted.Cluster, admitted.Node, admitted.Bootstrap
		})
		if err != nil {
			return err
		}
	}
	id := l.dir.Identity()
	return l.control.SetIdentity(control.Identity{Cluster: id.Cluster, Node: id.Node, Token: membership.Token(id.Token)})
}

func (l *life) notReady(why string) { l.unready.Store(&why) }

func (l *life) ready() error {
	if why := l.unready.Load(); why != nil {
		return errors.New("this node is " + *why)
	}
	return l.cannotServe()
}

func (l *life) onClose(f func()) {
	l.closers = append(l.closers, func() error { f(); return nil })
}

// spawn runs f until its turn comes in closing, or until the result is called.
func (l *life) spawn(f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(l.failed))
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	stop = func() { cancel(); running.Wait() }
	l.onClose(stop)
	return stop
}

func (l *life) close(wait time.Duration) error {
	done := make(chan error, 1)
	go func() {
		var err error
		for _, closer := range slices.Backward(l.closers) {
			err = errors.Join(err, closer())
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-time.After(wait):
		return errors.New("could not close its files in time; the disk may be stalled or full")
	}
}
