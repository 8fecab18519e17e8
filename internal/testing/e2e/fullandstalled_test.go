package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// One node's disk is full, and then the leader fails. The other two are a majority, so they must
// take reads and deletes, whether the leader has died or only its disk has stopped.
func TestAFullDiskTakesReadsAndDeletesWhileAnotherHasStalled(t *testing.T) {
	needsCores(t, 2)
	for name, fail := range map[string]func(*faultyCluster, *localcluster.Node){
		"killed":  func(_ *faultyCluster, n *localcluster.Node) { n.Kill() },
		"stalled": func(c *faultyCluster, n *localcluster.Node) { c.stopDisk(n) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startFaulty(t, 3)
			c.run("put", "k", "v")
			c.run("put", "old", "v")
			c.wait("--even")
			leader := c.leaderOf("k")
			full, sound := c.others(leader)[0], c.others(leader)[1]
			db := c.dial(sound)
			c.proxies[full.Index].SetRoom(faultinject.Room{Free: 200 << 20, Total: 8 << 30})
			time.Sleep(2 * time.Second)
			fail(c, leader)
			time.Sleep(10 * time.Second)

			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			if _, _, err := db.Get(ctx, []byte("k")); err != nil {
				t.Errorf("a read: %v", err)
			}
			ctx, cancel = context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			if err := db.Delete(ctx, []byte("old")); err != nil {
				t.Errorf("a delete: %v", err)
			}
		})
	}
}

// One follower's disk is full, and the leader's appends are lost. The leader is a sound follower,
// so the range takes writes again once the third node leads.
func TestALeaderWhoseAppendsAreLostMakesWayBesideAFullDisk(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.run("put", "k", "v")
	c.wait("--even")
	leader := c.leaderOf("k")
	full, sound := c.others(leader)[0], c.others(leader)[1]
	db := c.dial(sound)
	c.proxies[full.Index].SetRoom(faultinject.Room{Free: 200 << 20, Total: 8 << 30})
	time.Sleep(2 * time.Second)
	c.proxies[leader.Index].LoseAppends(true)

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := db.Put(ctx, []byte("k"), []byte("w")); err != nil || timelimit.Exceeded(time.Since(began), 5*time.Second) {
		t.Errorf("a write ended after %v: %v\n%s", time.Since(began).Round(time.Second), err, c.run("ranges"))
	}
}
