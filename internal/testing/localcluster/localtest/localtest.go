// Package localtest gives tests the programs drover and drover-lab, and clusters that run them.
//
// A package that uses it must call Main from its TestMain.
package localtest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/release"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// A program is built at most once, when a test first asks for it.
type program struct {
	name     string
	variable string         // If this variable of the environment is set, it names a build to use instead.
	release  release.Source // Empty for this build.

	once      sync.Once
	dir, path string
	err       error
}

var (
	drover    = program{name: "drover", variable: "DROVER_TEST_BINARY"}
	droverLab = program{name: "drover-lab", variable: "DROVER_TEST_LAB_BINARY"}
	oldDrover = program{name: "drover", variable: "DROVER_TEST_OLD_BINARY", release: release.Of(version.Previous)}

	older sync.Map // Of *program, by release.Source.
)

// Main runs the tests, and then deletes the programs that were built.
func Main(m *testing.M) {
	m.Run()
	os.RemoveAll(drover.dir)
	os.RemoveAll(droverLab.dir)
	os.RemoveAll(oldDrover.dir)
	for _, p := range older.Range {
		os.RemoveAll(p.(*program).dir)
	}
}

// Binary returns the path of drover, built once, with the race detector if
// the test has it. DROVER_TEST_BINARY names one to use instead.
func Binary(t testing.TB) string {
	t.Helper()
	return drover.get(t)
}

// LabBinary is Binary for drover-lab, whose nodes a test needs in order to inject
// faults. DROVER_TEST_LAB_BINARY names one to use instead.
func LabBinary(t testing.TB) string {
	t.Helper()
	return droverLab.get(t)
}

// OldBinary returns the path of drover at version.Previous, and skips the test if there is no source to
// build it from. DROVER_TEST_OLD_BINARY names one to use instead.
func OldBinary(t testing.TB) string {
	t.Helper()
	return oldDrover.get(t)
}

// BinaryAt is OldBinary for a build that is older yet.
func BinaryAt(t testing.TB, source release.Source) string {
	t.Helper()
	p, _ := older.LoadOrStore(source, &program{name: "drover", release: source})
	return p.(*program).get(t)
}

func (p *program) get(t testing.TB) string {
	t.Helper()
	p.once.Do(func() { p.path, p.err = p.build() })
	if errors.Is(p.err, release.ErrNoSource) {
		t.Skip(p.err)
	} else if p.err != nil {
		t.Fatal(p.err)
	}
	return p.path
}

func (p *program) build() (path string, err error) {
	if path := os.Getenv(p.variable); path != "" {
		return path, nil
	}
	p.dir, err = os.MkdirTemp("", "drover-build-")
	if err != nil {
		return "", err
	}
	if p.release != "" {
		return release.Build(context.Background(), p.release, p.name, p.dir)
	}
	path = filepath.Join(p.dir, p.name)
	args := []string{"build", "-buildvcs=false", "-o", path}
	if virtual.DetectsRaces() {
		args = append(args, "-race")
	}
	if out, err := exec.Command("go", append(args, "github.com/drover-kv/drover/cmd/"+p.name)...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", p.name, err, out)
	}
	return path, nil
}

// Start returns a cluster in which every range has all its voters, if it has the nodes
// for that. When the test ends, the cluster is closed, and a node that crashed fails the test.
func Start(t testing.TB, opts localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if opts.Binary == "" {
		opts.Binary = Binary(t)
	}
	opts.Env = append([]string{"GORACE=halt_on_error=1 atexit_sleep_ms=0"}, opts.Env...)
	opts.Flags = append([]string{"--memory", "512MiB"}, opts.Flags...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	defer func(began time.Time) { timelimit.Used(time.Since(began), time.Minute) }(time.Now())
	c, err := localcluster.Start(ctx, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { finish(t, c) })
	if len(c.Nodes()) < ranges.Copies {
		return c
	}
	if err := c.Wait(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}

// showIfHung logs the stacks of a node that runs, but does not even listen. That ends it.
func showIfHung(t testing.TB, n *localcluster.Node) {
	conn, err := net.DialTimeout("tcp", n.Listen, time.Second)
	if err == nil {
		conn.Close()
	} else if pid := n.PID(); pid != 0 && syscall.Kill(pid, syscall.SIGQUIT) == nil {
		select {
		case <-n.Exited():
		case <-time.After(5 * time.Second):
		}
		log, _ := os.ReadFile(n.LogFile)
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // It is gone if the node has obeyed.
		t.Logf("%v was hung:\n%s%s", n, log, status)
	}
}

func finish(t testing.TB, c *localcluster.Cluster) {
	for _, n := range c.Nodes() {
		if t.Failed() {
			showIfHung(t, n)
		}
	}
	c.Kill()
	for _, n := range c.Nodes() {
		if err := n.Crashed(); err != nil {
			t.Error(err)
		}
		if err := n.Misread(); err != nil {
			t.Error(err)
		}
	}
	for _, n := range c.Nodes() {
		if log, err := os.ReadFile(n.LogFile); err == nil && t.Failed() {
			lines := strings.SplitAfter(string(log), "\n")
			from := max(0, len(lines)-60)
			if race := slices.Index(lines, "WARNING: DATA RACE\n"); race >= 0 {
				from = min(from, race)
			}
			t.Logf("the end of %v's log:\n%s", n, strings.Join(lines[from:], ""))
		}
	}
	if err := c.Close(); err != nil {
		t.Error(err)
	}
}
