package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

func TestALateNodeTakesCreditAwayAndGivesItBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var isLate atomic.Bool
		s, addr := listen(t, nil)
		s.Activate(Services{
			Self: self,
			Clients: serveFunc(func(who Principal, c *Call) {
				if c.Request.Op == wire.Get {
					echo(who, c)
				}
			}),
			Room: Room{Load: func() (l admission.Load) {
				if isLate.Load() {
					l.Lag = time.Hour
				}
				return l
			}},
		})
		c := connect(t, addr, nil)
		roundTrip(t, c, "k")
		// The scans get no answer. Unless the node is congested, too few are sent to use up a full pool.
		claim := admission.Claim{Kind: admission.Writes, Cost: 256}
		isLate.Store(true)
		for c.HasCredit(claim) {
			if err := c.SendCosting(claim, &wire.Request{Op: wire.Scan, Range: 2}, clock.Never, make(waiter, 2)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(admission.Horizon)
		}
		isLate.Store(false)
		for !c.HasCredit(claim) {
			time.Sleep(admission.Horizon)
		}
	})
}

// A slowLocator holds each lookup for as long as it may, and notes how many it has held at a time.
type slowLocator struct {
	serveFunc
	mu         sync.Mutex
	held, most int
}

func (l *slowLocator) Locate(ctx context.Context, q wire.Locate) wire.Located {
	hold := func(n int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.held += n
		l.most = max(l.most, l.held)
	}
	if ctx.Err() == nil {
		hold(1)
		<-ctx.Done()
		hold(-1)
	}
	return l.serveFunc.Locate(ctx, q)
}

func TestTheLookupsOfAllConnectionsPortionOneBound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const connections, each = 40, 20
		locator := &slowLocator{serveFunc: echo}
		s, addr := listen(t, nil)
		s.Activate(Services{Self: self, Clients: locator})
		var lookups sync.WaitGroup
		for range connections {
			c := connect(t, addr, nil)
			for range each {
				lookups.Go(func() {
					if found, err := c.Locate(t.Context(), wire.Locate{Limit: 1}); err != nil || len(found.Routes) != 1 {
						t.Errorf("got %+v, %v", found, err)
					}
				})
			}
		}
		lookups.Wait()
		s.Close()
		if locator.most > connections*each/2 {
			t.Errorf("the node held %d lookups at a time", locator.most)
		}
	})
}

func TestANodeWithThousandsOfClientsIsGivenLongerToAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, addr := listen(t, nil)
		s.Activate(Services{Self: self, Clients: serveFunc(func(who Principal, c *Call) {
			time.Sleep(2 * silentTicks * watchTick) // Pings go unanswered meanwhile.
			echo(who, c)
		})})
		port := s.services.Load().port
		for range 4000 {
			port.lock().Open()
			port.unlock(false)
		}
		roundTrip(t, connect(t, addr, nil), "the first call")
	})
}

func TestEveryCallerOfPingIsToldOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, c := serve(t, echo)
		for range 10 {
			var told sync.WaitGroup
			for range 100 {
				told.Add(1)
				if err := c.Ping(told.Done); err != nil {
					t.Fatal(err)
				}
			}
			told.Wait()
		}
	})
}
