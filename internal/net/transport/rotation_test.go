package transport

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/wire"
)

// rotate keeps so many connections supplied with requests for a second, and returns
// when each of them sent. The caller must be in a synctest bubble.
func rotate(conns int, open int64) [][]time.Duration { return rotateAcross(0, conns, open) }

// rotateAcross is rotate for connections with that round trip.
func rotateAcross(trip time.Duration, conns int, open int64) [][]time.Duration {
	r, began := &Rotation{sleep: time.Sleep}, time.Now()
	r.open.Store(open)
	sends := make([][]time.Duration, conns)
	members := make([]member, conns)
	r.running = true // The run below begins once all have joined.
	for i := range members {
		members[i].trip.Store(int64(trip))
		members[i].send = func() {
			if now := time.Since(began); now < time.Second {
				sends[i] = append(sends[i], now)
				r.join(&members[i])
			}
		}
		r.join(&members[i])
	}
	r.run()
	return sends
}

func TestABusyClientSpreadsABoundedNumberOfSendsEvenly(t *testing.T) {
	for conns, each := range map[int]int{1: 2000, 3: 2000, 10: 2000, 40: 500, 48: 500, 200: 500} {
		virtual.Test(t, func(t *testing.T) {
			atOnce := map[time.Duration]int{}
			for i, times := range rotate(conns, 10*busyRequests) {
				if len(times) < each || len(times) > each+1 {
					t.Errorf("connection %d of %d sent %d times in a second, want %d", i, conns, len(times), each)
				}
				for _, at := range times {
					atOnce[at]++
					if atOnce[at] > max(sendsPerStep, conns/maxTurnSteps) {
						t.Fatalf("%d connections sent in a burst at %v", conns, at)
					}
				}
			}
		})
	}
}

func TestABusyClientSendsTwiceInARoundTrip(t *testing.T) {
	for trip, want := range map[time.Duration]int{time.Millisecond: 2000, 2 * time.Millisecond: 1000, 4 * time.Millisecond: 500, time.Second: 500} {
		virtual.Test(t, func(t *testing.T) {
			if got := len(rotateAcross(trip, 3, busyRequests)[0]); got != want {
				t.Errorf("across %v it sent %d times in a second, want %d", trip, got, want)
			}
		})
	}
}

func TestWherePacketsQueueABusierClientSendsLessOften(t *testing.T) {
	for _, c := range []struct {
		trip        time.Duration
		conns       int
		open        int64
		sendsToEach int
	}{
		{time.Millisecond, 80, 4 * busyRequests, 500},
		{2 * time.Millisecond, 80, 4 * busyRequests, 250}, // A turn takes two round trips.
		{3 * time.Millisecond, 48, 4 * busyRequests, 167},
		{time.Second, 80, 100 * busyRequests, 125},
		{4 * time.Millisecond, 10, 4 * busyRequests, 500}, // With few nodes, half of one.
		{time.Second, 12, 100 * busyRequests, 250},
		{8 * time.Millisecond, 80, 2 * busyRequests, 250}, // Fewer callers meet shorter turns.
		{8 * time.Millisecond, 80, busyRequests, 500},
	} {
		virtual.Test(t, func(t *testing.T) {
			times := rotateAcross(c.trip, c.conns, c.open)[0]
			settled, _ := slices.BinarySearch(times, time.Second/2)
			if got := 2 * (len(times) - settled); got < c.sendsToEach-2 || got > c.sendsToEach+2 {
				t.Errorf("%+v: it sent %d times a second", c, got)
			}
		})
	}
}

func TestNoRequestWaitsLongForItsTurnHoweverManyNodes(t *testing.T) {
	for _, conns := range []int{10, 80, 1000} {
		virtual.Test(t, func(t *testing.T) {
			r := &Rotation{sleep: time.Sleep}
			r.open.Store(10 * busyRequests)
			var sent sync.WaitGroup
			for i := range 10 * conns { // Each connection gets a request every 2.5 ms.
				joined := time.Now()
				sent.Add(1)
				r.join(&member{send: func() {
					defer sent.Done()
					if waited := time.Since(joined); waited > 2*time.Millisecond {
						t.Errorf("with %d nodes, a request waited for %v", conns, waited)
					}
				}})
				if i%conns == conns-1 {
					time.Sleep(10 * fullStep)
				}
			}
			sent.Wait()
			time.Sleep(time.Second) // The run ends.
		})
	}
}

func TestStepsAreShorterWithFewerRequestsOpen(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if sends := len(rotate(1, busyRequests/4)[0]); sends != 8000 {
			t.Errorf("it sent %d times in a second", sends)
		}
	})
}

func TestAClientThatIsNotBusySendsAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := &Rotation{sleep: func(d time.Duration) { t.Errorf("it slept for %v", d) }}
		r.open.Store(16)
		sent := make(chan struct{})
		m := &member{send: func() { sent <- struct{}{} }}
		for range 1000 {
			r.join(m)
			<-sent
		}
	})
}

func TestRequestsThatEndInAnyWayStopCountingAsOpen(t *testing.T) {
	s, c := serve(t, serveFunc(func(who Principal, c *Call) {
		if string(c.Request.Key) != "ignored" {
			echo(who, c)
		}
	}))
	counted := func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.counted
	}
	ask(t, c, "ignored")
	roundTrip(t, c, "k")
	for counted() != 1 {
		time.Sleep(time.Millisecond)
	}
	s.Close()
	<-c.Done()
	if n := counted(); n != 0 {
		t.Errorf("a closed connection counts %d", n)
	}
}

func TestSendsWritesEveryConnectionHoweverMany(t *testing.T) {
	calls := make(chan *Call)
	s, addr := listen(t, nil)
	s.Activate(Services{Self: self, Clients: serveFunc(func(_ Principal, c *Call) { calls <- c })})
	var conns []*Conn
	for range 2*sendsPerGoroutine + 1 {
		conns = append(conns, connect(t, addr, nil))
	}
	var sends Sends
	for _, n := range []int{1, inlineSends, len(conns), 1} {
		var waiters []waiter
		for _, c := range slices.Repeat(conns[:n], 2) {
			waiters = append(waiters, ask(t, c, "k"))
			(<-calls).ReplyAmong(&sends, wire.Response{})
		}
		if len(sends.due) != n {
			t.Fatalf("%d sends are due for %d connections", len(sends.due), n)
		}
		sends.Offer(0)
		for _, w := range waiters {
			if resp := <-w; resp.Code != wire.OK {
				t.Fatalf("got %+v", resp)
			}
		}
	}
}
