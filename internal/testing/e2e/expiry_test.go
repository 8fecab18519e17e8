package e2e

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestExpiryCommands(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.run("put", "k", "v", "--ttl", "24h")
	c.prints("23h5", "ttl", "k")
	c.run("persist", "k")
	c.prints("none\n", "ttl", "k")
	c.refuses("time to live", "put", "k", "v", "--ttl", "0s")
	c.refuses("time to live", "expire", "k", "soon")
	c.refuses("not found", "expire", "other", "1h")

	sent := time.Now()
	c.run("expire", "k", "1s")
	db := c.dial(c.Nodes()...)
	eventually(t, func() error {
		if _, found, err := db.Get(testContext(t), []byte("k")); found || err != nil {
			return fmt.Errorf("found: %v, error: %v", found, err)
		}
		return nil
	})
	if lived := time.Since(sent); lived < time.Second {
		t.Errorf("the key expired after %v", lived)
	}
	c.refuses("not found", "ttl", "k")
}

// The keys go through a split, a snapshot and a restart of every node. Nothing reads those that expire.
func TestExpiredKeysAreSweptAndOthersKeepTheirTime(t *testing.T) {
	c := start(t, localcluster.Options{Nodes: 4})
	db, ctx := c.dial(c.Nodes()...), testContext(t)
	largest := bytes.Repeat([]byte("x"), client.MaxValueBytes)
	check(t, db.PutWithTTL(ctx, []byte("z"), largest, time.Hour))
	check(t, db.Put(ctx, []byte("a"), []byte("plain")))
	c.run("split", "m")
	c.run("drain", fmt.Sprint(c.ranges("--key", "z")[0].Replicas[0].Node), "--wait")

	const keys = 3000 // Several pieces of a sweep.
	results := make(chan error, keys)
	for i := range keys {
		db.Start(client.Put([]byte(key(i)), largest[:100]).WithTTL(3*time.Second), 0, func(_ client.Result, err error) { results <- err })
		if i%100 == 99 {
			for range 100 {
				check(t, <-results)
			}
		}
	}
	for _, n := range c.Nodes() {
		n.Kill()
	}
	c.startNodes(c.Nodes()...)
	eventually(t, func() error {
		if size := c.ranges("--key", "a")[0].Bytes; size != int64(len("a")+len("plain")) {
			return fmt.Errorf("the range has %d bytes", size)
		}
		return nil
	})
	c.sound()
	if got := c.run("scan", "", "m"); got != "a\tplain\n" {
		t.Errorf("the scan printed %.80q", got)
	}
	value, _, err := db.Get(ctx, []byte("z"))
	check(t, err)
	ttl, _, err := db.TTL(ctx, []byte("z"))
	if err != nil || !bytes.Equal(value, largest) || ttl <= 0 || ttl > time.Hour {
		t.Errorf("z has %d bytes and %v left: %v", len(value), ttl, err)
	}
}

// The key ages while its range is quiet, and while its only node is down.
func TestAQuietRangeKeepsItsTimeThroughACrash(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n, db := c.Node(0), c.dial(c.Nodes()...)
	sent := time.Now()
	check(t, db.PutWithTTL(testContext(t), []byte("k"), []byte("v"), time.Hour))
	time.Sleep(2 * time.Second)
	n.Kill()
	time.Sleep(2 * time.Second)
	c.startNodes(n)
	var ttl time.Duration
	eventually(t, func() (err error) {
		ttl, _, err = db.TTL(testContext(t), []byte("k"))
		return err
	})
	if used, lived := time.Hour-ttl, time.Since(sent); used < 4*time.Second || used > lived {
		t.Errorf("after %v, the key has used %v of its time", lived, used)
	}
}

// The entries of a verify and of an election carry no time, and must not make the range forget any.
func TestAQuietRangeKeepsItsTimeThroughQuickRestarts(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n, db := c.Node(0), c.dial(c.Nodes()...)
	sent := time.Now()
	check(t, db.PutWithTTL(testContext(t), []byte("k"), []byte("v"), time.Hour))
	time.Sleep(6 * time.Second)
	for range 2 {
		c.run("verify")
		check(t, n.Stop(testContext(t)))
		c.startNodes(n)
		var ttl time.Duration
		eventually(t, func() (err error) {
			ttl, _, err = db.TTL(testContext(t), []byte("k"))
			return err
		})
		if used, lived := time.Hour-ttl, time.Since(sent); used < 5*time.Second || used > lived {
			t.Fatalf("after %v, the key has used %v of its time", lived, used)
		}
	}
}

func TestKeysExpireThroughoutAnUpgrade(t *testing.T) {
	needsCores(t, 2)
	u := startUpgrade(t, 3)
	u.run("put", "old", "from before")
	for _, n := range u.Nodes() {
		u.run("put", "brief", "v", "--ttl", "1s")
		u.install(u.current, n)
		eventually(t, func() error {
			if out, err := u.Run(testContext(t), "scan", "", ""); out != "old\tfrom before\n" {
				return fmt.Errorf("a scan gives %q, %v", out, err)
			}
			return nil
		})
		u.run("verify")
	}
	u.run("upgrade", "finish")
	u.run("put", "k", "v", "--ttl", "1h")
	u.prints("none", "ttl", "old")
	u.run("expire", "old", "1h")
	u.run("verify")

	u.Node(0).Binary = u.old // For its client.
	if out, err := u.Node(0).Run(testContext(t), "scan", "", ""); err != nil || out != "k\tv\nold\tfrom before\n" {
		t.Errorf("an old client's scan gives %q, %v", out, err)
	}
}
