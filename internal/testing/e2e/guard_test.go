package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

// runWith runs a command of another release.
func (c cluster) runWith(program string, args ...string) (string, error) {
	args = append(args, "--addr", c.Node(0).Listen, "--certs", c.AdminCerts())
	out, err := exec.CommandContext(testContext(c.t), program, args...).CombinedOutput()
	return string(out), err
}

// splitAt takes keys that no command line can have.
func (c cluster) splitAt(keys ...api.Key) {
	c.t.Helper()
	_, err := c.Admin().Split(testContext(c.t), keys)
	check(c.t, err)
}

func TestNoClientSeesOrChangesAPageOrAHead(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	olds := []string{localtest.BinaryAt(t, release.Of(version.V0_4)), localtest.BinaryAt(t, release.Of(version.V0_5))} // No context outlasts a build.
	port, db, ctx, list := c.port(c.Node(0)), c.dial(c.Nodes()...), testContext(t), []byte("log/1")
	port.push("log/1")
	port.push("log/2")
	stored, err := c.rawPairs()
	check(t, err)
	head, page := stored[0].Value, stored[1]

	for name, op := range map[string]client.Op{
		"get": client.Get(list), "append": client.Append(list, []byte("x")), "append a mark": client.Append([]byte("new"), head),
		"put a head": client.Put([]byte("new"), head), "put a page": client.Put(page.Key, nil), "delete": client.Delete(page.Key),
		"expire": client.Expire(page.Key, time.Millisecond), "compare and delete": client.CompareAndDelete(page.Key, page.Value),
	} {
		if _, err := db.Do(ctx, op); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
		r, err := db.Commit(ctx, client.If().Then(op))
		if !errors.Is(err, client.ErrInvalid) && (err != nil || r.Results[0].OK && string(r.Results[0].Value) != wire.HeadMark+"\x04") {
			t.Errorf("%s in a transaction: %+v, %v", name, r, err)
		}
	}
	if _, found, err := db.Get(ctx, page.Key); found || err != nil {
		t.Errorf("a page is found: %v", err)
	}
	c.contents().mustEqual(t, dataset{"log/1": wire.HeadMark + "\x04", "log/2": wire.HeadMark + "\x04"})
	for _, old := range olds {
		if out, err := c.runWith(old, "scan", "", ""); err != nil || strings.Count(out, "\n") != 2 {
			t.Errorf("the scan of %s: %.200q, %v", old, out, err)
		}
		if out, err := c.runWith(old, "put", "new", wire.HeadMark); err == nil || !strings.Contains(out, "reserved") {
			t.Errorf("the put of %s: %q, %v", old, out, err)
		}
	}
	port.says("ERR values that begin", "msetnx", "a", "1", "new", head)
	port.says("ERR values that begin", "eval", "return redis.pcall('msetnx', 'new', ARGV[1])", 0, head)
	port.says("ERR keys of this form", "eval", "return redis.pcall('get', ARGV[1])", 0, page.Key)
	port.says("ERR keys of this form", "del", page.Key)
	port.says("ERR keys of this form", "sinterstore", page.Key, "none")
	port.says("ERR keys of this form", "rename", page.Key, "new")
	port.says("ERR keys of this form", "rpush", page.Key[len(list):len(page.Key)-16], "The tag alone.")
	port.says("2", "dbsize")

	if n, err := db.DeleteRange(testContext(t), []byte("log/1\x00"), []byte("log0")); n != 1 || err != nil {
		t.Errorf("it deleted %d: %v", n, err)
	}
	c.awaitPages("log/1")
	port.says("999", "lpos", "log/1", fmt.Sprintf("%-100d", 999))
	c.sound()
}

func TestOlderDataWithAMarkIsKeptAndNamed(t *testing.T) {
	needsCores(t, 2)
	u := startUpgradeFrom(t, localtest.BinaryAt(t, release.Of(version.V0_4)), localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	pageKey := func(number uint64) string { return string(wire.PageKey([]byte("old/"), 7, number)) }
	strays := dataset{pageKey(0): "0", pageKey(1): "\x01\x00\x00", pageKey(1 << 60): "text", "old/mark": wire.HeadMark, "old/value": wire.HeadMark + "\x04confirmed"}
	u.store(strays)
	dir := "file://" + t.TempDir()
	out, err := u.runWith(u.old, "backup", "--to", dir)
	if err != nil {
		t.Fatal(out)
	}
	names := func(out string) {
		t.Helper()
		for key := range strays {
			if !strings.Contains(out, fmt.Sprintf("%q", key)) {
				t.Errorf("%q is not named in %q", key, out)
			}
		}
	}
	keeps := func(c cluster) {
		t.Helper()
		db := c.port(c.Node(0))
		db.push("zz") // The collector passes the strays on its way to these pages.
		db.says("1", "del", "zz")
		c.awaitPages()
		c.contents().mustEqual(t, strays)
		for key, value := range strays {
			db.says(value, "get", key)
			if wire.MayHoldPage([]byte(key)) {
				db.says("1", "delifeq", key, value)
			} else {
				db.says("1", "del", key)
			}
		}
	}
	u.installStopped()
	u.contents().mustEqual(t, strays)
	names(u.run("upgrade", "finish"))
	keeps(u.cluster)

	c := u.another(localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	for _, how := range [][]string{nil, {"--prefix", "old/"}, {"--prefix", "old/", "--add"}} {
		out, err := c.runWith(u.current, append([]string{"restore", "--from", dir}, how...)...)
		check(t, err)
		names(out)
		keeps(c)
	}
}

// A grower adds to one collection and takes from it, by a script that counts its steps, and so may be repeated or come late.
type grower struct {
	key   string
	step  func(i int) []any
	read  []any
	steps atomic.Int64
}

// holds is how many items a grower keeps.
const holds = 300

func item(i int) string { return fmt.Sprintf("%08d%060d", i, 0) }

func growers() (all []*grower) {
	for key, code := range map[string][2]string{
		"hash":   {"r('hset', k, new, i) r('hdel', k, old)", "local all = r('hkeys', k)"},
		"set":    {"r('sadd', k, new) r('srem', k, old)", "local all = r('smembers', k)"},
		"zset":   {"r('zadd', k, i, new) r('zrem', k, old)", "local all = r('zrange', k, 0, -1)"},
		"list":   {"r('rpush', k, new) r('ltrim', k, -keep, -1)", "local all = r('lrange', k, 0, -1)"},
		"stream": {"r('xadd', k, 'maxlen', keep, i + 1, 'f', new)", "local all = r('xrange', k, '-', '+') for n, e in ipairs(all) do all[n] = e[2][2] end"},
	} {
		const names = "local r, k, i, new, old, keep = redis.call, KEYS[1], ARGV[1], ARGV[2], ARGV[3], ARGV[4] "
		const once = "if (r('get', KEYS[2]) or '0') ~= i then return 0 end r('incr', KEYS[2]) "
		all = append(all, &grower{
			key: key,
			step: func(i int) []any {
				return []any{"eval", names + once + code[0] + " return 1", 2, key, "tally/" + key, i, item(i), item(i - holds), holds}
			},
			read: []any{"eval", names + code[1] + " table.sort(all) return all", 1, key},
		})
	}
	return all
}

// grow goes on to another node after each error, but for one that a sound cluster never gives.
func (g *grower) grow(ctx, enough context.Context, ports []port) error {
	for turn := 0; enough.Err() == nil; turn++ {
		for i := int(g.steps.Load()); ; turn++ {
			err := ports[turn%len(ports)].WithTimeout(time.Second).Do(ctx, g.step(i)...).Err()
			if err == nil {
				break
			} else if redis.HasErrorPrefix(err, "WRONGTYPE") || strings.Contains(err.Error(), "damaged") || !clock.Sleep(ctx, 20*time.Millisecond) {
				return fmt.Errorf("%s: %w", g.key, err)
			}
		}
		g.steps.Add(1)
	}
	return nil
}

// servesCollections tries through every node what the port reads for itself, and what a client must not see.
func (u upgrade) servesCollections() {
	u.t.Helper()
	for i, n := range u.Nodes() {
		db, other := u.port(n), u.port(u.Node((i+1)%len(u.Nodes())))
		db.says("999", "lpos", "still", fmt.Sprintf("%-100d", 999))
		db.says("500 ", "lindex", "still", 500)
		db.says("[still]", "keys", "sti*")
		db.says("0", "delrange", "still\x00", "stim")
		db.says("ERR keys of this form", "del", wire.PageKey([]byte("still"), 1, 1))
		eventually(u.t, func() error {
			ctx, cancel := context.WithTimeout(testContext(u.t), 10*time.Second)
			defer cancel()
			news := db.Subscribe(ctx, "news")
			defer news.Close()
			if _, err := news.Receive(ctx); err != nil {
				return err
			}
			var both errgroup.Group
			both.Go(func() error { return db.BLPop(ctx, 5*time.Second, "bell").Err() })
			both.Go(func() error { _, err := news.ReceiveMessage(ctx); return err })
			return errors.Join(other.Publish(ctx, "news", "text").Err(), other.RPush(ctx, "bell", 1).Err(), both.Wait())
		})
	}
	pairs := u.contents()
	maps.DeleteFunc(pairs, func(key, _ string) bool { return !wire.IsPage([]byte(key)) })
	pairs.mustEqual(u.t, nil)
}

func TestCollectionsOfThePreviousReleaseRollForwardAndBackUnderLoadAndFaults(t *testing.T) {
	needsCores(t, 4)
	u := startUpgradeFrom(t, localtest.OldBinary(t), localcluster.Options{Dir: localtest.MemoryDir(t)})
	u.splitAt("hash\x00", "list\x00", "still\x00", "t") // Between heads and their pages.
	u.port(u.Node(0)).push("still")
	dir := "file://" + t.TempDir()
	u.run("backup", "--to", dir)

	var ports []port
	for _, n := range u.Nodes() {
		ports = append(ports, u.port(n))
	}
	load, failed := errgroup.WithContext(t.Context())
	enough, stop := context.WithCancel(failed)
	defer stop()
	all := growers()
	for _, g := range all {
		load.Go(func() error { return g.grow(failed, enough, ports) })
	}
	advance := func(steps int64) {
		t.Helper()
		for _, g := range all {
			goal := g.steps.Load() + steps
			eventually(t, func() error {
				if failed.Err() != nil {
					t.Fatal(context.Cause(failed))
				} else if g.steps.Load() < goal {
					return fmt.Errorf("the %s does not grow", g.key)
				}
				return nil
			})
		}
	}
	advance(holds)
	for pass, program := range []string{u.current, u.old, u.current} {
		for i, n := range u.Nodes() {
			u.install(program, n)
			victim := u.leaderOf(all[(3*pass+i)%len(all)].key)
			if (pass+i)%2 == 0 {
				victim.Kill()
				advance(20)
				u.startNodes(victim)
			} else {
				freeze(t, victim)
				advance(1)
				victim.Resume()
			}
			u.wait()
			advance(20)
			if i == pass%2 { // Both versions run.
				u.servesCollections()
				into := fmt.Sprint("copy", pass)
				u.run("restore", "--from", dir, "--prefix", "still", "--into", into)
				u.port(n).says("999", "lpos", into, fmt.Sprintf("%-100d", 999))
				u.port(n).says("1", "del", into)
			}
		}
	}
	if out := u.run("upgrade", "finish"); strings.Contains(out, "reserved") {
		t.Error(out)
	}
	advance(20)
	stop()
	check(t, load.Wait())
	u.servesCollections()
	for _, g := range all {
		var want []string
		for i := int(g.steps.Load()) - holds; i < int(g.steps.Load()); i++ {
			want = append(want, item(i))
		}
		u.port(u.Node(0)).says(fmt.Sprint(want), g.read...)
	}
	u.awaitPages("hash", "list", "set", "still", "stream", "zset")
	u.sound()
}

func TestAPerKeyBackupFailsRatherThanTearACollection(t *testing.T) {
	needsCores(t, 2)
	u := startUpgradeFrom(t, localtest.OldBinary(t), localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	db := u.port(u.Node(0))
	db.push("calm")
	db.push("list")
	u.splitAt("calm\x00", "list\x00")
	var writes errgroup.Group
	enough, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		writes.Go(func() error {
			for enough.Err() == nil {
				db.LMove(enough, "list", "list", "left", "right") // Some fail, as the node restarts.
			}
			return nil
		})
	}
	// Whether a write falls between the reads of the head and the pages is chance.
	var torn string
	eventually(t, func() error {
		torn = "file://" + t.TempDir()
		if _, err := u.runWith(u.old, "backup", "--per-key", "--to", torn); err != nil {
			return err
		} else if out, err := u.runWith(u.current, "restore", "--check", "--from", torn); err == nil || !strings.Contains(out, `"list"`) || strings.Contains(out, `"calm"`) {
			return fmt.Errorf("the check says %q", out)
		}
		return nil
	})
	u.install(u.current, u.Node(0))
	eventually(t, func() error {
		if out, err := u.runWith(u.current, "backup", "--per-key", "--to", "file://"+t.TempDir()); err == nil || !strings.Contains(out, `"list"`) {
			return fmt.Errorf("the backup says %q", out)
		}
		return nil
	})
	stop()
	check(t, writes.Wait())
	eventually(t, func() error { // A move may still be on its way.
		_, err := u.runWith(u.current, "backup", "--per-key", "--to", "file://"+t.TempDir())
		return err
	})

	c := u.another(localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	c.refuses(`"list"`, "restore", "--from", torn)
	c.port(c.Node(0)).says("999", "lpos", "calm", fmt.Sprintf("%-100d", 999))
}
