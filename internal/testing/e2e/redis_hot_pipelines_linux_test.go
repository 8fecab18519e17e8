package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

var (
	hotPipelines  = flag.Int("hot-pipelines", 32, "how many connections the busy client of TestHotRedisPipelines has")
	hotValueBytes = flag.Int("hot-value-bytes", 1000, "the length of its values")
)

// Only a command that starts a key queue waits for credit, but those that follow it use the credit up. So
// connections whose key queues never run empty keep the node's Redis port to themselves. The busy client
// here is well behaved: it reads every reply.
//
//gate:disk
func TestHotRedisPipelinesStarveNoOtherClient(t *testing.T) {
	needsCores(t, 4)
	s := besiege(t, 512, 4096, 16)
	node, cfg := s.leaderOf("counter"), s.as(t, "read-write")
	modest := redis.NewClient(&redis.Options{Addr: node.RESP, TLSConfig: s.as(t, "admin"), MaxRetries: -1, ReadTimeout: 10 * time.Second})
	defer modest.Close()
	check(t, modest.Set(testContext(t), "mine", "", 0).Err())

	ctx, stop := context.WithCancel(testContext(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var served, refused atomic.Int64
	for i := range *hotPipelines {
		conn, err := tls.Dial("tcp", node.RESP, cfg)
		check(t, err)
		context.AfterFunc(ctx, func() { conn.NetConn().Close() })
		var round []byte
		for j := range 8 {
			round = fmt.Appendf(round, "SET counter/%d/%d %0*d\r\n", i, j, *hotValueBytes, 0)
		}
		running.Go(func() {
			for batch := bytes.Repeat(round, 128); ctx.Err() == nil; {
				_, _ = conn.Write(batch)
			}
		})
		running.Go(func() {
			for replies := bufio.NewScanner(conn); replies.Scan(); {
				if replies.Text() == "+OK" {
					served.Add(1)
				} else {
					refused.Add(1)
				}
			}
		})
	}
	time.Sleep(3 * time.Second)

	p := &probe{try: func(ctx context.Context) error { return modest.Set(ctx, "mine", "", 0).Err() }}
	probing, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	served.Store(0)
	refused.Store(0)
	p.repeat(probing)
	t.Logf("the busy client: %d served, %d refused", served.Load(), refused.Load())
	t.Logf("the modest client: %d served, %d refused, slowest %v", p.served, p.failed, p.slowest.Round(time.Millisecond))
	if p.failed > p.served {
		t.Errorf("most of the modest client's writes were refused: %v", p.firstFailure)
	}
}
