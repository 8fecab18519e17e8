package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

const (
	// A node that is not ready this long after its start is counted on anyway,
	// so that one that never gets ready cannot excuse a silent range.
	startGrace = 5 * time.Second

	adminTimeout = 3 * time.Second
)

// A world is the cluster, and the history of what has been done to it. Only one
// goroutine starts and stops nodes; any may look at the scene.
type world struct {
	*runLog
	cluster *localcluster.Cluster
	nodes   []*localcluster.Node
	proxies []*faultinject.Proxy
	trace   *trace

	current atomic.Pointer[scene]
	changes sync.Mutex
	scenes  []scene

	wakeAt [slots]time.Duration // When a pause ends.
	joinAt [slots]time.Duration // When a node that woke cut off is let back in.
	roomAt [slots]time.Duration // When a nearly full disk has room again, or zero.
	ready  [slots]chan struct{} // Closed once the latest process has started.
}

func newWorld(opts Options, dir string) (w *world, err error) {
	w = &world{runLog: &runLog{began: time.Now(), out: cmp.Or(opts.Log, io.Discard)}}
	w.trace = newTrace(w.runLog)
	w.current.Store(new(scene))
	w.cluster, err = localcluster.New(localcluster.Options{
		Binary: opts.Binary, Dir: dir, Nodes: slots, Flags: append([]string{"--memory", "256MiB"}, opts.Flags...), Layout: opts.Layout,
	})
	if err != nil {
		return nil, err
	}
	w.nodes = w.cluster.Nodes()
	for from, n := range w.nodes {
		proxy, err := faultinject.NewProxy(func(addr string) faultinject.Link { return w.link(slot(from), addr) }, w.trace.add)
		if err != nil {
			return nil, errors.Join(err, w.close())
		}
		w.proxies, n.Flags = append(w.proxies, proxy), append(n.Flags, proxy.Flag())
	}
	return w, nil
}

func (w *world) close() error {
	for _, n := range w.cluster.Nodes() {
		if err := n.Misread(); err != nil {
			w.violate(Survives, w.now(), "%v", err)
		}
	}
	err := w.cluster.Close()
	for _, proxy := range w.proxies {
		proxy.Close()
	}
	return err
}

func (w *world) link(from slot, addr string) faultinject.Link {
	s, to := w.scene(), slot(slices.IndexFunc(w.nodes, func(n *localcluster.Node) bool { return n.Listen == addr }))
	if to == noSlot {
		return faultinject.Link{}
	}
	return faultinject.Link{CutOut: s.drops(from, to), CutIn: s.drops(to, from), Lossy: s.lossy}
}

func (w *world) scene() *scene { return w.current.Load() }

// change begins a new scene, unless edit leaves the present one as it is.
func (w *world) change(edit func(*scene)) {
	w.changes.Lock()
	defer w.changes.Unlock()
	s := *w.scene()
	edit(&s)
	if s != *w.scene() {
		s.from = w.now()
		w.scenes = append(w.scenes, s)
		w.current.Store(&s)
	}
}

// set changes the condition of some slots.
func (w *world) set(edit func(*condition), at ...slot) {
	w.change(func(s *scene) {
		for _, i := range at {
			edit(&s.nodes[i])
		}
	})
}

func (w *world) start(ctx context.Context, at ...slot) error {
	w.set(func(c *condition) { c.member, c.running = true, true }, at...)
	for _, i := range at {
		if err := w.nodes[i].Start(); err != nil {
			return err
		}
		ready := make(chan struct{})
		w.ready[i] = ready
		go func() {
			defer close(ready)
			ctx, cancel := context.WithTimeout(ctx, startGrace)
			defer cancel()
			_ = w.nodes[i].WaitReady(ctx) // Either way it counts as started.
		}()
	}
	return nil
}

func (w *world) kill(at ...slot) {
	w.set(func(c *condition) { c.running, c.started, c.paused, c.cutOff = false, false, false, false }, at...)
	var killers sync.WaitGroup
	for _, i := range at {
		killers.Go(w.nodes[i].Kill)
	}
	killers.Wait()
}

// discard ends a node for good, and frees its slot for another.
func (w *world) discard(i slot) error {
	w.kill(i)
	w.set(func(c *condition) { *c = condition{} }, i)
	return os.RemoveAll(w.nodes[i].Dir)
}

func (w *world) setDisk(d faultinject.Disk, at ...slot) {
	w.set(func(c *condition) { c.stalled, c.slow = d.Stalled, d.Delay > 0 }, at...)
	for _, i := range at {
		w.proxies[i].SetDisk(d)
	}
}

// tend does what has come due for each node, and notices what it has done.
func (w *world) tend(ctx context.Context) error {
	for i := range slot(slots) {
		c, n := w.scene().nodes[i], w.nodes[i]
		if w.roomAt[i] != 0 && w.now() >= w.roomAt[i] {
			w.proxies[i].SetRoom(faultinject.Room{})
			w.roomAt[i] = 0
		}
		if !c.running {
			continue
		}
		if !n.Running() {
			// Not even a spoiled disk is an excuse: the node must rejoin unaided.
			w.violate(Survives, w.now(), "%v ended by itself: %s", n, n.LastWords())
			w.note("%v ended by itself: %s", n, n.LastWords())
			w.kill(i)
			if err := w.start(ctx, i); err != nil {
				return err
			}
			clock.Sleep(ctx, time.Second) // It may end again at once.
			continue
		}
		if c.paused && w.now() >= w.wakeAt[i] {
			w.note("%v wakes", n)
			n.Resume()
			c.paused = false
		}
		if id := n.ID(); id != c.id {
			if c.id != 0 && !c.spoiled && !c.leaving {
				w.violate(Survives, w.now(), "%v gave up being %v, though its disk is sound", n, c.id)
			}
			w.note("%v is now %v", n, id)
			c.id = id
		}
		select {
		case <-w.ready[i]:
			c.started = true
		default:
		}
		c.cutOff = c.cutOff && w.now() < w.joinAt[i]
		w.set(func(old *condition) { *old = c }, i)
	}
	return ctx.Err()
}

// await tends the nodes until done, or for at most d, and reports which it was.
func (w *world) await(ctx context.Context, d time.Duration, done func() bool) (bool, error) {
	for end := w.now() + d; ; clock.Sleep(ctx, 50*time.Millisecond) {
		if err := w.tend(ctx); err != nil {
			return false, err
		}
		if ok := done(); ok || w.now() >= end {
			return ok, nil
		}
	}
}

func (w *world) pass(ctx context.Context, d time.Duration) error {
	_, err := w.await(ctx, d, func() bool { return false })
	return err
}

// operate makes an administrative call through any node that should answer.
func (w *world) operate(ctx context.Context, timeout time.Duration, call func(context.Context, api.Cluster) error) error {
	at := w.scene().where(func(c condition) bool {
		c.losesAppends = false // Such a node still answers an operator.
		return c.sound() && !c.cutOff && !c.leaving
	})
	if len(at) == 0 {
		return errors.New("no node is up")
	}
	c := api.NewClient([]string{w.nodes[at[rand.IntN(len(at))]].Listen}, func(ctx context.Context, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, nil)
	})
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, c)
}

// status fails rather than return a stale one.
func (w *world) status(ctx context.Context) (status api.Status, err error) {
	err = w.operate(ctx, adminTimeout, func(ctx context.Context, c api.Cluster) error {
		status, err = c.Status(ctx)
		if err == nil && status.Stale != "" {
			return fmt.Errorf("the status is stale: %s", status.Stale)
		}
		return err
	})
	return status, err
}

func (w *world) names(at []slot) []string {
	names := make([]string, len(at))
	for i, s := range at {
		names[i] = fmt.Sprintf("%v=%v", w.nodes[s], w.scene().nodes[s].id)
	}
	return names
}
