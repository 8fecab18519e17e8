package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/cmd/internal/cli"
	"github.com/drover-kv/drover/internal/testing/bench"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/workload"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench RUN",
		GroupID: groupTest,
		Short:   "Measure latency and time until even, with every answer checked",
		Long: `Measure latency and time until even, with every answer checked.

A run starts its own cluster on this machine, and is sized for 32 cores; --scale
makes it smaller. The last line printed is JSON. A run fails if an answer was wrong,
or if it missed one of its limits on latency, stalls, time, moves or failed requests.
With --report-only it lists the limits that it missed, and they do not fail it.

A run first calls sync, and then syncs a page of its own every 10 ms. The report names
the likely cause of each slow second, and series.csv in --dir has every second.

For a cluster of many machines, put a run together from preload, load, watch and report.`,
		Example: "  drover-lab bench grow\n  drover-lab bench grow --short --scale 0.05 --report-only --html grow.html",
		Args:    cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return cli.UsageError(cmd, errors.New("name a run, such as grow"))
		},
	}
	for _, kind := range bench.Kinds() {
		cmd.AddCommand(benchRunCommand(kind))
	}
	cmd.AddCommand(benchPeakCommand(), benchPreloadCommand(), benchLoadCommand(), benchWatchCommand(), benchReportCommand())
	return cmd
}

func benchRunCommand(kind bench.Kind) *cobra.Command {
	cmd := &cobra.Command{Use: kind.Spec.Run + " [-- NODE FLAGS]", Short: kind.Summary}
	flags, spec := cmd.Flags(), kind.Spec
	specFlags(flags, &spec)
	short := flags.Bool("short", false, "end within 8 minutes: at most 3 minutes of moves, and no hold")
	scale := flags.Float64("scale", 1, "multiply the ranges, the data and the rates by this")
	settings := flags.StringToString("set", nil, "cluster settings, as `name=value`")
	var beside string
	runsOwnFlags(cmd, &spec, &beside)
	out := outputFlags(flags)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
			return cli.UsageError(cmd, fmt.Errorf("unexpected argument %q", args[0]))
		}
		if spec.Frontend != "" && spec.Frontend != bench.FrontendNative && spec.Frontend != bench.FrontendRedis {
			return cli.UsageError(cmd, fmt.Errorf("there is no frontend %q", spec.Frontend))
		}
		spec.NewFaultProxy = newFaultProxy
		given := spec
		spec.Scale(*scale)
		if *short {
			spec.Shorten()
		}
		// Lengths of time that were given win over --short.
		for name, restore := range map[string]func(){
			"before": func() { spec.Before = given.Before }, "timeout": func() { spec.EvenTimeout = given.EvenTimeout },
			"hold": func() { spec.Hold = given.Hold }, "linger": func() { spec.Linger = given.Linger },
		} {
			if flags.Changed(name) {
				restore()
			}
		}
		all := map[string]string{}
		maps.Copy(all, spec.Settings)
		maps.Copy(all, *settings)
		spec.NodeFlags, spec.Settings = slices.Concat(given.NodeFlags, ownMachines(spec.Binary), args), all
		var few *bench.Report
		if beside != "" {
			few, err = bench.ReadFewClients(beside)
			if err != nil {
				return err
			}
		}
		if spec.Dir == "" {
			spec.Dir, err = os.MkdirTemp("", "drover-bench-")
			if err != nil {
				return err
			}
		}
		fmt.Fprintf(os.Stderr, "Logs and each second's figures go to %s.\n", spec.Dir)
		syncDisks()
		progress := bench.NewProgress(os.Stderr)
		report, err := bench.Run(cmd.Context(), spec, progress.Show)
		progress.Close()
		if err == nil && few != nil {
			report.CompareCrowd(few)
		}
		return out.print(report, err)
	}
	return cmd
}

// runsOwnFlags adds the flags that only some runs have.
func runsOwnFlags(cmd *cobra.Command, spec *bench.Spec, beside *string) {
	flags := cmd.Flags()
	undisturbedGrowth := spec.NodesEnd > spec.Nodes && spec.Starving.Length == 0 && spec.Clients == 0 && len(spec.Zones) == 0 && spec.Run != "thousand"
	if undisturbedGrowth || spec.Frontend != "" {
		flags.StringVar(&spec.Frontend, "frontend", cmp.Or(spec.Frontend, bench.FrontendNative), "how the load comes in: native or redis")
		cli.Offer(cmd, "frontend", bench.FrontendNative, bench.FrontendRedis)
	}
	if undisturbedGrowth {
		// This shows whether such requests slow the others, and gains no speed. It is off because they are not part of
		// the main job. Turn it on after a change to how large values or scans are served. See journal/decisions/main-job.md.
		flags.BoolVar(&spec.Mix, "mix", false, "add large values, long scans and append-only keys, on ranges of their own and timed apart")
	}
	if s := &spec.Starving; s.Length > 0 {
		flags.StringSliceVar(&s.Faults, "faults", s.Faults, "stopped for so many percent of every 20 ms; syncs of 100 ms; 5% of packets lost")
		flags.StringSliceVar(&s.Victims, "victims", s.Victims, "which kinds of node get each fault in turn")
		flags.DurationVar(&s.Length, "length", s.Length, "how long each fault lasts")
	}
	if s := &spec.Stuttering; s.Share > 0 {
		flags.Float64Var(&s.Share, "share", s.Share, "the part of a core that a node of speed 1 gets")
		flags.Float64SliceVar(&s.Speeds, "speeds", s.Speeds, "the nodes' speeds, which are dealt in turn")
		flags.Float64Var(&s.Spell, "spell", s.Spell, "what is left of a node's share for 1 to 3 s in every 15")
	}
	if spec.Run == "deep" {
		flags.DurationVar(&spec.ReadDelay, "read-delay", 0, "add this to every read of a data file, as a slower disk would")
	}
	if spec.Clients > 0 {
		flags.IntVar(&spec.Clients, "clients", spec.Clients, "how many clients; fewer than 1,000 share 1,000 callers")
		flags.StringVar(beside, "beside", "", fmt.Sprintf("a `file` of what the same run printed with --clients %d, to compare write p99 with", bench.FewClients))
	}
}

// ownMachines returns the flags that have nodes read as they would on machines of their own, if they run this program.
func ownMachines(binary string) []string {
	if binary != "" {
		return nil
	}
	return []string{"--" + faultinject.OwnMachineFlag}
}

// A faultProxy implements bench.FaultProxy.
type faultProxy struct{ *faultinject.Proxy }

func newFaultProxy(isCut func(addr string) bool) (bench.FaultProxy, error) {
	if isCut == nil {
		proxy, err := faultinject.NewProxy(nil, nil)
		return faultProxy{proxy}, err
	}
	proxy, err := faultinject.NewProxy(func(addr string) faultinject.Link {
		cut := isCut(addr)
		return faultinject.Link{CutOut: cut, CutIn: cut, Lossy: true}
	}, func(faultinject.Report) {})
	return faultProxy{proxy}, err
}

func (p faultProxy) DelayDisk(delay time.Duration) { p.SetDisk(faultinject.Disk{Delay: delay}) }

// syncDisks has the kernel write out what other programs have left dirty. It would
// otherwise do so minutes later, in one piece, and stall every log on that disk. This
// stalls the whole machine's disk now, so the demo and the tests leave it out.
func syncDisks() {
	fmt.Fprintln(os.Stderr, "Syncing the disks. Build and copy nothing while the run lasts.")
	unix.Sync()
}

// specFlags binds flags to spec, with what it holds as their defaults.
func specFlags(flags *pflag.FlagSet, spec *bench.Spec) {
	flags.Uint64Var(&spec.Seed, "seed", 1, "decides the data and the requests")
	flags.IntVar(&spec.Nodes, "nodes", spec.Nodes, "nodes at the start")
	if spec.NodesEnd != spec.Nodes {
		flags.IntVar(&spec.NodesEnd, "to", spec.NodesEnd, "nodes at the end")
	}
	flags.IntVar(&spec.Ranges, "ranges", spec.Ranges, "how many ranges")
	if spec.Bytes > 0 {
		flags.Var((*cli.SizeFlag)(&spec.Bytes), "bytes", "how much data")
		rateFlags(flags, &spec.Rates)
	}
	if spec.Counter.Total() > 0 {
		flags.Float64Var(&spec.Counter.Writes, "counter-writes", spec.Counter.Writes, "increments of the busy key a second")
		flags.Float64Var(&spec.Counter.Reads, "counter-reads", spec.Counter.Reads, "reads of the busy key a second")
	}
	flags.DurationVar(&spec.Before, "before", spec.Before, `how long the load runs before anything changes; its last minute is "before"`)
	timingFlags(flags, &spec.Timing)
	flags.StringVar(&spec.Dir, "dir", "", "an empty `directory` for logs, figures and the nodes' data (default: a temporary one)")
	flags.StringVar(&spec.Binary, "binary", "", "the `program` that the nodes run (default: this one)")
	// This measures what TLS costs, and gains no speed. It is off because the main job's figures are without TLS.
	// Turn it on after a change to the transport. See journal/decisions/security.md.
	flags.BoolVar(&spec.TLS, "tls", spec.TLS, "secure every connection, with certificates that are made in --dir")
	if spec.Bytes > 0 && spec.Run != "surge" { // That one divides the cores in its own way.
		flags.IntVar(&spec.LoadCores, "load-cores", runtime.NumCPU()/4, "cores that the load has to itself, on Linux; with 0 it shares all with the nodes")
	}
	flags.BoolVar(&spec.Profile, "profile", false, "save CPU profiles of the nodes and of the load into --dir")
}

func rateFlags(flags *pflag.FlagSet, rates *workload.Rates) {
	flags.Float64Var(&rates.Writes, "writes", rates.Writes, "writes a second")
	flags.Float64Var(&rates.Hot, "hot", rates.Hot, "how many of the writes go to the hot range")
	flags.Float64Var(&rates.Reads, "reads", rates.Reads, "reads a second")
}

func timingFlags(flags *pflag.FlagSet, t *bench.Timing) {
	flags.DurationVar(&t.EvenTimeout, "timeout", t.EvenTimeout, "how long the cluster may take to get even")
	flags.DurationVar(&t.Hold, "hold", t.Hold, "how long it must then stay even")
	flags.DurationVar(&t.Linger, "linger", t.Linger, "how long after that to go on counting moves")
}

// A benchOutput prints reports.
type benchOutput struct {
	jsonOnly   bool
	reportOnly bool
	commit     string
	page       string
}

const reportOnlyUsage = "list missed limits but exit 0, for comparing commits; a wrong answer still fails"

func outputFlags(flags *pflag.FlagSet) *benchOutput {
	out := new(benchOutput)
	flags.BoolVar(&out.jsonOnly, "json", false, "print only the JSON")
	flags.BoolVar(&out.reportOnly, "report-only", false, reportOnlyUsage)
	flags.StringVar(&out.page, "html", "", "also write the report, with charts, to this `file`")
	flags.StringVar(&out.commit, "commit", "", "the commit to name in the report (default: this build's, or else the current directory's)")
	return out
}

func (out *benchOutput) print(report *bench.Report, err error) error {
	if err != nil {
		return err
	}
	report.Commit = out.commit
	if report.Commit == "" {
		report.Commit = cmp.Or(builtFrom(), checkedOut(), "unknown")
	}
	report.Judge()
	if !out.jsonOnly {
		report.Print(os.Stdout)
	}
	if out.page != "" {
		err = report.SavePage(out.page)
	}
	err = errors.Join(cli.PrintJSON(os.Stdout, report), err)
	err = errors.Join(forgiveMisses(report.Err(), out.reportOnly), err)
	switch summary := report.Summary(); {
	case summary == "" || out.jsonOnly:
		return err
	case err != nil:
		fmt.Fprintln(os.Stderr, err)
		return errors.New(summary) // So it is still the last line.
	default:
		fmt.Fprintln(os.Stderr, summary) // Standard output ends with the JSON.
		return nil
	}
}

// forgiveMisses returns a run's verdict, or nil if that is only of missed limits and
// reportOnly is set.
func forgiveMisses(verdict error, reportOnly bool) error {
	if reportOnly && errors.Is(verdict, bench.ErrMissed) {
		return nil
	}
	return verdict
}

// builtFrom returns the commit that this program was built from, if it knows.
func builtFrom() string {
	var commit, dirty string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				commit = s.Value[:min(12, len(s.Value))]
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				dirty = "-dirty"
			}
		}
	}
	return commit + dirty
}

// checkedOut returns the commit of the current directory, if it has one.
func checkedOut() string {
	out, _ := exec.Command("git", "describe", "--always", "--dirty", "--abbrev=12", "--exclude=*").Output()
	return strings.TrimSpace(string(out))
}
