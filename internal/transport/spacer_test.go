package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSendsAreSpacedByTheRoundTripOnlyBetweenMachines(t *testing.T) {
	const µs, ms = time.Microsecond, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var usual, least time.Duration
		s := &spacer{measure: func() (time.Duration, time.Duration) { return usual, least }}
		for _, c := range []struct {
			name              string
			usual, least, gap time.Duration
		}{
			{"a quiet network", 800 * µs, 700 * µs, 800 * µs},
			{"packets queue", 2 * ms, 700 * µs, 2 * ms},
			{"loopback, however busy", 5 * ms, 10 * µs, 0},
			{"the far end is slow to answer", 40 * ms, 700 * µs, 2100 * µs},
			{"another continent", 80 * ms, 80 * ms, maxGap},
			{"the kernel does not say", 0, 0, 0},
		} {
			usual, least = c.usual, c.least
			for range sendsPerReading {
				s.sending()
			}
			if s.wait() != c.gap {
				t.Errorf("%s: a gap of %v, want %v", c.name, s.wait(), c.gap)
			}
			if time.Sleep(usual); s.wait() > 0 {
				t.Errorf("%s: a caller that waited for its answer is held up", c.name)
			}
		}
	})
}

func steadySpacer(usual, least time.Duration, shared *turns) *spacer {
	return &spacer{turns: shared, measure: func() (time.Duration, time.Duration) { return usual, least }}
}

func TestManyBusyConnectionsShareABudget(t *testing.T) {
	const µs, ms = time.Microsecond, time.Millisecond
	for _, c := range []struct {
		name              string
		conns             int
		usual, least, gap time.Duration
	}{
		{"few keep their own gap", 10, ms, 900 * µs, ms},
		{"many take turns", 90, ms, 900 * µs, 2 * ms},
		{"turns slow down when packets queue", 90, 2 * ms, 900 * µs, 4 * ms},
		{"the wait is bounded", 1000, ms, 900 * µs, maxTurnWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			var shared turns
			var running sync.WaitGroup
			var sends atomic.Int64
			const length = 400 * ms
			end := time.Now().Add(length)
			for range c.conns {
				running.Go(func() {
					for s := steadySpacer(c.usual, c.least, &shared); time.Now().Before(end); s.sleep() {
						s.sending()
						sends.Add(1)
					}
				})
			}
			running.Wait()
			if gap := length * time.Duration(c.conns) / time.Duration(sends.Load()); (gap - c.gap).Abs() > c.gap/20 {
				t.Errorf("%s: a gap of %v, want %v", c.name, gap, c.gap)
			}
		})
	}
}

func TestASendWaitsForOneThatIsBoundToCome(t *testing.T) {
	const trip = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s, start := steadySpacer(trip, trip, nil), time.Now()
		s.expectAnother()
		s.sending()
		time.AfterFunc(3*trip, s.sending)
		if s.sleep(); time.Since(start) != 4*trip {
			t.Errorf("the next send came after %v, want a usual gap after the one that was expected", time.Since(start))
		}
		local := steadySpacer(trip, 10*time.Microsecond, new(turns))
		local.expectAnother()
		if local.sending(); local.wait() > 0 {
			t.Error("a send waits on loopback")
		}
	})
}

func TestOnlyACrowdedClientsAnswersRide(t *testing.T) {
	rides := make(chan bool, 1)
	_, c := serve(t, serveFunc(func(who Principal, call *Call) {
		rides <- call.client.out.spacer.another.Load() // Loopback has no gap, so it stays set.
		echo(who, call)
	}))
	shared := new(turns)
	c.out.writing.Lock()
	c.out.spacer.measure, c.out.spacer.turns = steadySpacer(time.Millisecond, time.Millisecond, nil).measure, shared
	c.out.writing.Unlock()
	for _, crowded := range []bool{false, true} {
		rode := false
		for range 3 { // The client finds out, then says so, and then it shows.
			if crowded {
				shared.take(time.Since(started)+time.Hour, 0)
			}
			roundTrip(t, c, "k")
			rode = <-rides
		}
		if rode != crowded {
			t.Errorf("crowded is %v, but riding is %v", crowded, rode)
		}
	}
}
