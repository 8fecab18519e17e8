package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// A Frame is how a run stands. One is shown each second, and at each new stage.
type Frame struct {
	Stage       string
	Done, Total int    // Of the stage. Total is zero when nobody knows.
	Waiting     string // What the stage is waiting for.
	Dashboard   string // Its URL, once a cluster of the run's own is up.
	Status      api.Status
	Load        *tally.Window // The last whole second; nil when no load runs.
}

// A monitor follows a run: it shows frames, and keeps the nodes' CPU use.
type monitor struct {
	show func(Frame)
	stop func()

	mu    sync.Mutex
	frame Frame
	admin api.Cluster // Nil while there is no cluster to ask.
	loop  *load.Loop
	cpu   map[int64][]api.Node // By Unix time.
}

func startMonitor(ctx context.Context, show func(Frame)) *monitor {
	ctx, cancel := context.WithCancel(ctx)
	m := &monitor{show: show, cpu: map[int64][]api.Node{}}
	var running sync.WaitGroup
	running.Go(func() {
		// Most answers to the last second are in a fifth of a second later.
		for sleepUntil(ctx, nextSecond().Add(200*time.Millisecond)) == nil {
			m.tick(ctx)
		}
	})
	m.stop = func() { cancel(); running.Wait() }
	return m
}

func (m *monitor) tick(ctx context.Context) {
	m.mu.Lock()
	admin, loop := m.admin, m.loop
	m.mu.Unlock()
	var recent *tally.Window
	if loop != nil {
		recent = new(loop.Recent())
	}
	var status api.Status
	if admin != nil {
		ctx, cancel := context.WithTimeout(ctx, 700*time.Millisecond)
		status, _ = admin.Status(ctx) // The frame keeps the last one that came.
		cancel()
	}
	m.update(func(f *Frame) {
		f.Load = recent
		if status.Nodes != nil {
			f.Status, m.cpu[time.Now().Unix()] = status, status.Nodes
		}
		m.show(*f)
	})
}

func (m *monitor) update(change func(*Frame)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.frame)
}

func (m *monitor) followCluster(admin api.Cluster) { m.update(func(*Frame) { m.admin = admin }) }
func (m *monitor) followLoad(loop *load.Loop)      { m.update(func(*Frame) { m.loop = loop }) }

func (m *monitor) stage(name string) {
	m.update(func(f *Frame) {
		f.Stage, f.Done, f.Total, f.Waiting = name, 0, 0, ""
		m.show(*f)
	})
}

func (m *monitor) progress(done, total int) {
	m.update(func(f *Frame) { f.Done, f.Total = done, total })
}

func (m *monitor) waiting(reason string) { m.update(func(f *Frame) { f.Waiting = reason }) }

// logSyncs returns the longest sync that any node's log reported, by the Unix time at
// which the report was seen. That is up to two seconds after the sync.
func (m *monitor) logSyncs() map[int64]float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	longest := map[int64]float64{}
	for unix, nodes := range m.cpu {
		for _, n := range nodes {
			if n.State == api.Live || n.State == api.Draining {
				longest[unix] = max(longest[unix], n.LongestSyncMs)
			}
		}
	}
	return longest
}

// calledSlow returns how often a node has been seen slow that was not when last seen.
func (m *monitor) calledSlow() (times int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	slow := map[ranges.NodeID]bool{}
	for _, unix := range slices.Sorted(maps.Keys(m.cpu)) {
		for _, n := range m.cpu[unix] {
			if n.Slow && !slow[n.ID] {
				times++
			}
			slow[n.ID] = n.Slow
		}
	}
	return times
}

// pass lets d go by, as a stage.
func (m *monitor) pass(ctx context.Context, stage string, d time.Duration) error {
	m.stage(stage)
	for end := time.Now().Add(d); time.Now().Before(end); {
		m.progress(int((d - time.Until(end)).Seconds()), int(d.Seconds()))
		if !clock.Sleep(ctx, min(time.Until(end), time.Second)) {
			return ctx.Err()
		}
	}
	return nil
}

func nextSecond() time.Time { return time.Now().Truncate(time.Second).Add(time.Second) }

// sleepUntil returns ctx's error if that ends first.
func sleepUntil(ctx context.Context, t time.Time) error {
	if !clock.Sleep(ctx, time.Until(t)) {
		return ctx.Err()
	}
	return nil
}
