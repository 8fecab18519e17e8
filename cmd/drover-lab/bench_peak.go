package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/cmd/internal/cli"
	"github.com/drover-kv/drover/internal/testing/bench"
)

func benchPeakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "peak [-- NODE FLAGS]",
		Short: "Saturate 3 nodes, then etcd, and then Valkey, with the same driver",
		Long: `Saturate 3 nodes, then etcd, and then Valkey, with the same driver.

Writes and linearizable reads are measured apart, in a closed loop, from more and more
callers. Each store's best step counts. etcd is built from tools/etcd of the checkout
that this is run in, which takes minutes the first time. Valkey runs as three primaries with
two replicas each, and a write counts once its primary and a replica have synced it.`,
		Example: "  drover-lab bench peak\n  go -C tools/etcd build -o /tmp/etcd . && drover-lab bench peak --short --etcd /tmp/etcd",
	}
	var spec bench.PeakSpec
	flags, plan := cmd.Flags(), &spec.Plan
	flags.Uint64Var(&plan.Seed, "seed", 1, "decides the data and the requests")
	flags.IntVar(&plan.Keys, "keys", 100_000, "how many keys")
	flags.IntVar(&spec.Ranges, "ranges", 1000, "how many ranges")
	flags.IntVar(&plan.Connections, "connections", 24, "connections to each cluster, over all its nodes")
	flags.IntSliceVar(&plan.Callers, "callers", []int{1, 256, 1024, 4096, 16384, 32768}, "requests outstanding in each step")
	flags.DurationVar(&plan.Measure, "for", 20*time.Second, "how long to measure each step, after a quarter as long to warm up")
	short := flags.Bool("short", false, "take about a minute for each store, not counting the build of etcd: 3 s a step")
	flags.StringVar(&spec.Etcd, "etcd", "", "the `program` built from tools/etcd, or \"none\" (default: build it)")
	flags.StringArrayVar(&spec.EtcdFlags, "etcd-flag", nil, "a further flag for each etcd member, as `--name=value`")
	flags.StringVar(&spec.Valkey, "valkey", "", "the `program` valkey-server, or \"none\" (default: the one on the PATH, if any)")
	flags.StringToStringVar(&spec.Settings, "set", nil, "cluster settings, as `name=value`")
	flags.StringVar(&spec.Dir, "dir", "", "an empty `directory` for logs and both stores' data (default: a temporary one)")
	flags.StringVar(&spec.Binary, "binary", "", "the `program` that the nodes run (default: this one)")
	flags.BoolVar(&spec.Profile, "profile", false, "save CPU profiles of each of Drover's steps into --dir")
	jsonOnly := flags.Bool("json", false, "print only the JSON")
	reportOnly := flags.Bool("report-only", false, reportOnlyUsage)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
			return cli.UsageError(cmd, fmt.Errorf("unexpected argument %q", args[0]))
		}
		if *short && !flags.Changed("for") {
			plan.Measure = 3 * time.Second
		}
		plan.WarmUp, spec.NodeFlags = plan.Measure/4, append(ownMachines(spec.Binary), args...)
		if err := plan.Validate(); err != nil {
			return cli.UsageError(cmd, err)
		}
		report, err := runPeak(cmd.Context(), spec)
		if err != nil {
			return err
		}
		report.Commit = cmp.Or(builtFrom(), checkedOut(), "unknown")
		report.Judge()
		if !*jsonOnly {
			report.Print(os.Stdout)
		}
		return errors.Join(cli.PrintJSON(os.Stdout, report), forgiveMisses(report.Err(), *reportOnly))
	}
	return cmd
}

func runPeak(ctx context.Context, spec bench.PeakSpec) (_ *bench.PeakReport, err error) {
	spec.Valkey, err = valkeyProgram(spec.Valkey)
	if err != nil {
		return nil, err
	}
	switch spec.Etcd {
	case "none":
		spec.Etcd = ""
	case "":
		source, err := etcdSource()
		if err != nil {
			return nil, err
		}
		built, err := os.MkdirTemp("", "drover-etcd-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(built)
		fmt.Fprintf(os.Stderr, "Building %s.\n", source)
		spec.Etcd, err = bench.BuildEtcd(ctx, source, built)
		if err != nil {
			return nil, err
		}
	}
	if spec.Dir == "" {
		spec.Dir, err = os.MkdirTemp("", "drover-bench-")
		if err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(os.Stderr, "Logs go to %s.\n", spec.Dir)
	syncDisks()
	progress := bench.NewProgress(os.Stderr)
	defer progress.Close()
	return bench.Peak(ctx, spec, progress.Show)
}

// valkeyProgram returns the path for the flag --valkey, or nothing if Valkey is left out.
func valkeyProgram(flag string) (string, error) {
	if flag == "none" {
		return "", nil
	}
	path, err := exec.LookPath(cmp.Or(flag, "valkey-server"))
	if err != nil && flag == "" {
		fmt.Fprintln(os.Stderr, "Valkey is left out, since valkey-server is not on the PATH.")
		return "", nil
	}
	return path, err
}

// etcdSource finds tools/etcd, here or in a directory above.
func etcdSource() (string, error) {
	dir, err := os.Getwd()
	for ; err == nil; dir = filepath.Dir(dir) {
		source := filepath.Join(dir, "tools", "etcd")
		if _, err := os.Stat(filepath.Join(source, "go.mod")); err == nil {
			return source, nil
		}
		if dir == filepath.Dir(dir) {
			err = errors.New("run this in a checkout of Drover, or give --etcd")
		}
	}
	return "", err
}
