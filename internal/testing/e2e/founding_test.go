package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The third node answers that it has no cluster, and then cannot join, since it advertises a port that is not its own.
func TestANewClusterServesOnlyWithThreeVoters(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.Kill()
	elsewhere, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer elsewhere.Close()
	third := c.Node(2)
	third.Flags = []string{"--advertise", elsewhere.Addr().String()}
	c.startEmpty(c.Nodes()...)
	founding := c.inBackground("init")
	eventually(t, func() error {
		out, err := c.Node(0).Run(testContext(t), "ranges", "--json")
		if err == nil && strings.Count(out, `"voter"`) != 2 {
			err = fmt.Errorf("the ranges are %s", out)
		}
		return err
	})
	founding.kill()

	for range 2 { // The second time, the range knows only what it has stored.
		c.refusesClients("k", "the cluster is new")
		for _, n := range c.others(third) {
			resp, err := n.Get(testContext(t), "/readyz")
			check(t, err)
			resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				t.Errorf("%v is ready", n)
			}
			n.Kill()
			check(t, n.Start())
		}
		eventually(t, func() error {
			if s := c.status(); s.Planner == 0 || s.Stale != "" || s.Unavailable > 0 {
				return fmt.Errorf("the status is %+v", s)
			}
			return nil
		})
		c.prints("refuses clients until its data has 3 copies", "status")
		c.refuses("short of replicas", "wait", "--timeout", "1s")
	}

	third.Kill()
	third.Flags = nil
	check(t, third.Start())
	db := c.dial(c.Nodes()...)
	eventually(t, func() error { return db.Put(testContext(t), []byte("k"), []byte("v")) })
	c.Node(0).Kill() // The first write outlives the node that founded the cluster, and so does the system range.
	eventually(t, func() error { _, err := third.Run(testContext(t), "set", "dead-after", "10m"); return err })
	c.prints("v", "get", "k")
}

func TestAClusterOfTwoServesWithBothAsVoters(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 2})
	if replicas := c.ranges()[0].Replicas; len(replicas) != 2 || replicas[0].Role != "voter" || replicas[1].Role != "voter" {
		t.Errorf("init has returned with the replicas %+v", replicas)
	}
	c.run("put", "k", "v")
}

// All the nodes on the --join list are replaced, and only the cluster's later nodes know of it.
func TestNodesThatAClusterLooksForFoundNoOther(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	listed := c.Nodes()
	join := []string{"--join", strings.Join(c.Addrs(), ",")}
	later, err := c.Add(testContext(t), 2)
	check(t, err)
	c.wait()
	for _, n := range listed {
		n.Kill()
		n.Flags = join
		check(t, os.Remove(n.LogFile))
	}
	c.startEmpty(listed...)
	for _, n := range listed {
		eventually(t, func() error {
			log, err := os.ReadFile(n.LogFile)
			if strings.Contains(string(log), "drover init") {
				t.Fatalf("%v advises init:\n%s", n, log)
			}
			if !strings.Contains(string(log), "has called") {
				return fmt.Errorf("%v has logged %s, %v", n, log, err)
			}
			return nil
		})
	}
	out, err := listed[0].Run(testContext(t), "init")
	if err == nil || !strings.Contains(err.Error(), later[0].Listen) && !strings.Contains(err.Error(), later[1].Listen) {
		t.Errorf("init printed %q, and ended with %v", out, err)
	}
}

// A script starts the first node, which has no list and has lost its directory, and runs init at once.
func TestInitRightAfterAStartFoundsNoSecondCluster(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	first := c.Node(0)
	_, err := c.Add(testContext(t), 2)
	check(t, err)
	c.wait()
	first.Kill()
	first.Flags = []string{"--join", first.Listen}
	c.startEmpty(first)
	if out, err := first.Run(testContext(t), "init"); err == nil || !strings.Contains(err.Error(), "there is a cluster already") {
		t.Errorf("init printed %q, and ended with %v", out, err)
	}
}

func TestAClientRefusesASecondClusterAtTheSameAddresses(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	db := c.dial(c.Nodes()...)
	check(t, db.Put(testContext(t), []byte("k"), []byte("v")))
	c.Kill()
	c.startEmpty(c.Nodes()...)
	c.run("init")
	if _, found, err := db.Get(testContext(t), []byte("k")); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("the second cluster has answered %v, %v", found, err)
	} else if !strings.Contains(err.Error(), "belongs to cluster") {
		t.Errorf("the error does not say why: %v", err)
	}
}
