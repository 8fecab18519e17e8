package transport

import (
	"net"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

func TestALackOfMemoryRefusesNewWritesOfOldValuesFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const budget = 32 << 20
		const fresh, old = -time.Hour, 2 * undecidedAge // No pause of the test makes a fresh one old.
		for _, test := range []struct {
			name string
			held int
			age  time.Duration
			room uint32
			seen wire.Digest
			want wire.Code
		}{
			{"a first try", budget * 3 / 2, fresh, wire.MaxKeptValueBytes, wire.Digest{}, wire.Overloaded},
			{"the retry of a first", 2 * budget, old, wire.MaxKeptValueBytes, wire.Digest{}, wire.OK},
			{"a second try", budget * 3 / 2, fresh, wire.MaxKeptValueBytes, wire.DigestOf(nil), wire.OK},
			{"a second try beyond the reserve", 2 * budget, fresh, wire.MaxKeptValueBytes, wire.DigestOf(nil), wire.Overloaded},
			{"a third try", budget * 3 / 2, fresh, wire.MaxValueBytes, wire.Digest{}, wire.Overloaded},
			{"the retry of a third", budget * 3 / 2, old, wire.MaxValueBytes, wire.Digest{}, wire.OK},
		} {
			pool := quota.NewPool(quota.Limits{Connections: 64, Clients: 32, Bytes: budget})
			_, far := net.Pipe()
			hoarder := pool.Admit(far)
			hoarder.Authenticate("")
			hoarder.Hold(test.held)
			defer hoarder.Hold(-test.held)
			l, err := bubble.Listen()
			if err != nil {
				t.Fatal(err)
			}
			s := NewServer(l, nil, pool, nil)
			defer s.Close()
			s.Activate(Services{Self: self, Clients: serveFunc(func(_ Principal, c *Call) {
				c.Answer(wire.Response{Number: 1, Value: make([]byte, c.Request.Options.Room)})
			})})

			req := wire.Request{Op: wire.DeleteIfPresent, Range: 2, ID: wire.WriteID{Session: 1, Seq: 1}, Since: clock.Now().Add(-test.age)}
			req.Options = wire.Options{Flags: wire.ReturnOld, Room: test.room, Seen: test.seen}
			answer := make(waiter, 2)
			if err := connect(t, l.Addr().String(), nil).Send(&req, clock.Now().Add(time.Minute), answer); err != nil {
				t.Fatal(err)
			}
			if got := <-answer; got.Code != test.want {
				t.Errorf("%s got the code %d, want %d", test.name, got.Code, test.want)
			}
		}
	})
}
