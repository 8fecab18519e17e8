package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// apart runs a command with a loopback and mounts of its own, so that it meets no other job's ports and leaves no mount behind.
var apart = []string{"unshare", "--net", "--mount", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}

// idly runs a command in the scheduler's idle class, where it loses its core as soon as anything else wants it.
var idly = []string{"chrt", "--idle", "0"}

// hasIdleClass also asks for 2 GiB a core, since with that class more jobs run at once than there are cores for.
func hasIdleClass(cores int) bool {
	return exec.Command(idly[0], slices.Concat(idly[1:], []string{"true"})...).Run() == nil && availableMemory() >= uint64(cores)<<31
}

// availableMemory returns the bytes that the machine has to spare, and no more than a container's limit.
func availableMemory() (available uint64) {
	info, _ := os.ReadFile("/proc/meminfo") // Only Linux has it.
	if match := regexp.MustCompile(`MemAvailable:\s*(\d+) kB`).FindSubmatch(info); match != nil {
		kib, _ := strconv.ParseUint(string(match[1]), 10, 64) // The pattern has checked it.
		available = kib << 10
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(available, limit)
	}
	return available
}

// A machine keeps jobs apart, as far as it can.
type machine struct {
	cores         []int
	pins, isolate bool
	idleClass     bool
	dir           string
	env           []string
	syncs         *syncProbe
}

// newMachine finds out what the machine allows, and says what it does not.
func newMachine(out io.Writer) (m machine, err error) {
	m.cores, m.env, m.syncs = allowedCores(), os.Environ(), &syncProbe{}
	m.pins = exec.Command("taskset", "-c", coreList(m.cores), "true").Run() == nil
	if !m.pins {
		fmt.Fprintln(out, "Jobs get no cores of their own, only a GOMAXPROCS: that takes Linux and taskset.")
	}
	m.isolate = exec.Command(apart[0], slices.Concat(apart[1:], []string{"true"})...).Run() == nil
	if !m.isolate {
		fmt.Fprintln(out, "Jobs share the machine's network: namespaces take Linux, root, unshare and ip.")
	}
	m.idleClass = m.pins && hasIdleClass(len(m.cores))
	if !m.idleClass {
		fmt.Fprintln(out, "Every job holds cores: the idle class takes Linux, chrt and 2 GiB of free memory for each core.")
	}
	m.dir, err = os.MkdirTemp("", "gate")
	if err != nil {
		return m, err
	}
	return m, os.Chmod(m.dir, 0o755) // A test may run a node as another user.
}

// allowedCores returns the cores that this process may use, and no more of them than a container's quota pays for.
func allowedCores() (cores []int) {
	status, _ := os.ReadFile("/proc/self/status") // Only Linux has it.
	spans := fmt.Sprintf("0-%d", runtime.NumCPU()-1)
	if match := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status); match != nil {
		spans = string(match[1])
	}
	for span := range strings.SplitSeq(spans, ",") {
		var first, last int
		fmt.Sscanf(span, "%d-%d", &first, &last) // A single core has no last.
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, core)
		}
	}
	return cores[:min(len(cores), runtime.NumCPU(), runtime.GOMAXPROCS(0))]
}

func coreList(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// run runs a job, and ends whatever it leaves running. It keeps the directory of one that fails.
func (m machine) run(ctx context.Context, j *job, cores []int) (r result) {
	r = result{job: j, cores: cores}
	if ctx.Err() != nil {
		r.err = fmt.Errorf("%w: interrupted", errNotRun)
		return r
	}
	dir, err := os.MkdirTemp(m.dir, "") // The name is short, since a socket's path must be.
	if err != nil {
		r.err = err
		return r
	}
	log, err := os.Create(dir + ".log") // A pipe would stay open for as long as any stray process.
	if err := errors.Join(err, os.Chmod(dir, 0o755)); err != nil {
		r.err = err
		return r
	}
	defer log.Close()

	// The limit is there to end a hang, not to judge speed.
	limit := 25*time.Minute + 3*j.expected*time.Duration(j.cores)/time.Duration(cmp.Or(len(cores), 1))
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("still running after %v", limit))
	defer cancel()
	cmd := m.command(ctx, j, cores)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(cmd.Env, "TMPDIR="+dir, timelimit.Variable+"="+dir+".limits")
	began := time.Now()
	r.err = cmd.Run()
	r.took, r.slowSync = time.Since(began), m.syncs.slowestSince(began)
	if cmd.ProcessState != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // Usually nothing is left.
		r.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		r.written = 512 * int64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Oublock)
	}
	r.output, err = os.ReadFile(log.Name())
	r.uses = slices.Concat(readUses(j.name, dir+".limits"), packageUses(j, r.output), []use{{j.name, "the gate's own", r.took, limit}})
	r.err = errors.Join(r.err, err, context.Cause(ctx))
	if r.err == nil && ranNoTest(r.output) {
		r.err = errors.New("it selects no test")
	}
	if r.err != nil {
		r.dir = dir
		return r
	}
	os.RemoveAll(dir)
	os.Remove(log.Name())
	return r
}

func (m machine) command(ctx context.Context, j *job, cores []int) *exec.Cmd {
	args, env := []string{"bash", "-euo", "pipefail", "-c", j.command}, slices.Clone(m.env)
	if m.isolate && !j.network {
		args = slices.Concat(apart, args)
	}
	switch {
	case len(cores) == 0:
		args = slices.Concat([]string{"taskset", "-c", coreList(m.cores)}, idly, args)
		env = append(env, "GOMAXPROCS="+strconv.Itoa(j.cores)) // That is also how many compilers `go` runs.
	case m.pins:
		args = slices.Concat([]string{"taskset", "-c", coreList(cores)}, args)
	default:
		env = append(env, "GOMAXPROCS="+strconv.Itoa(len(cores)))
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env, cmd.SysProcAttr, cmd.WaitDelay = env, &syscall.SysProcAttr{Setpgid: true}, 5*time.Second
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGQUIT) } // Go programs then print their stacks.
	return cmd
}

// ranNoTest tells whether a job's -run matched nothing, as after a test was renamed. Go counts that as a pass.
func ranNoTest(output []byte) bool {
	return bytes.HasSuffix(output, []byte(" [no tests to run]\n")) || bytes.HasPrefix(output, []byte("testing: warning: no tests to run"))
}
