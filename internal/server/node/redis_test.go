package node

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A command left unread in the socket would be applied whenever the node joined,
// over whatever its client had written since through other nodes.
func TestANodeThatHasNotJoinedRefusesRedisCommands(t *testing.T) {
	conn := dialRedis(t, startUnjoined(t, Platform{}).RESP)
	replies := bufio.NewReader(conn)
	for _, command := range []string{"SET k v", "GET k", "MSET a 1 b 2", "RANGE a z"} {
		fmt.Fprintf(conn, "%s\r\n", command)
		if reply, err := replies.ReadString('\n'); !strings.HasPrefix(reply, "-TRYAGAIN: this node is ") {
			t.Fatalf("%s: %q, %v", command, reply, err)
		}
	}
}

func TestACommandWaitsForANodeThatIsAboutToServe(t *testing.T) {
	d := &redisFrontend{ready: func() error { return nil }, unfit: func() error { return nil }}
	answer := make(chan wire.Code, 1)
	// The router answers an oversized key by itself, which shows that it got there.
	d.StartFor(0, wire.Request{Op: wire.Get, Key: make([]byte, wire.MaxKeyBytes+1)}, time.Minute, func(r wire.Response, _ error) { answer <- r.Code })
	r := router.New(router.Config{Seeds: []string{"127.0.0.1:1"}})
	defer r.Close()
	d.route(r)
	if code := <-answer; code != wire.Invalid {
		t.Fatalf("code %d: the command never reached the router", code)
	}
}

// A dial that never ends stands for one that waits behind a flood of the native port.
func TestTheRedisPortDoesNotDependOnTheNativePort(t *testing.T) {
	cfg := startUnjoined(t, Platform{Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	conn := dialRedis(t, cfg.RESP)
	operator := api.NewClient([]string{cfg.Listen}, func(ctx context.Context, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, nil)
	})
	if _, err := operator.Init(t.Context()); err != nil {
		t.Fatal(err)
	}
	for replies, reply := bufio.NewReader(conn), ""; reply != "+OK\r\n"; time.Sleep(10 * time.Millisecond) {
		fmt.Fprint(conn, "SET k v\r\n")
		next, err := replies.ReadString('\n')
		if err != nil {
			t.Fatalf("%v, after %q", err, reply)
		}
		reply = next
	}
}

// dialRedis waits for a port to open.
func dialRedis(t *testing.T, addr string) net.Conn {
	conn, err := bubble.Dial(t.Context(), addr)
	for giveUp := time.Now().Add(time.Minute); err != nil && time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		conn, err = bubble.Dial(t.Context(), addr)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

// startUnjoined starts a node that waits for a cluster.
func startUnjoined(t *testing.T, platform Platform) Config {
	reserve := func() string {
		addr, release, err := localcluster.ReserveAddr()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		return addr
	}
	cfg := Config{Dir: t.TempDir(), Listen: reserve(), RESP: reserve(), Platform: platform, Memory: 1 << 30, Log: slog.New(slog.DiscardHandler)}
	dir, err := identity.Open(cfg.Dir)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- runIncarnation(ctx, cfg, dir) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		dir.Close()
	})
	return cfg
}
