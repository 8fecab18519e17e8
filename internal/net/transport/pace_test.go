package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/codec"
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

func TestAWaitForATurnHoldsUpNeitherAnotherConnectionNorAStop(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		served, ended := make(chan string, 2), make(chan error, 2)
		services := &Services{
			Clients: serveFunc(func(who Principal, c *Call) {
				served <- string(c.Request.Key)
				echo(who, c)
			}),
			port: newPort(Room{Sessions: func(req *wire.Request) (time.Duration, int) {
				return map[string]time.Duration{"stuck": time.Hour}[string(req.Key)], 1
			}}),
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i, key := range []string{"stuck", "other"} {
			near, far := net.Pipe()
			account := accountFor(far)
			context.AfterFunc(ctx, closer(far, account)) // As a Server does.
			go func() { ended <- serveClient(ctx, far, wire.Hello{}, account, services) }()
			go io.Copy(io.Discard, near)
			req := wire.Request{Op: wire.Put, Range: 2, Key: []byte(key), ID: wire.WriteID{Session: wire.SessionID(1 + i), Seq: 1}, Deadline: clock.Never}
			f := newFrames()
			f.next()
			f.buf = req.Append(codec.AppendUint(codec.AppendUint(f.buf, itemCall), uint64(1)))
			if err := f.writeTo(near); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if len(served) != 1 || <-served != "other" || len(ended) > 0 {
			t.Error("the one call should wait, and the other be served")
		}
		stop()
		time.Sleep(time.Millisecond) // The wait polls.
		synctest.Wait()
		if len(ended) != 2 {
			t.Error("the stop waits for the turn")
		}
	})
}
