package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file has the run whose load comes from many clients.

const (
	// crowdCallers is the least number of callers, so that few clients carry the same load as many.
	crowdCallers = 1000
	// FewClients is the size of the crowd that a large one is compared with.
	FewClients = 4
)

// useCrowd has the workload, which one client has preloaded, go through the spec's clients.
func (r *rig) useCrowd(ctx context.Context) (err error) {
	if r.spec.Clients == 0 {
		return nil
	}
	r.stage(fmt.Sprintf("starting %d clients", r.spec.Clients))
	r.clients, err = load.NewCrowd(ctx, r.spec.Clients, max(r.spec.Clients, crowdCallers), func(ctx context.Context) (c *client.Client, err error) {
		// An application that cannot connect is started again.
		err = retry(ctx, time.Minute, func(ctx context.Context) (err error) {
			c, err = r.dial(ctx)
			return err
		})
		return c, err
	}, r.progress)
	if err == nil {
		r.driver.SendThrough(r.clients)
	}
	return err
}

// dismissCrowd leaves the read-back to the one client that never restarted, so that it is made
// even if the others could not come back. The load must have stopped.
func (r *rig) dismissCrowd() {
	if r.clients != nil {
		r.clients.Close()
		r.clients = nil
		r.driver.SendThrough(load.Native(r.client))
	}
}

// crowd is grow, with all clients restarted once a quarter of the moves are done.
func (r *rig) crowd(ctx context.Context, report *Report) error {
	if r.spec.Clients < 1 {
		return fmt.Errorf("a crowd cannot have %d clients", r.spec.Clients)
	}
	from, began, err := r.steadyToGrow(ctx)
	if err != nil {
		return err
	}
	trips := r.followTrips(ctx)
	report.Figures = Figures{"clients": float64(r.spec.Clients)}
	err = r.growFrom(ctx, report, from, began, func() error {
		if err := r.awaitMoves(ctx, from, leastMoves(len(from.ranges), r.spec.NodesEnd-r.spec.Nodes, r.spec.NodesEnd)/4); err != nil {
			return err
		}
		r.stage("restarting all clients")
		at := time.Now()
		err := r.clients.Restart(ctx)
		report.Figures["restart_at_s"], report.Figures["restart_took_s"] = tally.Round(at.Sub(began).Seconds()), tally.Round(time.Since(at).Seconds())
		return err
	})
	samples, starved := trips()
	if err := errors.Join(starved, err); err != nil {
		return err
	}
	return report.addTrips(samples)
}

// A tripCount is what the clients and the nodes have counted so far. No client tells what it sends
// besides its callers' requests, but that is what the nodes have answered besides.
type tripCount struct {
	at               time.Time
	calls, writes    float64       // Answered, by the callers' count.
	served, unserved float64       // By the nodes'.
	cpu              time.Duration // Of this process, which has the clients and the checks.
}

// followTrips counts every second, until the function that it returns is called. That fails
// if this process ran out of descriptors, which clients in processes of their own would not.
func (r *rig) followTrips(ctx context.Context) func() ([]tripCount, error) {
	ctx, cancel := context.WithCancel(ctx)
	var samples []tripCount
	var starved error
	var running sync.WaitGroup
	running.Go(func() {
		for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = time.Second {
			if count, err := r.countTrips(ctx); err == nil { // A node that is starting has no counts yet.
				samples = append(samples, count)
			} else if errors.Is(err, syscall.EMFILE) {
				starved = errors.New("the clients ran out of file descriptors: raise ulimit -n, or lower --clients")
			}
		}
	})
	return func() ([]tripCount, error) { cancel(); running.Wait(); return samples, starved }
}

func (r *rig) countTrips(ctx context.Context) (c tripCount, err error) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return c, err
	}
	c.cpu = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	c.unserved, err = r.total(ctx, metricUnserved)
	if err != nil {
		return c, err
	}
	// The nodes are asked in turn, so the callers' count is taken on both sides of that.
	reads, writes := r.clients.Answered()
	c.served, err = r.total(ctx, metricServed)
	laterReads, laterWrites := r.clients.Answered()
	c.at, c.calls, c.writes = time.Now(), float64(reads+writes+laterReads+laterWrites)/2, float64(writes+laterWrites)/2
	return c, err
}

// addTrips adds the share of writes that took an extra round trip: until even, and after that if the run went on.
func (r *Report) addTrips(samples []tripCount) error {
	if len(samples) < 2 {
		return fmt.Errorf("the nodes' %s could not be read", metricServed)
	}
	even := 1
	for even < len(samples)-1 && samples[even].at.Unix() < r.Ended {
		even++
	}
	asked, repeated := samples[even].extraSince(samples[0])
	r.Figures["asked_first_percent"], r.Figures["repeated_percent"] = tally.Round(asked), tally.Round(repeated)
	r.Figures["extra_trip_percent"] = tally.Round(asked + repeated)
	r.Figures["load_busy_cores"] = tally.Round(float64(samples[even].cpu-samples[0].cpu) / float64(samples[even].at.Sub(samples[0].at)))
	if later := samples[even:]; len(later) > 2 {
		asked, repeated = later[len(later)-1].extraSince(later[0])
		r.Figures["extra_trip_after_percent"] = tally.Round(asked + repeated)
	}
	return nil
}

// extraSince returns two percentages of the writes. A served request that no caller made is taken for a question that
// a write had to wait for. Attempts that were not served are not counted by kind, so writes get their share of those.
func (c tripCount) extraSince(before tripCount) (asked, repeated float64) {
	calls := c.calls - before.calls
	return 100 * max(0, c.served-before.served-calls) / max(c.writes-before.writes, 1), 100 * (c.unserved - before.unserved) / max(calls, 1)
}

// ReadFewClients returns the report that ends a file of what a crowd of FewClients printed.
func ReadFewClients(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lines, few := strings.Split(strings.TrimSpace(string(text)), "\n"), new(Report)
	if json.Unmarshal([]byte(lines[len(lines)-1]), few) != nil || few.Figures["clients"] != FewClients || few.During.WriteP99Ms == 0 || len(few.Problems) > 0 {
		return nil, fmt.Errorf("%s does not end with the figures of `drover-lab bench crowd --clients %d`", path, FewClients)
	}
	return few, nil
}

// CompareCrowd sets a crowd's write p99 beside that of few clients, if they sent the same load.
func (r *Report) CompareCrowd(few *Report) {
	if r.Figures != nil && few.WritesPerS == r.WritesPerS && few.ReadsPerS == r.ReadsPerS && few.Nodes == r.Nodes && few.TLS == r.TLS {
		r.Figures["p99_over_few_clients"] = tally.Round(r.During.WriteP99Ms / few.During.WriteP99Ms)
	}
}

func (r *Report) judgeCrowd(l *limits) {
	l.atMost("the share of writes that took an extra round trip (%)", r.Figures["extra_trip_percent"], 2)
	ratio := r.Figures["p99_over_few_clients"]
	l.atMost(fmt.Sprintf("write p99 during ÷ that of %d clients", FewClients), ratio, 2)
	if ratio == 0 && r.Figures["clients"] > FewClients {
		l.misses = append(l.misses, fmt.Sprintf("write p99 was not compared with that of the same load from %d clients: see --beside", FewClients))
	}
}
