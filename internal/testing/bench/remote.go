package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/redisload"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// A Remote is a cluster that someone else runs, and changes. A run on it is made
// of pieces: each load machine does Preload and then Load on its part, one machine
// does Watch, and Merge joins their files. The machines' wall clocks must agree
// to well within a second, since they say which requests were "during".
type Remote struct {
	Admin  api.Cluster
	Dial   api.Dialer // Opens a control connection to any node.
	Client *client.Client
	Show   func(Frame)
	Cuts   int // If over one, Preload makes this many ranges for each that it fills.
}

// A Record is the file that Load or Watch leaves.
type Record struct {
	Load     *load.Result `json:"load,omitempty"`
	Change   *Change      `json:"change,omitempty"`
	Holdings Holdings     `json:"holdings,omitempty"`
	IO       IOSeries     `json:"io,omitempty"` // From the load of part 0.
}

func (r Remote) watcher(ctx context.Context) *watcher {
	return &watcher{monitor: startMonitor(ctx, r.Show), admin: r.Admin, excuseWeak: true}
}

// Preload writes one part of the data. Part 0 first makes the ranges, and every
// part waits for them to spread, which is cheapest while they are empty.
func (r Remote) Preload(ctx context.Context, layout workload.Layout, part workload.Part, timeout time.Duration) error {
	driver, err := load.NewDriver(load.Native(r.Client), layout, part)
	if err != nil {
		return err
	}
	w := r.watcher(ctx)
	defer w.stop()
	if part.Index == 0 && r.Cuts > 1 {
		if err := w.cut(ctx, layout, r.Cuts); err != nil {
			return err
		}
	}
	if part.Index == 0 {
		if err := w.layOut(ctx, layout); err != nil {
			return err
		}
	}
	w.stage("waiting for the ranges to spread")
	wanted := layout.Ranges + (layout.Ranges-2)*max(r.Cuts-1, 0)
	err = retry(ctx, timeout, func(ctx context.Context) error {
		status, err := r.Admin.Status(ctx)
		// Once another part is writing, the cluster may not be even again for long.
		begun := slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Bytes > mb })
		if err == nil && (status.Ranges < wanted || !status.Even && !begun) {
			err = fmt.Errorf("%d of %d ranges; %s", status.Ranges, wanted, status.Uneven)
			w.waiting(err.Error())
		}
		return err
	})
	if err != nil {
		return err
	}
	w.stage("preloading")
	if err := r.Client.Warm(ctx); err != nil {
		return err
	}
	return driver.Preload(ctx, w.progress)
}

// Traffic is what one load machine sends.
type Traffic struct {
	Part   workload.Part
	Rates  workload.Rates // Of all parts together.
	Length time.Duration  // After the warm-up.

	// Redis lists the Redis ports to send through, without TLS. If it is empty, the Go client sends.
	Redis []string
	// Counter is the busy key of hotkey, which joins in for the second half of Length.
	// Only one part may have it, and the cluster must not have seen it before.
	Counter workload.Rates
}

// Load sends the traffic, reads its part back, and writes a Record to path. Closing enough
// ends the load early, and nothing else.
func (r Remote) Load(ctx context.Context, t Traffic, enough <-chan struct{}, path string) (*Report, error) {
	if err := t.Rates.Validate(); err != nil {
		return nil, err
	}
	if err := saveRecord(path, Record{}); err != nil {
		return nil, err // Better now than after the run.
	}
	m := startMonitor(ctx, r.Show)
	defer m.stop()
	m.stage("opening the data")
	if err := r.Client.Warm(ctx); err != nil {
		return nil, err
	}
	report := &Report{Run: "load"}
	send, counter := load.Native(r.Client), load.NewCounter(load.Native(r.Client), t.Counter)
	if len(t.Redis) > 0 {
		pool := redisload.NewPool(hotkeyConnections, pipelineDepth, nil)
		defer pool.Close()
		for _, addr := range t.Redis {
			if err := pool.Add(ctx, addr); err != nil {
				return nil, err
			}
		}
		report.Frontend, send, counter = FrontendRedis, pool, load.NewPipelinedCounter(pool.Pipelines(), t.Counter)
	}
	driver, err := load.Open(ctx, send, t.Part, m.progress)
	if err != nil {
		return nil, err
	}
	loop := driver.Start(t.Rates.Times(1 / float64(t.Part.Of)))
	m.followLoad(loop)
	if t.Part.Index == 0 {
		m.followCluster(r.Admin)
	}
	steadyFrom := time.Now().Add(warmUp).Unix()
	loading, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-enough:
			cancel()
		case <-loading.Done():
		}
	}()
	// A pass fails only by ending early.
	hasCounter := t.Counter != workload.Rates{}
	if hasCounter {
		_ = m.pass(loading, "load", warmUp+t.Length/2)
		report.Run, report.Began = "hotkey", time.Now().Unix()
		counter.Start(uint64(t.Part.Index))
		_ = m.pass(loading, "with the counter", t.Length/2)
		report.Ended = time.Now().Unix()
		counter.Stop()
	} else {
		_ = m.pass(loading, "load", warmUp+t.Length)
	}
	m.followLoad(nil)
	loop.Stop()
	// Other parts end a little later, and this one's read-back would disturb them.
	if t.Part.Of > 1 {
		_ = m.pass(ctx, "letting the other parts finish", warmUp)
	}
	m.stage("reading everything back")
	result := loop.Finish(ctx, filepath.Dir(path), m.progress)
	report.Seed, report.io = result.Layout.Seed, m.ioSeries()
	report.addLoads(steadyFrom, result)
	if hasCounter {
		report.addSide(counter.Finish(ctx, m.progress))
	}
	return report, saveRecord(path, Record{Load: result, IO: report.io})
}

// Watch waits for the number of live nodes to change, follows the cluster until
// it is even with the given number, verifies it, and writes a Record to path.
func (r Remote) Watch(ctx context.Context, nodes int, timing Timing, path string) (*Report, error) {
	if err := saveRecord(path, Record{}); err != nil {
		return nil, err
	}
	w := r.watcher(ctx)
	defer w.stop()
	w.followCluster(r.Admin)
	from, err := w.look(ctx)
	if err != nil {
		return nil, err
	}
	if len(from.live()) == nodes {
		return nil, fmt.Errorf("%d nodes are live already; start watching before they join or drain", nodes)
	}
	traffic := followTraffic(ctx, r.Admin, r.Dial)
	defer traffic.stop()
	w.stage("waiting for a node to join or drain")
	began, err := w.awaitChange(ctx, &from)
	if err != nil {
		return nil, err
	}
	w.stage(fmt.Sprintf("going from %d to %d nodes", len(from.live()), nodes))
	change, err := w.followWithHotMove(ctx, from, began, goal{Timing: timing, live: nodes})
	if err != nil {
		return nil, err
	}
	change.Control = traffic.around(change)
	w.verify(ctx, change)
	return &Report{Run: "watch", Change: *change, Violations: change.Mismatches}, saveRecord(path, Record{Change: change, Holdings: w.holdings()})
}

// awaitChange returns the last time that the cluster was seen with the live nodes
// of from, and keeps from's status and hot range current until then.
func (w *watcher) awaitChange(ctx context.Context, from *view) (time.Time, error) {
	for last := time.Now(); ; {
		asked := time.Now()
		attempt, cancel := context.WithTimeout(ctx, answerIn)
		status, err := w.admin.Status(attempt)
		hot, hotErr := w.hotRange(attempt)
		cancel()
		if err == nil && hotErr == nil && status.Stale == "" {
			// A node that is only slow to answer for a moment is no change.
			if len(members(status)) != len(members(from.status)) {
				return last, nil
			}
			if len(view{status: status}.live()) == len(from.live()) {
				from.status, from.ranges[len(from.ranges)-1] = status, hot
			}
			last = asked
		}
		if !clock.Sleep(ctx, pollEvery) {
			return last, ctx.Err()
		}
	}
}

func members(status api.Status) (nodes []api.Node) {
	for _, n := range status.Nodes {
		if n.State == api.Live || n.State == api.Suspect {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func saveRecord(path string, record Record) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readRecord(path string) (record Record, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err == nil && record.Load == nil && record.Change == nil {
		err = errors.New("the command that wrote it did not finish")
	}
	if err != nil {
		return record, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}

// Merge makes one report from the Records of a run, and writes the merged series
// into dir, if given. Unless began is zero, it and ended replace the watch's times.
func Merge(paths []string, began, ended int64, dir string) (*Report, error) {
	report := new(Report)
	var results []*load.Result
	for _, path := range paths {
		record, err := readRecord(path)
		if err != nil {
			return nil, err
		}
		if record.Holdings != nil {
			report.holdings = record.Holdings
		}
		if record.IO != nil {
			report.io = record.IO
		}
		report.setChange(record.Change)
		if record.Load != nil {
			results = append(results, record.Load)
		}
	}
	from, to, err := commonStretch(results)
	if err != nil {
		return nil, err
	}
	report.Seed, report.Began, report.Ended = results[0].Layout.Seed, cmp.Or(began, report.Began), cmp.Or(ended, report.Ended)
	if report.Began != 0 && (report.Began <= from || report.Ended > to || report.Ended <= report.Began) {
		report.Problems = append(report.Problems, fmt.Sprintf("all parts were under load from %d to %d, but the change ran from %d to %d", from, to, report.Began, report.Ended))
	}
	report.addLoads(from, results...)
	report.Violations += report.Mismatches
	if report.Began == 0 {
		report.Before = mergeSeries(results).Window(from, to)
	}
	if dir != "" {
		err = report.saveSeries(dir)
	}
	return report, err
}

// commonStretch returns the seconds in which all parts were warm and running.
func commonStretch(results []*load.Result) (from, to int64, err error) {
	if len(results) == 0 {
		return 0, 0, errors.New("none of the files is from `drover-lab bench load`")
	}
	parts := map[workload.Part]bool{}
	_, to = results[0].Series.Bounds()
	for _, result := range results {
		if result.Layout != results[0].Layout || result.Part.Of != len(results) || parts[result.Part] {
			return 0, 0, fmt.Errorf("a report needs one file from each of the run's %d parts", result.Part.Of)
		}
		parts[result.Part] = true
		first, end := result.Series.Bounds()
		from, to = max(from, first+int64(warmUp.Seconds())), min(to, end)
	}
	if from >= to {
		return 0, 0, errors.New("the parts never ran at the same time")
	}
	return from, to, nil
}
