package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// hangTimeout bounds every wait. It is there to end a hang, not to judge speed.
const hangTimeout = 90 * time.Second

func TestMain(m *testing.M) { localtest.Main(m) }

// needsCores, as a test's first line, has .ci/run give the test that many cores of its own: 2 for most,
// and 4 or more for one that loads its nodes fully or judges how long something took. It leaves the test
// out of a plain `go test`, which has ten minutes for this package, also on two cores, unless -run selects it.
func needsCores(t *testing.T, cores int) {
	t.Helper()
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("runs in .ci/run, or if -run selects it")
	}
	if have := runtime.GOMAXPROCS(0); have < cores {
		t.Logf("this test is meant for %d cores, and has %d", cores, have)
	}
}

// A cluster is a local one whose every failure ends the test.
type cluster struct {
	*localcluster.Cluster
	t *testing.T
}

func start(t *testing.T, opts localcluster.Options) cluster {
	t.Helper()
	t.Parallel()
	return cluster{localtest.Start(t, opts), t}
}

func testContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for a state that the cluster reaches by itself.
func eventually(t *testing.T, reached func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := reached()
		if err == nil {
			return
		} else if timelimit.Exceeded(time.Since(began), hangTimeout) {
			t.Fatalf("still, after %v: %v", hangTimeout, err)
		}
	}
}

func (c cluster) run(args ...string) string {
	c.t.Helper()
	began := time.Now()
	out, err := c.Run(testContext(c.t), args...)
	timelimit.Used(time.Since(began), hangTimeout)
	if err != nil {
		c.t.Fatalf("%v\n%s", err, out)
	}
	return out
}

func (c cluster) prints(want string, args ...string) {
	c.t.Helper()
	if out := c.run(args...); !strings.Contains(out, want) {
		c.t.Errorf("%v printed %q, without %q", args, out, want)
	}
}

func (c cluster) refuses(want string, args ...string) {
	c.t.Helper()
	refuses(c.t, want, append([]string{args[0], "--addr", strings.Join(c.Addrs(), ",")}, args[1:]...)...)
}

// refuses checks that a command fails with one line, which holds want.
func refuses(t *testing.T, want string, args ...string) {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(testContext(t), localtest.Binary(t), args...)
	cmd.Stderr = &stderr
	if err := cmd.Run(); err == nil || strings.Count(stderr.String(), "\n") != 1 || !strings.Contains(stderr.String(), want) {
		t.Errorf("%.80v ended with %v and %q; want one line with %q", args, err, &stderr, want)
	}
}

func (c cluster) status() (s api.Status) {
	c.t.Helper()
	check(c.t, json.Unmarshal([]byte(c.run("status", "--json")), &s))
	return s
}

func (c cluster) ranges(args ...string) (list []api.Range) {
	c.t.Helper()
	check(c.t, json.Unmarshal([]byte(c.run(append([]string{"ranges", "--json"}, args...)...)), &list))
	return list
}

func (c cluster) wait(args ...string) {
	c.t.Helper()
	c.run(append([]string{"wait", "--timeout", (hangTimeout - 5*time.Second).String()}, args...)...)
}

// pauseMoves also waits for the moves that have begun, so that replicas are where the test then finds them.
func (c cluster) pauseMoves() {
	c.t.Helper()
	c.run("moves", "pause")
	eventually(c.t, func() error {
		if s := c.status(); s.Moves.Running > 0 || s.Planner == 0 {
			return fmt.Errorf("%d moves are running, and the planner is %v", s.Moves.Running, s.Planner)
		}
		return nil
	})
}

// freeze pauses n, if it runs, and waits until its files can change no more. A thread first ends its system call.
func freeze(t *testing.T, n *localcluster.Node) {
	t.Helper()
	n.Pause()
	eventually(t, func() error {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID()))
		for _, path := range threads {
			if stat, err := os.ReadFile(path); err == nil && !bytes.Contains(stat, []byte(") T ")) {
				return fmt.Errorf("a thread of %v has not stopped: %s", n, stat)
			}
		}
		return nil
	})
	time.Sleep(20 * time.Millisecond) // Only Linux has those files.
}

// sound waits for the cluster to heal, and compares all replicas.
func (c cluster) sound() {
	c.t.Helper()
	c.wait()
	c.run("verify")
}

func (c cluster) startNodes(nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		check(c.t, n.Start())
	}
	for _, n := range nodes {
		check(c.t, n.WaitReady(testContext(c.t)))
	}
}

// leaderOf returns the node that leads the range of key.
func (c cluster) leaderOf(key string) (n *localcluster.Node) {
	c.t.Helper()
	eventually(c.t, func() error {
		if leader := c.ranges("--key", key)[0].Leader; leader != 0 {
			n = c.ByID(leader)
			return nil
		}
		return errors.New("no leader")
	})
	return n
}

// dial returns a client that knows only the given nodes.
func (c cluster) dial(nodes ...*localcluster.Node) *client.Client {
	c.t.Helper()
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Listen)
	}
	db, err := client.Dial(testContext(c.t), addrs, client.WithCerts(c.AdminCerts()))
	check(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

func (c cluster) others(not ...*localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(c.Nodes(), func(n *localcluster.Node) bool { return slices.Contains(not, n) })
}

func httpGet(t *testing.T, n *localcluster.Node, path string) string {
	t.Helper()
	resp, err := (&http.Client{Timeout: hangTimeout}).Get("http://" + n.HTTP + path)
	check(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s, %v: %s", path, resp.Status, err, body)
	}
	return string(body)
}

func metric(t *testing.T, n *localcluster.Node, name string) float64 {
	t.Helper()
	_, rest, _ := strings.Cut(httpGet(t, n, "/metrics"), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		t.Fatalf("%v has no metric %s", n, name)
	}
	return value
}

func key(i int) string { return fmt.Sprintf("key%02d", i) }
