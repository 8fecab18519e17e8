package transport

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestACallThatWaitsForItsTurnHoldsUpOnlyThoseBehindIt(t *testing.T) {
	const pause = 20 * time.Millisecond
	served := make(chan string, 8)
	s, addr := listen(t, nil)
	s.Activate(Services{
		Self: self,
		Clients: serveFunc(func(who Principal, c *Call) {
			served <- string(c.Request.Key)
			echo(who, c)
		}),
		Pace: func(req *wire.Request, _ wire.Queue) time.Duration {
			return map[string]time.Duration{"paced": pause, "stuck": time.Hour}[string(req.Key)]
		},
	})
	c, began := connect(t, addr, nil), time.Now()
	keys := []string{"before", "paced", "behind"}
	for _, key := range append(keys, "stuck") {
		ask(t, c, key)
	}
	for _, want := range keys {
		if got := <-served; got != want || want == "paced" && time.Since(began) < pause {
			t.Fatalf("%s is served after %v, and %s is next", got, time.Since(began), want)
		}
	}
	ask(t, connect(t, addr, nil), "other")
	if got := <-served; got != "other" {
		t.Errorf("%s is served", got)
	}
	s.Close() // It must not wait for the turn.
}

func TestOnlyAConnectionThatKeepsWaitingIsTakenForAFlood(t *testing.T) {
	const turn = 100 * time.Millisecond
	queues := make(chan wire.Queue, 1)
	s, addr := listen(t, nil)
	s.Activate(Services{
		Self: self, Clients: serveFunc(echo),
		Pace: func(_ *wire.Request, queue wire.Queue) time.Duration {
			queues <- queue
			return turn
		},
	})
	next := func(c *Conn) wire.Queue {
		ask(t, c, "k")
		return <-queues
	}
	flood := connect(t, addr, nil)
	if first, second := next(flood), next(flood); first != wire.ClientQueue || second != wire.ClientQueue {
		t.Error("one wait makes a flood")
	}
	for turns := 2; next(flood) != wire.FloodQueue; turns++ {
		if turns == 100 {
			t.Fatal("no number of waits makes a flood")
		}
	}
	if next(connect(t, addr, nil)) != wire.ClientQueue {
		t.Error("another connection is taken for the flood")
	}
}
