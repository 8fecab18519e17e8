package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// A rest is what a cluster costs while nothing happens.
type rest struct {
	creating     time.Duration // The split alone.
	evening      time.Duration // From then until even.
	cores, bytes float64       // Of all nodes.
	messagesPerS float64
}

// idle measures a cluster with a tenth of its ranges, and then with all.
func (r *rig) idle(ctx context.Context, report *Report) (err error) {
	s := r.spec
	r.layout = workload.Layout{Seed: s.Seed, Ranges: s.Ranges, Depots: s.Ranges}
	all := r.layout.SplitKeys()
	var tenth []string
	for i := 9; i < len(all); i += 10 {
		tenth = append(tenth, all[i])
	}
	if len(tenth) == 0 {
		return errors.New("the run needs more than 10 ranges")
	}
	few, err := r.rest(ctx, tenth)
	if err != nil {
		return err
	}
	many, err := r.rest(ctx, all)
	if err != nil {
		return err
	}
	restart, err := r.timeRestart(ctx)
	if err != nil {
		return err
	}
	nodes := float64(s.Nodes)
	report.Nodes, report.Ranges, report.Even = [2]int{s.Nodes, s.Nodes}, s.Ranges, true
	report.Figures = Figures{
		"create_s":              (few.creating + many.creating).Seconds(),
		"then_even_s":           (few.evening + many.evening).Seconds(),
		"restart_s":             restart.Seconds(),
		"cpu_percent_per_node":  100 * many.cores / nodes,
		"rss_mb_per_node":       many.bytes / mb / nodes,
		"memory_kb_per_replica": (many.bytes - few.bytes) / 1000 / float64(ranges.Copies*(len(all)-len(tenth))),
		"messages_per_s":        many.messagesPerS,
		"messages_over_a_tenth": many.messagesPerS / few.messagesPerS,
	}
	for name, figure := range report.Figures {
		report.Figures[name] = tally.Round(figure)
	}
	return nil
}

func (r *rig) rest(ctx context.Context, splits []string) (rest, error) {
	var m rest
	began := time.Now()
	if err := r.split(ctx, splits); err != nil {
		return m, err
	}
	m.creating = time.Since(began)
	even, err := r.settle(ctx, "spreading the ranges")
	if err != nil {
		return m, err
	}
	m.evening = even.at.Sub(began) - m.creating

	r.followCluster(nil) // Asking for the status would be work too.
	defer r.followCluster(r.admin)
	if err := r.pass(ctx, "coming to rest", r.spec.Before/2); err != nil {
		return m, err
	}
	r.profile(ctx, "idle", 0, r.spec.Before)
	began = time.Now()
	messages, cpu := r.counter(ctx, metricMessages), r.counter(ctx, metricCPU)
	length := time.Since(began) + r.spec.Before
	if err := r.pass(ctx, "at rest", r.spec.Before); err != nil {
		return m, err
	}
	sent, sentErr := messages()
	used, usedErr := cpu()
	memory, memoryErr := r.gauge(ctx, metricMemory)
	for _, bytes := range memory {
		m.bytes += bytes
	}
	m.cores, m.messagesPerS = used/length.Seconds(), sent/length.Seconds()
	return m, cmp.Or(sentErr, usedErr, memoryErr)
}

// timeRestart kills a node, and times it from its start until it is ready and a
// range that it led takes a write.
func (r *rig) timeRestart(ctx context.Context) (time.Duration, error) {
	r.stage("restarting a node")
	v, err := r.look(ctx)
	if err != nil {
		return 0, err
	}
	r.driver, err = load.NewDriver(load.Native(r.client), r.layout, workload.Whole)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.spec.EvenTimeout)
	defer cancel()
	n := r.cluster.ByID(v.ranges[0].Leader)
	n.Kill()
	began := time.Now()
	err = cmp.Or(n.Restart(ctx), r.driver.Touch(ctx, 0))
	return time.Since(began), err
}
