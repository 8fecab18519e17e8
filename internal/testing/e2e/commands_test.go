package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestDataCommands(t *testing.T) {
	c := start(t, localcluster.Options{})
	for _, k := range []string{"a", "m", "n", "z"} {
		c.run("put", k, "value of "+k)
	}
	file := filepath.Join(t.TempDir(), "keys")
	check(t, os.WriteFile(file, []byte("m\nt\n"), 0o600))
	c.prints("New ranges: 1.", "split", "m")
	c.prints("New ranges: 1.", "split", "--file", file)
	c.prints("value of m\n", "get", "m")
	c.run("del", "m")
	c.refuses("not found", "get", "m")
	for args, want := range map[[3]string]string{
		{"", "", "0"}:   "a\tvalue of a\nn\tvalue of n\nz\tvalue of z\n",
		{"b", "z", "0"}: "n\tvalue of n\n",
		{"", "", "2"}:   "a\tvalue of a\nn\tvalue of n\n",
	} {
		if got := c.run("scan", args[0], args[1], "--limit", args[2]); got != want {
			t.Errorf("scan %q printed %q", args, got)
		}
	}
	if r := c.ranges("--key", "n"); len(r) != 1 || r[0].Start != "m" || r[0].End != "t" || len(c.ranges()) != 3 {
		t.Errorf("ranges: %+v", c.ranges())
	}
	c.prints("(first)", "ranges")
	c.prints("agree", "verify")

	for _, n := range c.Nodes() {
		frontend := redis.NewClient(&redis.Options{Addr: n.RESP})
		defer frontend.Close()
		check(t, frontend.Incr(testContext(t), "visits").Err())
	}
	c.prints("3\n", "get", "visits")
}

func TestOperatorCommands(t *testing.T) {
	c := start(t, localcluster.Options{Nodes: 4})
	c.refuses("already", "init")
	c.prints("healthy", "status")
	c.run("set", "dead-after", "7m")
	c.prints("7m", "set")
	c.refuses("dead-after", "set", "dead-after", "soon")
	c.refuses("colour", "set", "colour", "blue")

	c.wait("--even")
	c.pauseMoves()
	c.prints("paused", "moves")
	r := c.ranges()[0]
	holds := func(n *localcluster.Node) bool {
		return slices.ContainsFunc(c.ranges()[0].Replicas, func(r api.Replica) bool { return r.Node == n.ID() })
	}
	from, to := c.ByID(r.Leader), slices.DeleteFunc(c.Nodes(), holds)[0]
	c.refuses("n9", "move", r.ID.String(), "--from", from.ID().String(), "--to", "n9")
	c.run("move", r.ID.String(), "--from", from.ID().String(), "--to", to.ID().String(), "--wait")
	if holds(from) || !holds(to) {
		t.Errorf("after the move: %+v", c.ranges())
	}
	awaitOutput(t, to, "move-done", "events", "--range", r.ID.String()) // It comes with the leader's next report.
	if _, err := c.Run(testContext(t), "moves", "cancel", r.ID.String()); err == nil {
		t.Error("cancelled a move that had ended")
	}
	c.run("moves", "resume")

	c.run("drain", to.ID().String(), "--wait")
	c.prints("removed", "status")
	if _, err := c.Run(testContext(t), "drain", from.ID().String()); err == nil || holds(to) {
		t.Errorf("draining down to two nodes gave %v, with %+v", err, c.ranges())
	}
	c.run("drain", to.ID().String(), "--undo")
	c.sound()

	for path, want := range map[string]string{
		"/api/status": `"under_replicated":0`, "/api/ranges": `"role":"voter"`, "/readyz": "ok", "/healthz": "ok",
		"/metrics": "drover_log_sync_duration_seconds_bucket", "/debug/pprof/": "goroutine",
	} {
		if got := httpGet(t, from, path); !strings.Contains(got, want) {
			t.Errorf("%s lacks %s: %.200s", path, want, got)
		}
	}
}

func TestReplicasSpreadOverZones(t *testing.T) {
	c := start(t, localcluster.Options{Nodes: 5, Zones: []string{"a", "a", "a", "b", "c"}})
	c.run("split", "g", "m", "t")
	c.wait("--even")
	for _, r := range c.ranges() {
		zones := map[string]bool{}
		for _, replica := range r.Replicas {
			zones[c.ByID(replica.Node).Zone] = true
		}
		if len(zones) != 3 {
			t.Errorf("%+v is in zones %v", r, zones)
		}
	}
}

func TestRangesSplitBySize(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.run("set", "range-size", "1MiB")
	db := c.dial(c.Nodes()...)
	for i := range 64 {
		check(t, db.Put(testContext(t), []byte(key(i)), make([]byte, 64<<10)))
	}
	eventually(t, func() error {
		if list := c.ranges(); len(list) < 4 {
			return fmt.Errorf("4 MiB are in %+v", list)
		}
		return nil
	})
	c.sound()
}

// up runs `drover up` until stop is called with a signal.
func up(t *testing.T, dir string) (addr string, stop func(os.Signal) error) {
	t.Helper()
	cmd := exec.CommandContext(testContext(t), localtest.Binary(t), "up", "--dir", dir, "--free-ports")
	cmd.Stderr = t.Output()
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if _, addr, found := strings.Cut(lines.Text(), "DROVER_ADDR="); found {
			return addr, func(sig os.Signal) error {
				check(t, cmd.Process.Signal(sig))
				return cmd.Wait()
			}
		}
	}
	t.Fatalf("up ended with %v", cmd.Wait())
	return "", nil
}

func TestUpFindsItsDataAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	drover := func(args ...string) string {
		out, err := exec.CommandContext(testContext(t), localtest.Binary(t), args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
		return string(out)
	}
	addr, stop := up(t, dir)
	drover("put", "--addr", addr, "greeting", "hello")
	refuses(t, "in use", "up", "--dir", dir, "--free-ports")
	check(t, stop(os.Interrupt))

	addr, stop = up(t, dir)
	if got := drover("get", "--addr", addr, "greeting"); got != "hello\n" {
		t.Errorf("the second time, it has %q", got)
	}
	_ = stop(os.Kill)
	for i := range 3 { // Its nodes must not outlive it.
		eventually(t, func() error {
			d, err := identity.Open(filepath.Join(dir, fmt.Sprint("node", i+1)))
			if err != nil {
				return err
			}
			return d.Close()
		})
	}
}

func TestNodesAreNamedByIDOrAddress(t *testing.T) {
	c := start(t, localcluster.Options{Nodes: 5})
	c.wait("--even")
	c.pauseMoves()
	nodes, r := c.status().Nodes, c.ranges()[0]
	from := nodes[slices.IndexFunc(nodes, func(n api.Node) bool { return n.ID == r.Leader })]
	to := nodes[slices.IndexFunc(nodes, func(n api.Node) bool {
		return !slices.ContainsFunc(r.Replicas, func(r api.Replica) bool { return r.Node == n.ID })
	})]
	c.prints(fmt.Sprintf("from %v to %v", from.ID, to.ID), "move", r.ID.String(), "--from", from.Addr, "--to", to.Addr, "--wait")
	if got := c.run("events", "--node", nodes[4].Addr); !strings.Contains(got, "joined at "+nodes[4].Addr) || strings.Count(got, "joined") != 1 {
		t.Errorf("the events of %v are:\n%s", nodes[4].ID, got)
	}
	c.run("moves", "resume")

	states := func(want ...api.NodeState) {
		t.Helper()
		if got := c.status().Nodes; got[3].State != want[0] || got[4].State != want[1] {
			t.Errorf("the nodes are %v and %v, not %v", got[3].State, got[4].State, want)
		}
	}
	c.refuses("no node at 127.0.0.1:1", "drain", nodes[3].Addr, "127.0.0.1:1")
	c.refuses("no node n9", "drain", nodes[3].Addr, "n9")
	states(api.Live, api.Live)
	c.run("drain", nodes[3].Addr, nodes[4].ID.String(), "--wait")
	states(api.Removed, api.Removed)
	c.run("drain", nodes[3].ID.String(), nodes[4].Addr, "--undo")
	states(api.Live, api.Live)
}
