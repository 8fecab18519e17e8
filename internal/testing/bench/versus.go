package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/bench/peak"
	"github.com/drover-kv/drover/internal/testing/bench/peak/valkey"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file has the peak run: Drover, etcd and Valkey, each alone on the same cores.

// A PeakSpec is that run. Of its Spec, only what describes the cluster is used.
type PeakSpec struct {
	Spec
	Plan      peak.Plan
	Etcd      string // The program of tools/etcd. Empty leaves etcd out.
	EtcdFlags []string
	Valkey    string // The program valkey-server. Empty leaves Valkey out.
}

// A PeakReport is its outcome.
type PeakReport struct {
	Run    string    `json:"run"`
	Commit string    `json:"commit"`
	Cores  int       `json:"cores"`  // Shared by the servers and the driver.
	Ranges int       `json:"ranges"` // At the end.
	Plan   peak.Plan `json:"plan"`

	Drover *peak.Outcome `json:"drover"`
	Etcd   *peak.Outcome `json:"etcd,omitempty"`
	Valkey *peak.Outcome `json:"valkey,omitempty"`

	// Drover's best step, and that over etcd's.
	WritesPerS     float64 `json:"writes_per_s"`
	ReadsPerS      float64 `json:"reads_per_s"`
	WritesOverEtcd float64 `json:"writes_over_etcd,omitempty"`
	ReadsOverEtcd  float64 `json:"reads_over_etcd,omitempty"`

	// The servers' CPU for a write at each store's best step, and the latency of a lone caller's writes.
	WriteCPUOverValkey float64 `json:"write_cpu_over_valkey,omitempty"`
	LoneP50OverValkey  float64 `json:"lone_write_p50_over_valkey,omitempty"`
	LoneP99OverValkey  float64 `json:"lone_write_p99_over_valkey,omitempty"`

	Problems []string `json:"problems,omitempty"`
	Misses   []string `json:"misses,omitempty"`
}

// Peak does the peak run.
func Peak(ctx context.Context, spec PeakSpec, show func(Frame)) (*PeakReport, error) {
	if err := spec.Plan.Validate(); err != nil {
		return nil, err
	}
	spec.Nodes, spec.NodesEnd, spec.EvenTimeout = peak.Nodes, peak.Nodes, 2*time.Minute
	p := &PeakReport{Run: "peak", Cores: runtime.GOMAXPROCS(0), Plan: spec.Plan}
	report, err := runOnThisMachine(ctx, spec.Spec, show, func(r *rig, ctx context.Context, _ *Report) error {
		return r.saturate(ctx, p)
	})
	if err != nil {
		return nil, err
	}
	p.WritesPerS, p.ReadsPerS = p.Drover.Writes.Best().PerS, p.Drover.Reads.Best().PerS
	p.Problems = append(report.Problems, p.Drover.Problems...)
	if spec.Etcd != "" {
		p.Etcd = p.note(driveEtcd(ctx, spec, show))
	}
	if spec.Valkey != "" {
		p.Valkey = p.note(valkey.Drive(ctx, spec.Valkey, spec.Dir, spec.Plan, func(stage string) { show(Frame{Stage: stage}) }))
	}
	p.compare()
	return p, ctx.Err()
}

// note adds a peer's problems to the report's, and returns its outcome if it has one.
func (p *PeakReport) note(peer *peak.Outcome, err error) *peak.Outcome {
	if err != nil {
		p.Problems = append(p.Problems, err.Error())
		return nil
	}
	for _, problem := range peer.Problems {
		p.Problems = append(p.Problems, peer.Store+": "+problem)
	}
	return peer
}

func (p *PeakReport) compare() {
	if p.Etcd != nil {
		p.WritesOverEtcd = tally.Round(p.WritesPerS / p.Etcd.Writes.Best().PerS)
		p.ReadsOverEtcd = tally.Round(p.ReadsPerS / p.Etcd.Reads.Best().PerS)
	}
	if p.Valkey == nil {
		return
	}
	p.WriteCPUOverValkey = tally.Round(p.Drover.Writes.Best().ServerMicros / p.Valkey.Writes.Best().ServerMicros)
	if ours, theirs := p.Drover.Writes[0], p.Valkey.Writes[0]; ours.Callers == 1 && theirs.PerS > 0 {
		p.LoneP50OverValkey, p.LoneP99OverValkey = tally.Round(ours.P50Ms/theirs.P50Ms), tally.Round(ours.P99Ms/theirs.P99Ms)
	}
}

func (r *rig) saturate(ctx context.Context, p *PeakReport) error {
	if err := cmp.Or(r.configure(ctx, r.spec.Settings), r.split(ctx, p.Plan.SplitKeys(r.spec.Ranges))); err != nil {
		return err
	}
	if _, err := r.settle(ctx, "spreading the ranges"); err != nil {
		return err
	}
	store := peak.Store{Name: "Drover", CPUSeconds: r.counterOfAll(metricCPU)}
	for range p.Plan.Connections / peak.Nodes {
		c, err := client.Dial(ctx, r.cluster.Addrs())
		if err != nil {
			return err
		}
		defer c.Close()
		store.Clients = append(store.Clients, c)
	}
	outcome, err := peak.Drive(ctx, store, p.Plan, func(stage string) {
		r.stage(stage)
		if strings.HasSuffix(stage, " callers") {
			r.profile(ctx, strings.Join(strings.Fields(stage)[1:], "-"), p.Plan.WarmUp, p.Plan.Measure)
		}
	})
	if err != nil {
		return err
	}
	end, err := r.look(ctx)
	p.Drover, p.Ranges = outcome, len(end.ranges)
	return err
}

// counterOfAll returns a function that sums a metric, and fails if any node is down.
func (r *rig) counterOfAll(name string) func(context.Context) (float64, error) {
	return func(ctx context.Context) (sum float64, err error) {
		for _, n := range r.cluster.Nodes() {
			value, err := metric(ctx, n, name)
			if err != nil {
				return 0, err
			}
			sum += value
		}
		return sum, nil
	}
}

func driveEtcd(ctx context.Context, spec PeakSpec, show func(Frame)) (*peak.Outcome, error) {
	plan, err := json.Marshal(spec.Plan)
	if err != nil {
		return nil, err
	}
	var stdout bytes.Buffer
	cmd := exec.CommandContext(ctx, spec.Etcd, append([]string{"drive", spec.Dir, string(plan)}, spec.EtcdFlags...)...)
	stdin, inErr := cmd.StdinPipe()
	stderr, outErr := cmd.StderrPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
		return nil, err
	}
	cmd.Stdout, cmd.Cancel = &stdout, stdin.Close // Upon which it cleans up.
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	last := ""
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		last = lines.Text()
		show(Frame{Stage: last})
	}
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("etcd's half failed: %s (%w)", last, err)
	}
	outcome := new(peak.Outcome)
	return outcome, json.Unmarshal(stdout.Bytes(), outcome)
}

// BuildEtcd builds the module in source, which is tools/etcd, into dir.
func BuildEtcd(ctx context.Context, source, dir string) (program string, err error) {
	// The module must follow when Drover's own requirements rise. That is done
	// to a copy, so that a run leaves the checkout clean.
	for _, name := range []string{"go.mod", "go.sum"} {
		text, err := os.ReadFile(filepath.Join(source, name))
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), text, 0o644)
		}
		if err != nil {
			return "", err
		}
	}
	program = filepath.Join(dir, "etcd")
	cmd := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-mod=mod", "-modfile", filepath.Join(dir, "go.mod"), "-o", program, ".")
	cmd.Dir = source
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w: %s", source, err, out)
	}
	return program, nil
}

// Err returns nil if the run has neither problems nor misses.
func (p *PeakReport) Err() error { return verdict(p.Run, p.Problems, p.Misses) }

// Print writes the report for people.
func (p *PeakReport) Print(w io.Writer) {
	fmt.Fprintf(w, "\npeak at %s, seed %d: %d cores, %d keys of %d bytes, %d connections, %d ranges, %v a step\n\n",
		p.Commit, p.Plan.Seed, p.Cores, p.Plan.Keys, peak.ValueBytes, p.Plan.Connections, p.Ranges, p.Plan.Measure)
	var notes []string
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "\tcallers\tanswers/s\tp50 ms\tp99 ms\tserver CPU-µs/op\tdriver's\tfailed\t\t")
	for _, o := range []*peak.Outcome{p.Drover, p.Etcd, p.Valkey} {
		if o != nil {
			notes = append(notes, printSteps(t, o.Store+" writes", o.Writes)...)
			notes = append(notes, printSteps(t, o.Store+" reads", o.Reads)...)
			notes = append(notes, fmt.Sprintf("%s: %d violations, with every answer checked and all data read back.", o.Store, o.Violations))
		}
	}
	t.Flush()
	fmt.Fprintln(w)
	if p.Etcd != nil {
		fmt.Fprintf(w, "Best against best: %v times etcd's writes, and %v times its linearizable reads.\n", p.WritesOverEtcd, p.ReadsOverEtcd)
	}
	if p.Valkey != nil {
		fmt.Fprintf(w, "Best against best: %v times Valkey's CPU for a write.\n", p.WriteCPUOverValkey)
	}
	if p.LoneP50OverValkey > 0 {
		fmt.Fprintf(w, "A lone caller's writes: %v times Valkey's p50, and %v times its p99.\n", p.LoneP50OverValkey, p.LoneP99OverValkey)
	}
	for _, note := range notes {
		fmt.Fprintln(w, note)
	}
	for _, problem := range p.Problems {
		fmt.Fprintf(w, "PROBLEM: %s\n", problem)
	}
	printMisses(w, p.Misses)
}

func printSteps(w io.Writer, name string, steps peak.Steps) (notes []string) {
	failure := ""
	for _, s := range steps {
		mark := ""
		failure = cmp.Or(failure, s.FirstFailure)
		if s == steps.Best() {
			mark = "best"
		}
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%v\t%v\t%v\t%v\t%d\t%s\t\n", name, s.Callers, s.PerS, tally.Round(s.P50Ms), tally.Round(s.P99Ms),
			tally.Round(s.ServerMicros), tally.Round(s.DriverMicros), s.Failed, mark)
	}
	if !steps.Saturated() {
		notes = append(notes, name+" may not have reached their peak; try more --callers.")
	}
	if failure != "" {
		notes = append(notes, fmt.Sprintf("%s that failed are not among the answers. The first: %s", name, failure))
	}
	return notes
}
