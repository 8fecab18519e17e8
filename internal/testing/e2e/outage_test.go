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

// All nodes are killed under a stream of writes, just after a lock was taken. The first read afterwards must miss it.
func TestKeysAgeInAnOutage(t *testing.T) {
	needsCores(t, 2)
	for name, outage := range map[string]struct {
		reboot bool
		errors [3]time.Duration // Of the wall clocks, afterwards.
	}{
		"no reboot and every date wrong": {errors: [3]time.Duration{day, day, day}},
		"a reboot and one date ahead":    {reboot: true, errors: [3]time.Duration{0, day, 0}},
		"a reboot and one date behind":   {reboot: true, errors: [3]time.Duration{-day, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFaulty(t, 3)
			c.wait()
			db, ctx, sent := c.dial(c.Nodes()...), testContext(t), time.Now()
			check(t, db.PutWithTTL(ctx, []byte("hour"), []byte("v"), time.Hour))
			acknowledged := time.Now()
			check(t, db.PutWithTTL(ctx, []byte("lock"), []byte("v"), 4*time.Second))
			for i := range 2000 {
				db.Start(client.Put([]byte(key(i)), []byte("v")), time.Second, func(client.Result, error) {})
			}
			c.Kill()
			time.Sleep(4*time.Second + 100*time.Millisecond)
			for i, proxy := range c.proxies {
				proxy.SetDateError(outage.errors[i])
				if outage.reboot {
					proxy.Reboot()
					check(t, c.Node(i).LoseToken())
				}
			}
			c.startNodes(c.Nodes()...)
			db = c.dial(c.Nodes()...)
			if _, found, err := db.Get(ctx, []byte("lock")); found || err != nil {
				t.Errorf("the lock is found: %v, error: %v", found, err)
			}
			mustHaveAged(t, db, "hour", sent, acknowledged)
			c.run("verify")
			log, err := os.ReadFile(c.Node(0).LogFile)
			check(t, err)
			if warned := strings.Contains(string(log), "the date has gone back"); warned != (outage.errors[0] < 0) {
				t.Errorf("the first node warns of its date: %v", warned)
			}
		})
	}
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
