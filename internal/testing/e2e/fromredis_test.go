package e2e

import (
	"fmt"
	"io"
	"maps"
	"net"
	"os/exec"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/backup/fromredis"
	"github.com/drover-kv/drover/internal/backup/job"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

// firstBuild's directories open in no release.
const firstBuild = "054a3ef"

// fillThrough writes several pages of small keys, and more large values than one reply may hold.
func fillThrough(t *testing.T, db *redis.Client) dataset {
	data := dataset{"\x00\xff binary\r\n": "\x00", "empty": ""}
	for i := range 2500 {
		data[key(i)] = strings.Repeat("v", i%50)
	}
	for i := range 40 {
		data["large"+key(i)] = strings.Repeat(string(rune('A'+i)), 1<<20)
	}
	pipe := db.Pipeline()
	for k, v := range data {
		pipe.Set(testContext(t), k, v, 0)
		if len(v) > 50 {
			_, err := pipe.Exec(testContext(t))
			check(t, err)
		}
	}
	_, err := pipe.Exec(testContext(t))
	check(t, err)
	return data
}

func realRedis(t *testing.T, password string) *redis.Client {
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skip("redis-server is not installed")
	}
	addr, release, err := localcluster.ReserveAddr()
	check(t, err)
	t.Cleanup(release)
	_, port, _ := net.SplitHostPort(addr)
	server := exec.CommandContext(t.Context(), "redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir(), "--requirepass", password)
	check(t, server.Start())
	db := redis.NewClient(&redis.Options{Addr: addr, Password: password, ReadTimeout: hangTimeout})
	t.Cleanup(func() {
		db.Close()
		_ = server.Wait() // It reports the kill.
	})
	eventually(t, func() error { return db.Ping(t.Context()).Err() })
	return db
}

func TestARestoreCopiesARunningRedis(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	db, ctx := realRedis(t, "s3cret"), testContext(t)
	url, data := "redis://:s3cret@"+db.Options().Addr, fillThrough(t, db)
	check(t, db.Expire(ctx, key(1), time.Hour).Err())
	check(t, db.XGroupCreateMkStream(ctx, "cart", "group", "$").Err())
	check(t, db.Set(ctx, "huge", strings.Repeat("x", 1<<20+1), 0).Err())

	c.refuses("WRONGPASS", "restore", "--from", "redis://:wrong@"+db.Options().Addr)
	c.refuses(`1 with a stream that has consumer groups, such as "cart"; 1 with a value of over 1 MiB, such as "huge"`, "restore", "--from", url)
	if out := c.run("restore", "--from", url, "--skip-unsupported"); strings.Contains(out, "s3cret") || !strings.Contains(out, "Copied 2,542 keys") {
		t.Errorf("it printed %s", out)
	}
	if !maps.Equal(c.contents(), data) {
		t.Error("the copy differs")
	}
	ttl, _, err := c.dial(c.Nodes()...).TTL(ctx, []byte(key(1)))
	if left := db.PTTL(ctx, key(1)).Val(); ttl < left || ttl > time.Hour+time.Minute {
		t.Errorf("the key has %v to live, and %v in Redis: %v", ttl, left, err)
	}

	c.run("del", key(2))
	c.run("put", key(3), "newer")
	data[key(3)] = "newer"
	c.refuses("not empty", "restore", "--from", url, "--skip-unsupported")
	c.run("restore", "--from", url, "--skip-unsupported", "--add")
	if !maps.Equal(c.contents(), data) {
		t.Error("--add did not copy just what was lacking")
	}
}

func TestARestoreCopiesTheCollectionsOfRedis(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	from, ctx := realRedis(t, ""), testContext(t)
	reads := map[string][]any{}
	for _, n := range []int{3, 1000} {
		pipe, name := from.Pipeline(), func(kind string) string { return kind + strconv.Itoa(n) }
		for i := range n {
			pipe.HSet(ctx, name("hash"), key(i), i)
			pipe.SAdd(ctx, name("set"), i)
			pipe.ZAdd(ctx, name("zset"), redis.Z{Score: 1 / float64(i), Member: key(i)})
			pipe.LPush(ctx, name("list"), i%7)
			pipe.Do(ctx, "xadd", name("stream"), i+1, "z", i, "a", "")
		}
		pipe.Do(ctx, "xdel", name("stream"), n)
		pipe.Expire(ctx, name("list"), time.Hour)
		_, err := pipe.Exec(ctx)
		check(t, err)
		reads[name("hash")], reads[name("set")] = []any{"hmget", name("hash"), key(0), key(n - 1), key(n)}, []any{"zunion", 1, name("set")}
		reads[name("zset")], reads[name("list")] = []any{"zrange", name("zset"), 0, -1, "withscores"}, []any{"lrange", name("list"), 0, -1}
		reads[name("stream")] = []any{"xrange", name("stream"), "-", "+"}
	}
	for range 13 {
		check(t, from.RPush(ctx, "long", strings.Repeat("x", 1_000_000)).Err())
	}
	url := "redis://" + from.Options().Addr
	c.refuses(`1 with a collection of over 12 MiB, such as "long"`, "restore", "--from", url)
	c.prints("Copied 10 keys", "restore", "--from", url, "--skip-unsupported")

	to := redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, ReadTimeout: hangTimeout})
	defer to.Close()
	for name, read := range reads {
		eventually(t, func() error {
			if got, want := to.Do(ctx, read...), from.Do(ctx, read...); got.Err() != nil || !reflect.DeepEqual(got.Val(), want.Val()) {
				return fmt.Errorf("%s has %.200s", name, got)
			}
			return nil
		})
	}
	if ttl, fields := to.TTL(ctx, "list1000").Val(), to.HLen(ctx, "hash1000").Val(); ttl <= 0 || ttl > time.Hour || fields != 1000 {
		t.Errorf("the list has %v to live, and the hash %d fields", ttl, fields)
	}
	if err := to.Do(ctx, "xadd", "stream3", 3, "f", "v").Err(); err == nil {
		t.Error("a stream takes an ID that it has had")
	}
	c.refuses("holds a Redis zset", "get", "zset1000")
	if got, want := c.run("scan", "hash", "s", "--limit", "3"), "hash1000\t(Redis hash)\nhash3\t(Redis hash)\nlist1000\t(Redis list)\n"; got != want {
		t.Errorf("scan printed %q", got)
	}
	if got, want := c.run("scan", "hash", "list2", "--reverse"), "list1000\t(Redis list)\nhash3\t(Redis hash)\nhash1000\t(Redis hash)\n"; got != want {
		t.Errorf("scan --reverse printed %q", got)
	}
}

func TestARestoreCopiesAClusterOfTheFirstBuild(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	old := c.another(localcluster.Options{Nodes: 1, Binary: localtest.BinaryAt(t, firstBuild)})
	db := redis.NewClient(&redis.Options{Addr: old.Node(0).RESP, Protocol: 2, ReadTimeout: hangTimeout})
	defer db.Close()
	old.run("split", key(1000), "large")
	data := fillThrough(t, db)
	c.run("restore", "--from", "redis://"+old.Node(0).RESP)
	if got := c.contents(); !maps.Equal(got, data) {
		t.Errorf("the copy differs, and has %d keys of %d", len(got), len(data))
	}
}

func TestACopyFailsIfRedisGainsAKeyThatItCannotTake(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	db, ctx := realRedis(t, "s3cret"), testContext(t)
	source, err := fromredis.Open("redis://:s3cret@" + db.Options().Addr)
	check(t, err)
	defer source.Close()
	_, err = fromredis.Copy{From: source, To: c.router(), Report: func(p job.Progress) {
		if p.Stage == "copying" {
			db.HSet(ctx, "cart", "a", "b")
		}
	}}.Run(ctx)
	if err == nil || !strings.Contains(err.Error(), `"cart"`) {
		t.Errorf("the copy ended with %v", err)
	}
}

// nearlyFullRedis has 12 MB of values, and evicts keys once it needs 2 MB more.
func nearlyFullRedis(t *testing.T) (*redis.Client, dataset) {
	db, ctx, data := realRedis(t, ""), testContext(t), dataset{}
	for i := range 1000 {
		data[key(i)] = strings.Repeat("v", 12000)
		check(t, db.Set(ctx, key(i), data[key(i)], 0).Err())
	}
	used, err := strconv.Atoi(db.InfoMap(ctx, "memory").Item("Memory", "used_memory"))
	check(t, err)
	check(t, db.ConfigSet(ctx, "maxmemory-policy", "allkeys-lru").Err())
	check(t, db.ConfigSet(ctx, "maxmemory", strconv.Itoa(used+2e6)).Err())
	return db, data
}

func TestACopyMakesRedisEvictNothing(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	db, data := nearlyFullRedis(t)
	c.run("restore", "--from", "redis://"+db.Options().Addr)
	if got, left := c.contents(), db.DBSize(testContext(t)).Val(); !maps.Equal(got, data) || int(left) != len(data) {
		t.Errorf("of %d keys the copy has %d, and Redis %d", len(data), len(got), left)
	}
}

func TestACopyFailsIfRedisEvictsKeys(t *testing.T) {
	needsCores(t, 2)
	c, ctx := start(t, localcluster.Options{Nodes: 1}), testContext(t)
	db, _ := nearlyFullRedis(t)
	source, err := fromredis.Open("redis://" + db.Options().Addr)
	check(t, err)
	defer source.Close()
	_, err = fromredis.Copy{From: source, To: c.router(), Report: func(p job.Progress) {
		if p.Stage == "copying" && p.Done == 0 {
			check(t, db.ConfigSet(ctx, "maxmemory", "8mb").Err())
		}
	}}.Run(ctx)
	if err == nil || !strings.Contains(err.Error(), "has evicted") {
		t.Errorf("it ended with %v", err)
	}
	c.refuses("raise its maxmemory", "restore", "--add", "--from", "redis://"+db.Options().Addr)
	check(t, db.ConfigSet(ctx, "maxmemory", "16mb").Err())
	c.run("restore", "--add", "--from", "redis://"+db.Options().Addr)
	if got, left := len(c.contents()), db.DBSize(ctx).Val(); got < int(left) {
		t.Errorf("the copy has %d keys, and Redis still %d", got, left)
	}
}

func TestACopyOfCollectionsMakesRedisEvictNothing(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	db, ctx, long := realRedis(t, ""), testContext(t), strings.Repeat("x", 20_000)
	for i := range 4 {
		pipe := db.Pipeline()
		for n := range 500 {
			text := key(n) + long[:len(long)*(n/300)] // The first elements do not tell of the last.
			pipe.RPush(ctx, "list"+key(i), text)
			pipe.HSet(ctx, "hash"+key(i), key(n), text)
			pipe.Do(ctx, "xadd", "stream"+key(i), n+1, "f", text)
		}
		_, err := pipe.Exec(ctx)
		check(t, err)
	}
	used, err := strconv.Atoi(db.InfoMap(ctx, "memory").Item("Memory", "used_memory"))
	check(t, err)
	check(t, db.Do(ctx, "config", "set", "maxmemory-policy", "allkeys-lru", "maxmemory", used+2e6).Err())
	c.prints("Copied 12 keys", "restore", "--from", "redis://"+db.Options().Addr)
	if left := db.DBSize(ctx).Val(); left != 12 {
		t.Errorf("Redis has %d keys left", left)
	}
	to := c.port(c.Node(0))
	for _, read := range [][]any{{"lrange", "list" + key(3), 0, -1}, {"xrange", "stream" + key(3), "-", "+"}, {"hlen", "hash" + key(3)}} {
		check(t, db.ConfigSet(ctx, "maxmemory", "0").Err())
		to.says(fmt.Sprint(db.Do(ctx, read...).Val()), read...)
	}
}

// A meddler stands between a copy and its source, and acts before it passes on each read.
func meddler(t *testing.T, source string, before func(request string) (reply string)) (url string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	serve := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", source)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far)
		for buf := make([]byte, 1<<16); err == nil; {
			var n int
			n, err = near.Read(buf)
			if reply := before(strings.ToLower(string(buf[:n]))); reply != "" {
				io.WriteString(near, reply)
			} else {
				far.Write(buf[:n])
			}
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go serve(near)
		}
	}()
	return "redis://" + l.Addr().String()
}

func TestACopyTakesACollectionWholeOrFails(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	db, ctx := realRedis(t, ""), testContext(t)
	port{db, t}.push("jobs")
	var pops atomic.Int64
	url := meddler(t, db.Options().Addr, func(request string) string {
		if strings.Contains(request, "lrange") && pops.Add(-1) >= 0 {
			db.LPop(ctx, "jobs")
		} else if strings.Contains(request, "hpttl") { // As Redis 7.4 answers.
			return "*1\r\n:5000\r\n"
		}
		return ""
	})
	pops.Store(1000)
	c.refuses(`"jobs" keeps changing`, "restore", "--from", url)
	pops.Store(8) // They end within the second reading, which is the first that counts.
	db.HSet(ctx, "tokens", "reset", "secret")
	c.prints(`1 with a hash whose fields have times to live, such as "tokens"`, "restore", "--from", url, "--skip-unsupported")
	c.port(c.Node(0)).says(fmt.Sprint(db.Do(ctx, "lrange", "jobs", 0, -1).Val()), "lrange", "jobs", 0, -1)
}

func TestACopyFromDroverKeepsTheLastIDsOfStreams(t *testing.T) {
	needsCores(t, 2)
	u := startUpgradeFrom(t, localtest.BinaryAt(t, release.Of(version.V0_5)), localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)})
	c, from := u.another(localcluster.Options{Nodes: 1, Dir: localtest.MemoryDir(t)}), u.port(u.Node(0))
	for _, id := range []string{"7-3", "7-4"} {
		from.says(id, "xadd", "drained", id, "f", "v")
		from.says(id, "xadd", "shortened", id, "f", "v")
	}
	from.says("2", "xtrim", "drained", "maxlen", 0)
	from.says("1", "xdel", "shortened", "7-4")
	for range 20 {
		from.says("", "rpush", "long", strings.Repeat("x", 1_000_000))
	}
	url := "redis://" + u.Node(0).RESP
	c.refuses("2 with a stream whose last ID the source cannot tell", "restore", "--from", url)
	u.installStopped()
	c.prints(`1 with a collection of over 12 MiB, such as "long"`, "restore", "--from", url, "--skip-unsupported")
	for _, key := range []string{"drained", "shortened"} {
		c.port(c.Node(0)).says("7-5", "xadd", key, "7-*", "f", "v")
	}
}
