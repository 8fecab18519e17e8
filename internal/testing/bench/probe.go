package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The metrics that runs rely on.
const (
	metricCPU       = "process_cpu_seconds_total"
	metricMemory    = "process_resident_memory_bytes"
	metricBudget    = "drover_memory_budget_bytes"
	metricDials     = "drover_dials_total"
	metricElections = "drover_elections_total"
	metricElected   = `drover_replica_events_total{kind="elected"}`
	metricMessages  = "drover_messages_sent_total"
	metricSnapshots = "drover_snapshots_sent_total"
	metricControl   = "drover_control_sent_bytes_total"
	metricServed    = "drover_request_duration_seconds_count"
	metricUnserved  = "drover_requests_unserved_total"
	metricLogBytes  = "drover_log_disk_bytes"
)

func fetch(ctx context.Context, n *localcluster.Node, path string) ([]byte, error) {
	resp, err := n.Get(ctx, path)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%v%s: %s", n, path, resp.Status)
	}
	return io.ReadAll(resp.Body)
}

// metric returns the sum of a metric's series on one node. A missing one is an
// error: read as zero, it would look like a perfect result.
func metric(ctx context.Context, n *localcluster.Node, name string) (sum float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, answerIn)
	defer cancel()
	page, err := fetch(ctx, n, "/metrics")
	if err != nil {
		return 0, err
	}
	series, err := seriesOf(page, name)
	if err != nil {
		return 0, err
	} else if len(series) == 0 {
		return 0, fmt.Errorf("%v has no metric %s", n, name)
	}
	for _, value := range series {
		sum += value
	}
	return sum, nil
}

// seriesOf returns a metric's values by their labels, which are as the page has them, in braces.
func seriesOf(page []byte, name string) (map[string]float64, error) {
	series := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			space := strings.LastIndexByte(line, ' ')
			value, err := strconv.ParseFloat(strings.TrimSpace(line[space+1:]), 64)
			if err != nil {
				return nil, err
			}
			series[line[len(name):space]] = value
		}
	}
	return series, nil
}

// gauge returns a metric of each running node, by its process ID.
func (r *rig) gauge(ctx context.Context, name string) (map[int]float64, error) {
	values := map[int]float64{}
	for _, n := range r.cluster.Nodes() {
		if pid := n.PID(); pid != 0 {
			value, err := metric(ctx, n, name)
			if err != nil {
				return nil, err
			}
			values[pid] = value
		}
	}
	return values, nil
}

// total returns the sum of a metric over all running nodes.
func (r *rig) total(ctx context.Context, name string) (sum float64, err error) {
	values, err := r.gauge(ctx, name)
	for _, value := range values {
		sum += value
	}
	return sum, err
}

// counter starts counting, and returns a function that tells how much a metric
// has grown, over all nodes then running.
func (r *rig) counter(ctx context.Context, name string) func() (float64, error) {
	start, err := r.gauge(ctx, name)
	return func() (grown float64, _ error) {
		if err != nil {
			return 0, err
		}
		now, err := r.gauge(ctx, name)
		for pid, value := range now {
			grown += value - start[pid]
		}
		return grown, err
	}
}

// peak samples a metric until ctx ends, and returns a function that then tells
// the most that any node showed.
func (r *rig) peak(ctx context.Context, name string) func() (float64, error) {
	var most float64
	done := make(chan error, 1)
	go func() {
		for {
			values, err := r.gauge(context.WithoutCancel(ctx), name)
			for _, value := range values {
				most = max(most, value)
			}
			if err != nil || !clock.Sleep(ctx, time.Second) {
				done <- err
				return
			}
		}
	}()
	return func() (float64, error) { err := <-done; return most, err }
}

// profile saves CPU profiles of every node and of this process,
// if the spec asks for them. A profile that fails leaves the reason in its place.
func (r *rig) profile(ctx context.Context, stage string, after, longest time.Duration) {
	if !r.spec.Profile {
		return
	}
	length := max(time.Second, min(longest-time.Second, 15*time.Second))
	save := func(name string, take func() ([]byte, error)) {
		r.profiles.Go(func() {
			if !clock.Sleep(ctx, after) {
				return
			}
			path := filepath.Join(r.spec.Dir, name+"-"+stage+".pprof")
			profile, err := take()
			if err != nil {
				path, profile = path+".failed", []byte(err.Error())
			}
			_ = os.WriteFile(path, profile, 0o644) // The run's figures stand without it.
		})
	}
	for _, n := range r.cluster.Nodes() {
		save(n.String(), func() ([]byte, error) {
			return fetch(ctx, n, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()))
		})
	}
	save("bench", func() ([]byte, error) {
		var profile bytes.Buffer
		if err := pprof.StartCPUProfile(&profile); err != nil {
			return nil, err
		}
		clock.Sleep(ctx, length)
		pprof.StopCPUProfile()
		return profile.Bytes(), ctx.Err()
	})
}
