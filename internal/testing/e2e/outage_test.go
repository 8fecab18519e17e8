package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

const day = 24 * time.Hour

// mustHaveAged fails unless key, which was given an hour between sent and acknowledged, has used just the time since.
func mustHaveAged(t *testing.T, db *client.Client, key string, sent, acknowledged time.Time) {
	t.Helper()
	const slack = time.Second // What the promise allows.
	asked := time.Now()
	ttl, found, err := db.TTL(testContext(t), []byte(key))
	if least, most := time.Hour-time.Since(sent)-5*time.Millisecond, time.Hour-asked.Sub(acknowledged)+slack; !found || err != nil || ttl < least || ttl > most {
		t.Errorf("%s has %v left, and should have %v to %v; found: %v, error: %v", key, ttl, least, most, found, err)
	}
}

// An outage is what has become of the machines' clocks when the nodes come back.
type outage struct {
	reboot bool
	errors [3]time.Duration // Of the wall clocks.
}

var oneDateBehind = outage{reboot: true, errors: [3]time.Duration{-day, 0, 0}}

const lockTTL = 4 * time.Second

// strike kills all nodes, starts them again once lockTTL has passed, and returns a new client.
func (o outage) strike(c *faultyCluster) *client.Client {
	c.Kill()
	time.Sleep(lockTTL + 100*time.Millisecond)
	for i, proxy := range c.proxies {
		proxy.SetDateError(o.errors[i])
		if o.reboot {
			proxy.Reboot()
			check(c.t, c.Node(i).LoseToken())
		}
	}
	c.startNodes(c.Nodes()...)
	return c.dial(c.Nodes()...)
}

// mustBeOver fails unless the replicas agree, and the first node has warned of its date only if that went back.
func (o outage) mustBeOver(c *faultyCluster) {
	c.run("verify")
	log, err := os.ReadFile(c.Node(0).LogFile)
	check(c.t, err)
	if warned := strings.Contains(string(log), "the date has gone back"); warned != (o.errors[0] < 0) {
		c.t.Errorf("the first node warns of its date: %v", warned)
	}
}

// putHourAndLock writes the keys "hour" and "lock", and returns when the first was sent and acknowledged.
func putHourAndLock(t *testing.T, db *client.Client) (sent, acknowledged time.Time) {
	sent = time.Now()
	check(t, db.PutWithTTL(testContext(t), []byte("hour"), []byte("v"), time.Hour))
	acknowledged = time.Now()
	check(t, db.PutWithTTL(testContext(t), []byte("lock"), []byte("v"), lockTTL))
	return sent, acknowledged
}

func mustMissLock(t *testing.T, db *client.Client) {
	t.Helper()
	if _, found, err := db.Get(testContext(t), []byte("lock")); found || err != nil {
		t.Errorf("the lock is found: %v, error: %v", found, err)
	}
}

// startStream starts writes that are still under way when it returns. A kill may find the last of them in one log.
func startStream(db *client.Client) {
	for i := range 2000 {
		db.Start(client.Put([]byte(key(i)), []byte("v")), time.Second, func(client.Result, error) {})
	}
}

// All nodes are killed just after a lock was taken. The first read afterwards must miss it.
func TestKeysAgeInAnOutage(t *testing.T) {
	needsCores(t, 2)
	stream := func(_ *faultyCluster, db *client.Client) { startStream(db) }
	for name, tc := range map[string]struct {
		outage
		before, after func(*faultyCluster, *client.Client) // The lock is taken.
	}{
		"no reboot and every date wrong": {outage: outage{errors: [3]time.Duration{day, day, day}}, after: stream},
		"a reboot and one date ahead":    {outage: outage{reboot: true, errors: [3]time.Duration{0, day, 0}}, after: stream},
		// With a date behind, both other nodes must have the last write. A replica is verified only once it has that on disk.
		"a reboot and one date behind": {outage: oneDateBehind, after: func(c *faultyCluster, _ *client.Client) { c.run("verify") }},
		"a reboot and one date behind on a node that missed the lock": {outage: oneDateBehind, before: func(c *faultyCluster, db *client.Client) {
			check(c.t, db.PutWithTTL(testContext(c.t), []byte("earlier"), []byte("v"), time.Hour))
			c.run("verify")
			c.Node(0).Kill()
			check(c.t, db.Put(testContext(c.t), []byte("elected"), []byte("v")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFaulty(t, 3)
			c.wait()
			db := c.dial(c.Nodes()...)
			if tc.before != nil {
				tc.before(c, db)
			}
			sent, acknowledged := putHourAndLock(t, db)
			if tc.after != nil {
				tc.after(c, db)
			}
			db = tc.strike(c)
			mustMissLock(t, db)
			mustHaveAged(t, db, "hour", sent, acknowledged)
			tc.mustBeOver(c)
		})
	}
}

// If a node with a right date lacks the last write, and another's date has gone back, the clocks cannot tell how long the outage was.
// Keys may then be late by the time from the range's last entry until it serves again, but by no more, and are never early.
func TestKeysAreLateByAtMostAnOutageThatNoMajorityCanTime(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.wait()
	db := c.dial(c.Nodes()...)
	sent, acknowledged := putHourAndLock(t, db)
	lastEntry := time.Now() // Or later.
	startStream(db)
	db = oneDateBehind.strike(c)
	_, _, err := db.Get(testContext(t), []byte("hour"))
	check(t, err)
	lost := time.Since(lastEntry)
	mustHaveAged(t, db, "hour", sent, acknowledged.Add(lost))
	time.Sleep(lockTTL + time.Second)
	mustMissLock(t, db)
	mustHaveAged(t, db, "hour", sent, acknowledged.Add(lost))
	oneDateBehind.mustBeOver(c)
}

// One node's clock is a day behind at the backup, and another's a day ahead at the restore.
func TestKeysAgeInABackup(t *testing.T) {
	needsCores(t, 2)
	source := startFaulty(t, 3)
	source.wait()
	source.proxies[source.leaderOf("hour").Index].SetDateError(-day)
	db, ctx, sent := source.dial(source.Nodes()...), testContext(t), time.Now()
	check(t, db.PutWithTTL(ctx, []byte("hour"), []byte("v"), time.Hour))
	acknowledged := time.Now()
	check(t, db.Put(ctx, []byte("kept"), []byte("for ever")))
	check(t, db.PutWithTTL(ctx, []byte("login"), []byte("v"), 10*time.Second))
	expired, url := time.Now().Add(10*time.Second), "file://"+t.TempDir()
	source.prints("Backed up 3 keys", "backup", "--to", url)
	source.Kill()

	c := new(faultyCluster)
	c.cluster = source.another(c.options(t, 3))
	c.proxies[0].SetDateError(day)
	c.wait()
	time.Sleep(time.Until(expired))
	c.prints("less 1 that had expired", "restore", "--from", url)
	c.contents().mustEqual(t, dataset{"kept": "for ever", "hour": "v"})
	mustHaveAged(t, c.dial(c.Nodes()...), "hour", sent, acknowledged)
}

// The backup of release 0.2.0 dates no part, so its keys age from its end.
func TestKeysAgeInABackupWithoutDates(t *testing.T) {
	needsCores(t, 2)
	u := start(t, localcluster.Options{Nodes: 1, Binary: localtest.BinaryAt(t, release.Of(version.V0_2))})
	ctx, sent := testContext(t), time.Now()
	_, err := u.Node(0).Run(ctx, "put", "hour", "v", "--ttl", "1h")
	check(t, err)
	url := "file://" + t.TempDir()
	if out, err := u.Node(0).Run(ctx, "backup", "--to", url); err != nil {
		t.Fatal(out, err)
	}
	ended := time.Now()
	time.Sleep(3 * time.Second)
	c := u.another(localcluster.Options{Nodes: 1})
	c.run("restore", "--from", url)
	mustHaveAged(t, c.dial(c.Nodes()...), "hour", sent, ended)
}
