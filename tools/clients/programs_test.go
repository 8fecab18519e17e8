package clients

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// run runs a program with the cluster's address in its environment, and returns what it printed.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	host, port, _ := net.SplitHostPort(addr)
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), "REDIS_URL=redis://"+addr, "REDIS_HOST="+host, "REDIS_PORT="+port)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
	return string(out)
}

// need skips the test unless a command succeeds. CI has installed everything, and so skips nothing.
func need(t *testing.T, program string, args ...string) {
	t.Helper()
	if err := exec.Command(program, args...).Run(); err != nil && os.Getenv("DROVER_TEST_ALL_CLIENTS") != "" {
		t.Fatalf("%s %v: %v", program, args, err)
	} else if err != nil {
		t.Skipf("%s %v: %v; see install.sh", program, args, err)
	}
}

func TestNode(t *testing.T) {
	t.Parallel()
	const node = "node/node_modules/.bin/node"
	need(t, node, "--version")
	t.Log(run(t, node, "--test-force-exit", "--test", "node/clients.test.js", "node/locks.test.js"))
}

func TestPython(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3" // The one that sees Debian's packages.
	need(t, python, "-c", "import redis, hiredis, django_redis, flask_caching")
	t.Log(run(t, python, "clients.py", "-v"))
}

// TestCachesThatFlush is not parallel, since they empty the database. CI does not install them.
func TestCachesThatFlush(t *testing.T) {
	const python = "current/bin/python"
	if _, err := os.Stat(python); err != nil {
		t.Skip("it needs `install.sh all`")
	}
	if err := operate("set", "allow-flush", "true"); err != nil {
		t.Fatal(err)
	}
	t.Log(run(t, python, "current.py", "-v"))
	run(t, "/usr/bin/ruby", "rails.rb")
}

func TestPHP(t *testing.T) {
	t.Parallel()
	need(t, "php", "-r", "new Redis();")
	run(t, "php", "clients.php")
}

func TestRedisCLI(t *testing.T) {
	t.Parallel()
	need(t, "redis-cli", "--version")
	cli := func(args ...string) string {
		return run(t, "redis-cli", append([]string{"-u", "redis://" + addr}, args...)...)
	}
	mset, want := []string{"MSET"}, ""
	for i := range 1000 {
		key := fmt.Sprintf("cli:%03d", i)
		mset, want = append(mset, key, "x"), want+key+"\n"
	}
	cli(mset...)
	pipe := exec.CommandContext(t.Context(), "redis-cli", "-u", "redis://"+addr, "--pipe")
	pipe.Stdin = strings.NewReader(strings.Repeat("INCR piped\r\n", 20_000))
	if out, err := pipe.CombinedOutput(); err != nil || cli("GET", "piped") != "20000\n" {
		t.Errorf("redis-cli --pipe: %v\n%s", err, out)
	}
	for _, protocol := range []string{"-2", "-3"} {
		if got := cli(protocol, "--scan", "--pattern", "cli:*"); got != want {
			t.Errorf("redis-cli %s --scan printed %d lines", protocol, strings.Count(got, "\n"))
		}
	}
}
