package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

// A port is a node's Redis port, to which nothing is sent twice unless it has not applied.
type port struct {
	*redis.Client
	t *testing.T
}

func (c cluster) port(n *localcluster.Node) port {
	db := redis.NewClient(&redis.Options{Addr: n.RESP, Protocol: 2, MaxRetries: -1, ReadTimeout: hangTimeout})
	c.t.Cleanup(func() { db.Close() })
	return port{db, c.t}
}

// says checks how the reply to a command begins. It takes UNKNOWN for a write's success, which the reads that follow then show.
func (p port) says(want string, args ...any) {
	p.t.Helper()
	var got string
	eventually(p.t, func() error {
		reply, err := p.Do(testContext(p.t), args...).Result()
		got = fmt.Sprint(reply)
		if redis.HasErrorPrefix(err, "TRYAGAIN") {
			return err
		} else if err != nil {
			got = err.Error()
		}
		return nil
	})
	if !strings.HasPrefix(got, want) && !strings.HasPrefix(got, "UNKNOWN") {
		p.t.Fatalf("%.60q => %.200q, want %q", args, got, want)
	}
}

// push makes a list of some hundred pages.
func (p port) push(key string) {
	p.t.Helper()
	args := []any{"rpush", key}
	for i := range 1000 {
		args = append(args, fmt.Sprintf("%-100d", i))
	}
	p.says("1000", args...)
}

// router is dial for requests that the public client cannot make.
func (c cluster) router() *router.Router {
	c.t.Helper()
	keys, err := certs.Open(c.AdminCerts(), nil)
	check(c.t, err)
	cfg := router.Config{TLS: keys.Dialing()}
	for _, n := range c.Nodes() {
		cfg.Seeds = append(cfg.Seeds, n.Listen)
	}
	db := router.New(cfg)
	c.t.Cleanup(db.Close)
	check(c.t, db.Connect(testContext(c.t)))
	return db
}

// rawPairs returns all that the cluster stores, with heads and pages.
func (c cluster) rawPairs() (pairs []wire.Pair, _ error) {
	db := c.router()
	defer db.Close()
	for req := (wire.Request{Op: wire.Scan, Options: wire.Options{Flags: wire.Raw}}); ; {
		page, err := db.Do(testContext(c.t), req)
		pairs, req.Key = append(pairs, page.Pairs...), page.Resume
		if err == nil && page.Code != wire.OK {
			return nil, errors.New(page.Detail)
		} else if err != nil || len(page.Resume) == 0 {
			return pairs, err
		}
	}
}

// awaitPages waits until just these keys have pages.
func (c cluster) awaitPages(want ...string) {
	c.t.Helper()
	eventually(c.t, func() error {
		pairs, err := c.rawPairs()
		if err != nil {
			return err
		}
		var owners []string
		var last uint64
		for _, pair := range pairs {
			if owner, id, _ := wire.OwnerOf(pair.Key); wire.HoldsPage(pair.Key, pair.Value) && !wire.IsMessage(pair.Key) && id != last {
				owners, last = append(owners, string(owner)), id
			}
		}
		if !slices.Equal(owners, want) {
			return fmt.Errorf("%q have pages", owners)
		}
		return nil
	})
}

func TestCollectionsHideTheirPagesAndLeaveNone(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	c.run("split", "e", "p")
	db := c.port(c.Node(0))
	for _, key := range []string{"deleted", "expires", "kept", "overwritten", "renamed", "swept", "twice"} {
		db.push(key)
	}
	db.says("OK", "set", "text", "1")
	db.says("8", "dbsize")
	db.says("[deleted expires kept overwritten renamed swept text twice]", "keys", "*")
	db.says("[0 [text]]", "scan", 0, "type", "string")
	db.says("[0 [twice]]", "scan", 0, "match", "t*", "type", "list")
	db.says("[swept <nil> text 1]", "range", "s", "", "limit", 2)
	db.says("[twice <nil> text 1 swept <nil>]", "range", "", "", "rev", "limit", 3)
	db.says("ERR keys of this form", "set", wire.PageKey([]byte("kept"), 1, 1), "1")
	db.says("ERR values that begin", "set", "forged", wire.HeadMark+"\x04")
	db.says("8", "append", "forged", wire.HeadMark[:8])
	db.says("WRONGTYPE", "append", "forged", wire.HeadMark[8:])

	watcher := db.Conn()
	defer watcher.Close()
	check(t, watcher.Do(testContext(t), "watch", "kept").Err())
	db.says("OK", "lset", "kept", 500, "changed")
	if _, err := watcher.TxPipelined(testContext(t), func(p redis.Pipeliner) error { return p.Del(testContext(t), "kept").Err() }); err == nil {
		t.Error("WATCH has missed a change deep within a list")
	}

	db.says("3", "del", "deleted", "twice", "forged")
	db.push("twice")
	db.says("1", "pexpire", "expires", 1)
	db.says("OK", "set", "overwritten", "1")
	db.says("1", "expire", "renamed", 100_000)
	db.says("OK", "rename", "renamed", "a")
	db.says("1", "delrange", "s", "t")
	db.says("0", "delrange", "kept\x00", "l")
	c.awaitPages("a", "kept", "twice")
	db.says("1001", "rpush", "a", "last")
	db.says("1", "persist", "a")
	for _, key := range []string{"a", "kept", "twice"} {
		db.says("999", "lpos", key, fmt.Sprintf("%-100d", 999)) // It reads every page.
	}

	dir := "file://" + t.TempDir()
	c.run("backup", "--to", dir)
	c.run("set", "allow-flush", "true")
	db.says("OK", "flushdb")
	c.awaitPages()
	db.says("0", "publish", "news", "The log of messages is no key of a client's.")
	c.run("restore", "--from", dir)
	db.says("500", "lpos", "kept", "changed")
	db.says("1000", "lpos", "a", "last")
	c.sound()
}

func TestABackupWithCollectionsIsRestoredDuringAnUpgrade(t *testing.T) {
	needsCores(t, 2)
	u, dir := startUpgradeFrom(t, localtest.BinaryAt(t, release.Of(version.V0_4)), localcluster.Options{}), "file://"+t.TempDir()
	from := u.another(localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	from.port(from.Node(0)).push("list")
	from.run("backup", "--to", dir)
	from.Kill()

	u.refuses("needs cluster version 0.5.0", "restore", "--from", dir)
	u.installStopped()
	u.run("restore", "--from", dir)
	db := u.port(u.Node(0))
	db.says("ERR 'llen': this command needs cluster version", "llen", "list")
	db.says("WRONGTYPE", "incr", "list")
	db.says("WRONGTYPE", "get", "list")
	db.says("1", "incr", "n")
	u.sound()

	u.run("upgrade", "finish")
	eventually(t, func() error { return db.LLen(testContext(t), "list").Err() })
	db.says("WRONGTYPE", "incr", "list")
	db.says("999", "lpos", "list", fmt.Sprintf("%-100d", 999))
	u.sound()
}

// Each job is pushed once, and moved to the other list by a blocking move, so it must end there once if its push was confirmed, and otherwise at most once.
func TestAQueueAcrossRangesLosesAndDoublesNoJobThroughAGrowthAndKills(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t), Peak: 4})
	_, err := c.Admin().Split(testContext(t), []api.Key{"done\x00", "queue\x00"}) // Between each head and its pages.
	check(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var confirmed sync.Map
	var jobs, pushes atomic.Int64
	var producers sync.WaitGroup
	producing, stopProducing := context.WithCancel(ctx)
	defer producers.Wait()
	defer stopProducing()
	repeat := func(ctx context.Context, do func() error) {
		for ctx.Err() == nil {
			if do() != nil {
				time.Sleep(20 * time.Millisecond)
			}
		}
	}
	for _, n := range c.Nodes() {
		db := c.port(n)
		producers.Go(func() {
			repeat(producing, func() error {
				pushed, err := db.Pipelined(ctx, func(p redis.Pipeliner) error {
					for range 2 {
						p.LPush(ctx, "queue", fmt.Sprintf("%-200d", jobs.Add(1)))
					}
					return nil
				})
				for _, push := range pushed {
					if push.(*redis.IntCmd).Val() > 0 {
						confirmed.Store(push.Args()[2], true)
						pushes.Add(1)
					}
				}
				time.Sleep(20 * time.Millisecond) // So that the consumers keep up.
				return err
			})
		})
		clients.Go(func() {
			repeat(ctx, func() error { return db.Do(ctx, "blmove", "queue", "done", "right", "left", 0.2).Err() })
		})
	}
	awaitPushes := func() {
		enough := pushes.Load() + 200
		eventually(t, func() error {
			if n := pushes.Load(); n < enough {
				return fmt.Errorf("%d pushes are confirmed", n)
			}
			return nil
		})
	}
	awaitPushes()
	_, err = c.Add(testContext(t), 1)
	check(t, err)
	for _, key := range []string{"queue", "done"} {
		n := c.leaderOf(key)
		n.Kill()
		awaitPushes()
		c.startNodes(n)
		awaitPushes()
	}
	stopProducing()
	producers.Wait()

	db, done := c.port(c.Node(0)), []string{}
	eventually(t, func() error {
		var left *redis.IntCmd
		var all *redis.StringSliceCmd
		_, err := db.TxPipelined(ctx, func(p redis.Pipeliner) error {
			left, all = p.LLen(ctx, "queue"), p.LRange(ctx, "done", 0, -1)
			return nil
		})
		done = all.Val()
		if err != nil || left.Val() > 0 {
			return fmt.Errorf("%d jobs are left: %v", left.Val(), err)
		}
		return nil
	})
	slices.Sort(done)
	if different := len(slices.Compact(slices.Clone(done))); different != len(done) {
		t.Errorf("of %d jobs only %d differ", len(done), different)
	}
	for job := range confirmed.Range {
		if _, found := slices.BinarySearch(done, job.(string)); !found {
			t.Fatalf("job %.10s is lost", job)
		}
	}
	stop()
	clients.Wait()
	db.says("1", "del", "done")
	c.awaitPages()
}
