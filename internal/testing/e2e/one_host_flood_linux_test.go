package e2e

import (
	"context"
	"flag"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

var silentFlood = flag.Int("silent-flood", 4000, "how many connections TestASilentFlood keeps open")

// When every place is taken by a young guest, the port stops accepting, for all hosts and for peers. Here one host
// only opens TCP connections, fewer than the kernel queues.
func TestASilentFloodFromOneHostKeepsNoOtherOut(t *testing.T) {
	needsCores(t, 4)
	s := besiege(t, 128, 4096, 16)
	node := s.leaderOf("row")
	probes := s.probes(t, node, s.others(node)[0])
	ctx, stop := context.WithCancel(testContext(t))
	var running sync.WaitGroup
	from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for range *silentFlood {
		running.Go(func() {
			for ctx.Err() == nil {
				pause := time.After(time.Second)
				if conn, err := from.DialContext(ctx, "tcp", node.Listen); err == nil {
					keep := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = io.CopyN(io.Discard, conn, 1)
					keep()
					conn.Close()
				}
				<-pause
			}
		})
	}
	time.Sleep(2 * time.Second)
	for _, p := range probes {
		running.Go(func() { p.repeat(ctx) })
	}
	time.Sleep(15 * time.Second)
	stop()
	running.Wait()
	for _, p := range probes {
		t.Logf("%s: %d served, %d failed, slowest %v", p.name, p.served, p.failed, p.slowest.Round(time.Millisecond))
		if p.failed > 0 || p.served == 0 {
			t.Errorf("%s were not all served: %v", p.name, p.firstFailure)
		}
	}
}

// This is the long form of TestNoClientExhaustsANode, for one abuse on the smallest node. No new connection can be told from the flood.
func TestAFloodOfHandshakesFailsOnlyNewConnectionsOfItsHost(t *testing.T) {
	needsCores(t, 4)
	*abuseFor = 5 * time.Second // It has this process to itself.
	s := besiege(t, 128, 4096, 16)
	s.mayFailNew = true
	s.suffer(t, abuses[0], *abuseFor)
}

// This is the long form for another abuse.
func TestUnreadRedisGetsFailNoSmallCommand(t *testing.T) {
	needsCores(t, 4)
	if knownbug.Expect(t, "flood-fails-a-logged-in-client", "were not all served|were locked out") {
		return
	}
	*abuseFor = 5 * time.Second // It has this process to itself.
	unread := slices.IndexFunc(abuses, func(a abuse) bool { return a.name == "many unread Redis gets" })
	besiege(t, 128, 4096, 16).suffer(t, abuses[unread], *abuseFor)
}
