package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestTheLastNodeSaysWhatItKnows(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.run("split", "m")
	c.wait()
	if list := c.ranges("--unavailable"); len(list) != 0 {
		t.Errorf("in a healthy cluster, %+v are unavailable", list)
	}
	last, lost := c.Node(0), c.others(c.Node(0))
	db := c.dial(last)
	for _, n := range lost {
		n.Kill()
	}
	eventually(t, func() error {
		if s := c.status(); s.Planner != 0 || s.Unavailable != 3 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})

	for _, n := range c.status().Nodes {
		if survives := n.ID == last.ID(); n.Leaders != 0 || (n.State == api.Live) != survives || (n.DiskTotal > 0) != survives {
			t.Errorf("%+v", n)
		}
	}
	list := c.ranges("--unavailable")
	if len(list) != 2 || list[1].Start != "m" || list[1].Unavailable != "no majority" {
		t.Errorf("unavailable: %+v", list)
	}
	c.prints(lost[0].ID().String()+"(unreachable)", "ranges", "--unavailable")
	c.prints("includes the system range", "status")
	c.prints("no planner", "moves")
	c.prints("lost the planner", "events")

	frontend := redis.NewClient(&redis.Options{Addr: last.RESP, MaxRetries: -1, ReadTimeout: hangTimeout})
	defer frontend.Close()
	eventually(t, func() error {
		db.Start(client.Get([]byte("k")), 5*time.Second, func(client.Result, error) {})
		if err := frontend.Get(testContext(t), "k").Err(); !redis.HasErrorPrefix(err, "TRYAGAIN") {
			t.Fatalf("a read of a range without a majority ended with %v", err)
		}
		var samples []api.Sample
		check(t, json.Unmarshal([]byte(httpGet(t, last, "/api/timeline")), &samples))
		var all api.Failures
		for _, s := range samples {
			all.Add(s.Failures)
		}
		if all.Unavailable == 0 || all.Redis == 0 || samples[0].Node != last.ID() {
			return fmt.Errorf("the timeline of %v has %+v", samples[0].Node, all)
		}
		return nil
	})
	refuses(t, "only "+lost[0].Listen+" was tried", "status", "--addr", lost[0].Listen)
}

// The node is paused throughout its removal, so it returns with all its replicas and an old member list.
//
//gate:race
//gate:disk
func TestAForgottenNodeStaysOut(t *testing.T) {
	needsCores(t, 2)
	t.Run("it wakes as a leader", func(t *testing.T) { wantAForgottenNodeToStayOut(t, (*localcluster.Node).Resume) })
	t.Run("it restarts", func(t *testing.T) {
		wantAForgottenNodeToStayOut(t, func(n *localcluster.Node) { n.Kill(); check(t, n.Start()) })
	})
}

func wantAForgottenNodeToStayOut(t *testing.T, bringBack func(*localcluster.Node)) {
	c := start(t, localcluster.Options{Nodes: 4})
	l := c.load()
	c.wait("--even")
	c.run("set", "dead-after", "3s")
	c.run("set", "forget-after", "1s")
	n := c.ByID(4) // The highest ID is the one most easily given out again.
	n.Pause()
	c.run("drain", n.Listen, "--wait")
	eventually(t, func() error {
		if nodes := c.status().Nodes; len(nodes) != 3 {
			return fmt.Errorf("the nodes are %+v", nodes)
		}
		return nil
	})
	c.run("set", "dead-after", "5m")

	exits := func() {
		t.Helper()
		select {
		case <-n.Exited():
		case <-testContext(t).Done():
			t.Fatal("the forgotten node still runs")
		}
	}
	bringBack(n)
	exits()
	check(t, n.Start())
	exits()
	if log, err := os.ReadFile(n.LogFile); err != nil || !strings.Contains(string(log), "give it an empty --dir") {
		t.Errorf("its log does not say what to do (%v):\n%s", err, log)
	}
	check(t, os.RemoveAll(n.Dir))
	c.startNodes(n)
	if nodes := c.status().Nodes; len(nodes) != 4 || nodes[3].ID != 5 {
		t.Errorf("with an empty directory, the nodes are %+v", nodes)
	}
	l.finish()
}
