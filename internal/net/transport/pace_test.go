package transport

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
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
		Room: Room{Sessions: func(req *wire.Request) (time.Duration, int) {
			return map[string]time.Duration{"paced": 2 * pause}[string(req.Key)], 1
		}},
	})
	c, began := connect(t, addr, nil), time.Now()
	keys := []string{"before", "paced", "behind"}
	for i, key := range keys {
		req := &wire.Request{Op: wire.Put, Range: 2, Key: []byte(key), ID: wire.WriteID{Session: wire.SessionID(1 + i), Seq: 1}}
		for c.Send(req, clock.Never, make(waiter, 2)) != nil { // On a slow machine.
			_ = c.Ping(func() {})
			time.Sleep(time.Millisecond)
		}
	}
	for _, want := range keys {
		if got := <-served; got != want || want == "paced" && time.Since(began) < pause {
			t.Fatalf("%s is served after %v, and %s is next", got, time.Since(began), want)
		}
	}
}
