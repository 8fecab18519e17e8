package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A Redis connection ends with its node. The client must still know what became of each command:
// one without a reply was not applied. Connections to the other nodes see nothing.
func TestARollingRestartLeavesNoRedisCommandUndecided(t *testing.T) {
	c := start(t, localcluster.Options{})
	l := c.load()
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	counters := make([]redisCounter, len(c.Nodes()))
	for i, n := range c.Nodes() {
		counters[i] = redisCounter{addr: n.RESP, key: key(i*loadKeys/len(counters)) + "-redis"}
		clients.Go(func() { counters[i].run(ctx, t) })
	}
	for _, n := range c.Nodes() {
		l.advances()
		check(t, n.Restart(testContext(t)))
		c.wait()
	}
	stop()
	clients.Wait()
	db := c.dial(c.Nodes()...)
	for _, counter := range counters {
		got, _, err := db.Get(testContext(t), []byte(counter.key))
		check(t, err)
		if string(got) != strconv.Itoa(counter.acknowledged) || counter.breaks > 1 {
			t.Errorf("%s is %s after %d acknowledged increments, and %d connections broke", counter.key, got, counter.acknowledged, counter.breaks)
		}
		t.Logf("%s: %d increments; the slowest batch took %v", counter.key, counter.acknowledged, counter.slowest)
	}
	l.finishUnharmed()
}

// A redisCounter increments one key through one node, in pipelined batches, and never resends.
type redisCounter struct {
	addr, key            string
	acknowledged, breaks int
	slowest              time.Duration // Of the batches on its first connection.
}

func (r *redisCounter) run(ctx context.Context, t *testing.T) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", r.addr)
		if err != nil {
			continue
		}
		for in := bufio.NewReader(conn); err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			err = r.batch(t, conn, in)
		}
		conn.Close()
		if err != nil {
			r.breaks++
		}
	}
}

func (r *redisCounter) batch(t *testing.T, conn net.Conn, in *bufio.Reader) error {
	const depth = 8
	began := time.Now()
	if _, err := io.WriteString(conn, strings.Repeat(fmt.Sprintf("INCR %s\r\n", r.key), depth)); err != nil {
		return err
	}
	for range depth {
		switch reply, err := in.ReadString('\n'); {
		case err != nil:
			return err
		case reply[0] == ':':
			r.acknowledged++
		case r.breaks == 0 || !strings.HasPrefix(reply, "-TRYAGAIN"): // A node may refuse while it starts.
			t.Errorf("%s answered %q", r.addr, reply)
		}
	}
	if r.breaks == 0 {
		r.slowest = max(r.slowest, time.Since(began))
	}
	return nil
}
