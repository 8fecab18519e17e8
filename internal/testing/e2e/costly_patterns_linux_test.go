package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// Each KEYS or SCAN matches a whole page on a goroutine of its own, at a cost of the pattern's length for each byte
// of each key. The keys here are ordinary ones.
func TestCostlyPatternsKeepNoClientOut(t *testing.T) {
	needsCores(t, 4)
	s := besiege(t, 512, 4096, 16)
	group, ctx := errgroup.WithContext(testContext(t))
	group.SetLimit(256)
	for i := range 5000 {
		group.Go(func() error { return s.db.Put(ctx, fmt.Appendf(nil, "a-session:%032x", i), []byte("alice")) })
	}
	check(t, group.Wait())

	node := s.leaderOf("row")
	probes := s.probes(t, node, s.others(node)[0])
	ctx, stop := context.WithCancel(testContext(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var conns []*tls.Conn
	for range 200 {
		conn, err := tls.Dial("tcp", node.RESP, s.as(t, "read-only"))
		check(t, err)
		context.AfterFunc(ctx, func() { conn.NetConn().Close() })
		go io.Copy(io.Discard, conn)
		// After some small values, the node expects small answers, and so reads further ahead.
		_, err = conn.Write(bytes.Repeat(fmt.Appendf(nil, "GET a-session:%032x\r\n", 0), 300))
		check(t, err)
		conns = append(conns, conn)
	}
	commands := []byte(strings.Repeat("KEYS *["+strings.Repeat("#", 4090)+"]\r\n", 32))
	for _, conn := range conns {
		running.Go(func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = conn.Write(commands)
			}
		})
	}
	time.Sleep(time.Second)
	for _, p := range probes {
		running.Go(func() { p.repeat(ctx) })
	}
	time.Sleep(20 * time.Second)
	stop()
	running.Wait()
	for _, p := range probes {
		t.Logf("%s: %d served, %d failed, slowest %v", p.name, p.served, p.failed, p.slowest.Round(time.Millisecond))
		if p.failed > 0 || p.served == 0 {
			t.Errorf("%s were not all served: %v", p.name, p.firstFailure)
		}
	}
	s.checkNodes(t)
}
