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
		Pace: func(req *wire.Request, _ bool) time.Duration {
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
