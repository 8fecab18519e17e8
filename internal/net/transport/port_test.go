package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
)

// An answer waits out any silence, which a busy machine can cause.
type answer chan wire.Response

func (a answer) Answered(resp wire.Response) { a <- resp }
func (answer) Unanswered()                   {}

func putOf(bytes int) *wire.Request {
	return &wire.Request{Op: wire.Put, Range: 2, Key: []byte("k"), Value: make([]byte, bytes), ID: wire.WriteID{Session: 1, Seq: 1}}
}

// put sends a write once the connection takes it.
func put(c *Conn, bytes int) answer {
	a := make(answer, 1)
	for c.Send(putOf(bytes), clock.Now().Add(time.Hour), a) != nil {
		_ = c.Ping(func() {})
		time.Sleep(time.Millisecond)
	}
	return a
}

func serveWith(t *testing.T, room Room, serve func(*Call)) *Conn {
	s, addr := listen(t, nil)
	s.Activate(Services{Self: self, Room: room, Clients: serveFunc(func(who Principal, c *Call) {
		if c.Request.Op.Writes() {
			serve(c)
		} else {
			echo(who, c)
		}
	})})
	return connect(t, addr, nil)
}

func TestAShortageIsWaitedOutAndThenNamed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var starts atomic.Int32
		refused := make(chan wire.Shortage, 100)
		c := serveWith(t, Room{Refused: func(why wire.Shortage) { refused <- why }}, func(c *Call) {
			starts.Add(1)
			c.Reply(wire.StorageIsBehind.Refusal())
		})
		resp := <-put(c, 1)
		if resp.Code != wire.Overloaded || resp.Detail != string(wire.StorageIsBehind) || len(refused) != 1 || <-refused != wire.StorageIsBehind {
			t.Fatalf("the answer is %+v, and %d more refusals were counted", resp, len(refused))
		}
		if starts.Load() == 1 {
			t.Error("the write was not started again")
		}
	})
}

func TestWritesWaitForRoomAndReadsPassThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const bytes, writes = 100 << 10, 20
		started := make(chan *Call, writes)
		c := serveWith(t, Room{LargeBytes: bytes}, func(c *Call) { started <- c })
		began := time.Now()
		var answers []answer
		for range writes {
			answers = append(answers, put(c, bytes))
		}
		roundTrip(t, c, "k")
		// Most cannot even wait with their values. A client that was refused at once would send them again at once.
		for i := writes - 1; i > 0; i-- {
			if resp := <-answers[i]; resp.Detail != string(wire.ShortForLargeWrites) || time.Since(began) < admission.MaxWait*9/10 {
				t.Fatalf("write %d got %+v after %v", i, resp, time.Since(began))
			}
		}
		if len(started) != 1 {
			t.Fatalf("%d writes were started", len(started))
		}
		(<-started).Reply(wire.Response{})
		next := put(c, bytes)
		(<-started).Reply(wire.Response{})
		if resp := <-next; resp.Code != wire.OK {
			t.Errorf("once there is room, a write gets %+v", resp)
		}
	})
}

func TestAReadWaitsOutAShortage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var starts atomic.Int32
		s, addr := listen(t, nil)
		s.Activate(Services{Self: self, Clients: serveFunc(func(_ Principal, c *Call) {
			if starts.Add(1) == 1 {
				c.Answer(wire.ShortForReads.Refusal())
			} else {
				c.Answer(wire.Response{})
			}
		})})
		a := make(answer, 1)
		if err := connect(t, addr, nil).Send(&wire.Request{Op: wire.Get, Range: 2, Key: []byte("k")}, clock.Now().Add(time.Hour), a); err != nil {
			t.Fatal(err)
		}
		if resp := <-a; resp.Code != wire.OK {
			t.Errorf("the answer is %+v", resp)
		}
	})
}

func TestAValueIsNotReadAgainUntilItFits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const budget = 32 << 20
		pool := quota.NewPool(quota.Limits{Connections: 64, Clients: 32, Bytes: budget})
		_, far := net.Pipe()
		hoarder := pool.Admit(far)
		hoarder.Authenticate("")
		hoarder.Hold(budget)
		defer hoarder.Hold(-budget)
		l, err := bubble.Listen()
		if err != nil {
			t.Fatal(err)
		}
		s := NewServer(l, nil, pool, nil)
		defer s.Close()
		var reads atomic.Int32
		s.Activate(Services{Self: self, Clients: serveFunc(func(_ Principal, c *Call) {
			reads.Add(1)
			c.Answer(wire.Response{Value: make([]byte, wire.MaxValueBytes)})
		})})
		a, began := make(answer, 1), time.Now()
		if err := connect(t, l.Addr().String(), nil).Send(&wire.Request{Op: wire.Get, Range: 2, Key: []byte("k")}, clock.Now().Add(time.Hour), a); err != nil {
			t.Fatal(err)
		}
		if resp := <-a; resp.Detail != string(wire.ShortForAnswers) || reads.Load() != 1 || time.Since(began) < admission.MaxWait/2 {
			t.Errorf("after %d reads in %v, the answer is %q", reads.Load(), time.Since(began), resp.Detail)
		}
	})
}
