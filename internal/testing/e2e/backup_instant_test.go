package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func accountKey(i int) string  { return groupKey(i%groups, i) + "/account" }
func stepKey(group int) string { return groupKey(group, 0) + "/step" }

const accounts = 120

// startBank moves money between accounts in all groups. One more writer raises a key in each group in turn, by plain puts.
func (c cluster) startBank() (stop func()) {
	db := c.dial(c.Nodes()...)
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	var transfers atomic.Int64
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				from, to, amount := []byte(accountKey(rand.IntN(accounts))), []byte(accountKey(rand.IntN(accounts))), 1+rand.Int64N(1000)
				if _, err := db.Commit(ctx, client.If().Then(client.Increment(from, -amount), client.Increment(to, amount))); err == nil {
					transfers.Add(1)
				}
			}
		})
	}
	writers.Go(func() {
		for step := 0; ctx.Err() == nil; {
			if db.Put(ctx, []byte(stepKey(step%groups)), fmt.Append(nil, 1+step/groups)) == nil {
				step++
			}
		}
	})
	stop = func() { cancel(); writers.Wait() }
	c.t.Cleanup(stop)
	eventually(c.t, func() error {
		if n := transfers.Load(); n < accounts {
			return fmt.Errorf("only %d transfers have been made", n)
		}
		return nil
	})
	return stop
}

// mustBalance requires that d be what a bank's keys held at one instant, and removes them from it.
func (d dataset) mustBalance(t *testing.T) {
	t.Helper()
	take := func(key string) int {
		n, _ := strconv.Atoi(d[key])
		delete(d, key)
		return n
	}
	total, used := 0, 0
	for i := range accounts {
		if n := take(accountKey(i)); n != 0 {
			total, used = total+n, used+1
		}
	}
	if total != 0 || used == 0 {
		t.Errorf("%d accounts hold %d in all", used, total)
	}
	var steps []int
	for group := range groups {
		steps = append(steps, -take(stepKey(group)))
	}
	if !slices.IsSorted(steps) || steps[groups-1]-steps[0] > 1 {
		t.Errorf("keys that were raised in turn never held %v together", steps)
	}
}

//gate:race
func TestABackupIsOneInstant(t *testing.T) {
	needsCores(t, 4)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 4}))
	want := c.fill(500, 1000)
	stopBank := c.startBank()
	c.run("backup", "--to", s3URL+"-plain")

	// The second backup outlasts splits and a move, since each node's first part waits for them. The third outlasts a restart.
	disturbed := func(url string, disturb func(writer *localcluster.Node)) string {
		storing, done := make(chan string, 100), make(chan struct{})
		server.Intercept(func(r *http.Request, node string) int {
			if isPart(r, http.MethodPut) {
				storing <- node
				select {
				case <-done:
				case <-t.Context().Done():
				}
			}
			return 0
		})
		defer server.Intercept(nil)
		backup := c.inBackground("backup", "--to", url)
		name := backup.await(t, storing)
		disturb(c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *localcluster.Node) bool { return n.String() == name })])
		close(done)
		return backup.succeeds(t)
	}
	c.run("set", "move-rate", "100KB") // So that most is read afterwards.
	out := disturbed(s3URL+"-moved", func(*localcluster.Node) {
		c.run("set", "move-rate", "auto")
		c.run("split", groupKey(1, 50), groupKey(2, 50), groupKey(4, 50))
		c.pauseMoves() // The planner may be moving that range.
		c.moveLeader(groupKey(2, 50))
		c.run("moves", "resume")
	})
	if strings.Contains(out, "starting again") {
		t.Errorf("splits and a move have started the backup again: %s", out)
	}
	out = disturbed(s3URL+"-restarted", func(writer *localcluster.Node) {
		writer.Kill()
		c.startNodes(writer)
	})
	if !strings.Contains(out, "starting again") {
		t.Errorf("a restart has not started the backup again: %s", out)
	}
	c.run("backup", "--to", s3URL+"-per-key", "--per-key")
	c.prints("not one instant", "restore", "--from", s3URL+"-per-key", "--check")
	stopBank()
	c.Kill()

	for _, name := range []string{"-plain", "-moved", "-restarted"} {
		single := c.another(usingS3(server, localcluster.Options{Nodes: 1}))
		if out := single.run("restore", "--from", s3URL+name); strings.Contains(out, "not one instant") {
			t.Errorf("the restore says: %s", out)
		}
		got := single.contents()
		got.mustBalance(t)
		got.mustEqual(t, want)
		single.Kill()
	}
}
