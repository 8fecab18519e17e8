package sim

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/recovery"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
	"github.com/drover-kv/drover/internal/kv/store"
)

// recoveryDisk is what a node's directory holds for recoveries. It outlasts the node's processes.
type recoveryDisk struct {
	bar        ranges.Bar
	fences     ranges.Fences
	keptData   map[string]archive
	keptLogs   map[string]*memfs.FS
	recoveries []api.Recovery
}

// An archive is kept data, of which some keys cannot be read in any space.
type archive struct {
	*memengine.Engine
	unreadable ranges.Spans
}

func (a archive) Load() (map[engine.Home][]engine.Record, error) {
	all := map[engine.Home][]engine.Record{}
	return all, a.Engine.Load(func(home engine.Home, records []engine.Record) error { all[home] = records; return nil })
}

func (a archive) Unreadable(_ engine.Space, span ranges.Span) (ranges.Spans, error) {
	return a.unreadable.Within(span), nil
}

func (a archive) Get(space engine.Space, key, buf []byte) ([]byte, bool, error) {
	if a.unreadable.Contains(string(key)) {
		panic("a recovery reads a key that it knows to be unreadable")
	}
	return a.Engine.Get(space, key, buf)
}

func (a archive) Scan(space engine.Space, span ranges.Span, visit func(key, value []byte) bool) error {
	if len(a.unreadable.Within(span)) > 0 {
		panic("a recovery scans keys that it knows to be unreadable")
	}
	return a.Engine.Scan(space, span, visit)
}

func (archive) Close() {}

// A task is a coroutine that stands in for a goroutine of the shipped code.
type task struct {
	yield  func(struct{}) bool
	resume func()
}

var errRunOver = errors.New("the run is over")

// spawn runs f as a task of p, starting in a later event. If p dies, the task is never resumed.
func (p *process) spawn(f func()) {
	c, t := p.c, new(task)
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != errRunOver {
				panic(r)
			}
		}()
		t.yield = yield
		f()
	})
	t.resume = func() {
		c.task = t
		next()
	}
	c.coroutines = append(c.coroutines, func() { c.task = t; stop() })
	p.when(0, t.resume)
}

// suspend stops the running task until start's callback is called, which must be once and in a later event.
func (c *cluster) suspend(start func(resume func())) {
	t := c.task
	start(t.resume)
	if !t.yield(struct{}{}) {
		panic(errRunOver)
	}
}

// A survivor is the recovery.Env and recovery.Host of one process.
type survivor struct{ *process }

// ask is call for a task.
func ask[T any](p *process, to ranges.NodeID, timeout time.Duration, serve func(*process, func(T, error))) (result T, err error) {
	p.c.suspend(func(resume func()) {
		call(p, to, timeout, serve, func(r T, e error) { result, err = r, e; resume() })
	})
	return result, err
}

func (s survivor) nodeAt(addr string) ranges.NodeID {
	return s.c.nodes[slices.IndexFunc(s.c.nodes, func(n *node) bool { return n.id.String() == addr })].id
}

func (s survivor) Hello(_ context.Context, addr string) (coordinator.Hello, error) {
	return ask(s.process, s.nodeAt(addr), time.Second, func(p *process, answer func(coordinator.Hello, error)) {
		answer(coordinator.Hello{Token: membership.Token(p.id), Cluster: p.memberList.Cluster, Node: p.id}, nil)
	})
}

// Call gives up sooner than a real one, which would find its connection reset if the other node died.
// The other node goes on with a call whose caller has gone.
func (s survivor) Call(ctx context.Context, addr string, req recovery.Request, timeout time.Duration) ([]byte, error) {
	if err := s.c.disaster.beforeCall(ctx, req.Method); err != nil {
		return nil, err
	}
	return ask(s.process, s.nodeAt(addr), min(timeout, 30*time.Second), func(p *process, answer func([]byte, error)) {
		if p.survivor == nil {
			p.survivor = recovery.NewSurvivor(survivor{p}, survivor{p})
		}
		p.spawn(func() { answer(p.survivor.Serve(context.Background(), req)) })
	})
}

func (s survivor) Record(_ context.Context, end coordinator.RecoveryEnd) error {
	_, err := ask(s.process, s.control.Planner(), 2*coordinator.SystemTimeout, func(planner *process, answer func(bool, error)) {
		if planner.coordinator() == nil {
			answer(false, errNoPlanner)
			return
		}
		host := planner.control.coordinatorHost
		host.do(func() { answer(true, host.co.RecordRecovery(noWait, end)) })
	})
	return err
}

func (s survivor) Each(n int, f func(int) error) (first error) {
	if n == 0 {
		return nil
	}
	s.c.suspend(func(resume func()) {
		left := n
		for i := range n {
			s.spawn(func() {
				err := f(i)
				first, left = cmp.Or(first, err), left-1
				if left == 0 {
					s.when(0, resume)
				}
			})
		}
	})
	return first
}

func (s survivor) Sleep(ctx context.Context, d time.Duration) error {
	s.c.suspend(func(resume func()) { s.when(s.trueTime(d), resume) })
	return ctx.Err()
}

func (s survivor) OnLoop(ctx context.Context, f func(*store.Store)) error {
	s.c.suspend(func(resume func()) { s.when(s.lag(), resume) })
	return s.onLoop(ctx, 1, func(st *store.Store, _ int) { f(st) })
}

func (s survivor) Self() membership.Member {
	return membership.Member{ID: s.id, Token: membership.Token(s.id), Contact: s.c.contact(s.id)}
}

func (s survivor) Addresses() (addrs []string) {
	for _, m := range s.memberList.Members {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

func (s survivor) UpdateBar(change func(ranges.Bar) (ranges.Bar, error)) (err error) {
	s.bar, err = change(s.bar)
	return err
}

func (s survivor) SaveFences(fences ranges.Fences) (err error) {
	if len(fences) > len(s.fences) {
		s.fences, err = ranges.DecodeFences(fences.Append(nil))
	}
	return err
}

func (s survivor) Kept(wire.ClusterID) (recovery.Kept, error) {
	return recovery.Kept{Data: slices.Sorted(maps.Keys(s.keptData)), Logs: slices.Sorted(maps.Keys(s.keptLogs))}, nil
}

func (s survivor) OpenLog(dir string) (*raftlog.Remains, error) {
	return raftlog.OpenRemains(s.keptLogs[dir], s.c.profile.log)
}

func (s survivor) OpenData(dir string) (recovery.Archive, error) { return s.keptData[dir], nil }
func (s survivor) Cluster() wire.ClusterID                       { return s.memberList.Cluster }
func (s survivor) Members() *membership.List                     { return s.memberList }
func (s survivor) MemberListKey() string                         { return string(systemPrefix) + coordinator.MemberListKey }
func (s survivor) RangeMap() *rangemap.Map                       { return s.control.RangeMap }
func (s survivor) Room() ranges.Room                             { return s.room() }
func (s survivor) Bar() ranges.Bar                               { return s.bar }
func (s survivor) Retired() ranges.NodeID                        { return 0 }

func (s survivor) SaveReport(report api.Recovery) error {
	s.recoveries = append(s.recoveries, report)
	return nil
}

func (s survivor) Report(number ranges.Recovery) (api.Recovery, error) {
	if i := slices.IndexFunc(s.recoveries, func(r api.Recovery) bool { return r.Number == number }); i >= 0 {
		return s.recoveries[i], nil
	}
	return api.Recovery{}, errors.New("there is no such report")
}

func (s survivor) Enrol(context.Context, *membership.List) error {
	return errors.New("a simulated node never waits to join")
}

// unrecorded is a survivor whose command is interrupted once all is rebuilt.
type unrecorded struct{ survivor }

func (s unrecorded) Record(ctx context.Context, end coordinator.RecoveryEnd) error {
	if end.Record.Number != 0 {
		return context.Canceled
	}
	return s.survivor.Record(ctx, end)
}
