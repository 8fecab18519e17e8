// Package localtest gives tests the drover program, and clusters that run it.
//
// A package that uses it must call Main from its TestMain.
package localtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

var buildDir string

// Main runs the tests, and then deletes the program if one was built.
func Main(m *testing.M) {
	m.Run()
	if buildDir != "" {
		os.RemoveAll(buildDir)
	}
}

var build = sync.OnceValues(func() (path string, err error) {
	if path := os.Getenv("DROVER_TEST_BINARY"); path != "" {
		return path, nil
	}
	buildDir, err = os.MkdirTemp("", "drover-build-")
	if err != nil {
		return "", err
	}
	path = filepath.Join(buildDir, "drover")
	args := []string{"build", "-buildvcs=false", "-o", path}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		args = append(args, "-race")
	}
	if out, err := exec.Command("go", append(args, "github.com/drover-kv/drover/cmd/drover")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build drover: %w\n%s", err, out)
	}
	return path, nil
})

// Binary returns the path of the program, built once, with the race detector if
// the test has it. DROVER_TEST_BINARY names one to use instead.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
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

func finish(t testing.TB, c *localcluster.Cluster) {
	c.Kill()
	for _, n := range c.Nodes() {
		if err := n.Crashed(); err != nil {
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
