package resp

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestGoRedis(t *testing.T) { tryGoRedis(t, &redis.Options{Addr: open(t, nil).addr}) }

func TestGoRedisWithAPassword(t *testing.T) {
	addr := open(t, func(d *frontend) { d.Auth = passwords{} }).addr
	tryGoRedis(t, &redis.Options{Addr: addr, Username: "ann", Password: "write"})
}

func TestRedisTools(t *testing.T) { tryRedisTools(t, open(t, nil).addr) }

func tryGoRedis(t *testing.T, options *redis.Options) {
	ctx, db := t.Context(), redis.NewClient(options)
	defer db.Close()
	want := func(cmd redis.Cmder, suffix string) {
		t.Helper()
		if !strings.HasSuffix(cmd.String(), suffix) {
			t.Errorf("%v, want %s", cmd, suffix)
		}
	}
	want(db.Ping(ctx), ": PONG")
	want(db.Set(ctx, "go:a", 1, 0), ": OK")
	want(db.SetNX(ctx, "go:a", 2, 0), ": false")
	want(db.SetIFEQ(ctx, "go:a", 5, "1", 0), ": OK")
	want(db.Get(ctx, "go:none"), "redis: nil")
	both, err := db.TxPipelined(ctx, func(p redis.Pipeliner) error { p.IncrBy(ctx, "go:a", 2); return p.Decr(ctx, "go:a").Err() })
	if err != nil {
		t.Fatal(err)
	}
	want(both[0], ": 7")
	want(both[1], ": 6")
	want(redis.NewScript("return redis.call('DECR', KEYS[1])").Run(ctx, db, []string{"go:a"}), ": 5")
	if _, err := db.Pipelined(ctx, func(p redis.Pipeliner) error {
		for range 100 {
			p.IncrBy(ctx, "go:a", 2)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
	want(db.Do(ctx, "RANGE", "go:", "go;"), ": [go:a 205]")
	want(db.Del(ctx, "go:a", "go:none"), ": 1")
}

func tryRedisTools(t *testing.T, addr string) {
	host, port, _ := net.SplitHostPort(addr)
	run := func(want, stdin, tool string, args ...string) {
		t.Helper()
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(tool, "is not installed")
		}
		cmd := exec.CommandContext(t.Context(), tool, append([]string{"-h", host, "-p", port}, args...)...)
		cmd.Stdin = strings.NewReader(stdin)
		out, err := cmd.CombinedOutput()
		if text := string(out); err != nil || !strings.Contains(text, want) || strings.Contains(text, "ERR") || strings.Contains(text, "WARN") {
			t.Errorf("%s %v: %v\n%s", tool, args, err, out)
		}
	}
	var load strings.Builder
	for i := range 500 {
		load.WriteString(encode("SET", fmt.Sprint("cli:", i), "x"))
	}
	run("errors: 0, replies: 500", load.String(), "redis-cli", "--pipe")
	run("cli:0\nx\ncli:1\nx\n", "", "redis-cli", "RANGE", "cli:", "cli;", "LIMIT", "2")
	run("OK\n2\n", "SET cli:n 1\nINCR cli:n\n", "redis-cli")
	run("MSET", "", "redis-benchmark", "--csv", "-n", "400", "-c", "5", "-P", "4", "-t", "ping,set,get,incr,mset")
	run("400\n", "", "redis-cli", "GET", "counter:__rand_int__")
}
