package router

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

// A stormModel is a client and a cluster that share cores, a millisecond at a time.
// 200 calls come in each, and there is time to serve 250, or to retry five times that.
type stormModel struct {
	refuses func(*brake, clock.Time) bool
	retries bool          // With pauses from 10 ms to 1 s, for 10 s.
	share   func(int) int // Of the cores in each millisecond, in percent.
}

type stormSecond struct{ served, refused, waited, failed int }

type stormCall struct{ born, pause int }

func (m stormModel) run(length int) []stormSecond {
	const offered, capacity, retriesPerCall = 200, 250, 5
	var b brake
	b.credit.Store(mostCredit)
	var lobby []stormCall
	var since []int // When each came to the lobby.
	seconds, due, spent := make([]stormSecond, length), map[int][]stormCall{}, 0
	for ms := range 1000 * length {
		s, room := &seconds[ms/1000], max(0, capacity*m.share(ms)/100-spent/retriesPerCall)
		serve := func() { room, s.served = room-1, s.served+1; b.earn() }
		refuse := func(c stormCall) {
			if s.refused++; !m.retries {
				return
			}
			if spent, c.pause = spent+1, min(max(2*c.pause, 10), 1000); ms+c.pause < c.born+10_000 {
				due[ms+c.pause] = append(due[ms+c.pause], c)
			} else {
				s.failed++
			}
		}
		for spent = 0; len(lobby) > 0 && (room > 0 || ms-since[0] >= int(patience.Milliseconds())); lobby, since = lobby[1:], since[1:] {
			if b.waiting.Add(-1); room > 0 {
				serve()
			} else {
				refuse(lobby[0])
			}
		}
		for range offered {
			due[ms] = append(due[ms], stormCall{born: ms})
		}
		for _, c := range due[ms] {
			switch {
			case room > 0:
				serve()
			case m.refuses(&b, clock.Time(time.Hour+time.Duration(ms)*time.Millisecond)):
				refuse(c)
			default:
				b.waiting.Add(1)
				lobby, since, s.waited = append(lobby, c), append(since, ms), s.waited+1
			}
		}
		delete(due, ms)
	}
	return seconds
}

// refusesAGet is the brake with no way to recognise a retry.
func refusesAGet(b *brake, now clock.Time) bool { return b.refuses(&wire.Request{Op: wire.Get}, now) }

// squeezed is a share of the cores that is whole, but for a stretch of seconds.
func squeezed(from, to, percent int) func(int) int {
	return func(ms int) int {
		if ms >= 1000*from && ms < 1000*to {
			return percent
		}
		return 100
	}
}

func TestRetriesDoNotOutliveASqueeze(t *testing.T) {
	m := stormModel{refuses: refusesAGet, retries: true, share: squeezed(1, 5, 10)}
	for i, s := range m.run(28) {
		if s.failed > 0 || i >= 25 && s.refused+s.waited > 0 {
			t.Errorf("second %d: %+v", i, s)
		}
	}
	m.refuses = func(*brake, clock.Time) bool { return true }
	if s := m.run(10)[9]; s.served > 100_000 {
		t.Errorf("the model should collapse without a brake, but ended with %+v", s)
	}
}

func TestCallersWhoTakeRefusalsGetThemAtOnce(t *testing.T) {
	for i, s := range (stormModel{refuses: refusesAGet, share: squeezed(1, 20, 30)}).run(20) {
		if s.waited > 0 {
			t.Errorf("at over three times what is served, second %d: %+v", i, s)
		}
	}
	// A stall puts the brake on, and a lasting overload must not keep it on.
	stalled, lasting := squeezed(1, 4, 0), squeezed(1, 20, 40)
	for i, s := range (stormModel{refuses: refusesAGet, share: func(ms int) int { return min(stalled(ms), lasting(ms)) }}).run(20) {
		if i == 3 && s.waited == 0 || i >= 10 && s.waited > 0 {
			t.Errorf("after a stall, second %d: %+v", i, s)
		}
	}
}

// With one node of six overloaded, retries stay below what the others' answers pay for.
func TestRetriesAreRecognisedWhileMostCallsAreAnswered(t *testing.T) {
	for _, tries := range []int{1, 4} {
		var b brake
		b.credit.Store(mostCredit)
		braked := false
		for n := 0; n < 100_000 && !braked; n++ {
			req := wire.Request{Op: wire.Put, Key: []byte("busy"), Value: fmt.Append(nil, n/tries)}
			b.earn()
			braked = !b.refuses(&req, clock.Time(time.Hour))
		}
		if braked != (tries > 1) {
			t.Errorf("with %d tries of each put, the brake is on: %v", tries, braked)
		}
	}
}

// startFull returns a router that has no room for key "a" until open is called.
func startFull(t *testing.T) (r *Router, open func()) {
	c, r := start(t, 3, "m")
	var mu sync.Mutex
	var held []func()
	opened := false
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		mu.Lock()
		defer mu.Unlock()
		if opened || string(call.Request.Key) != "a" {
			return false
		}
		held = append(held, func() { call.Reply(serve()) })
		return true
	})
	if err := r.Warm(t.Context()); err != nil {
		t.Fatal(err)
	}
	for range maxRangeCalls {
		begin(r, increment("a"), 0)
	}
	return r, func() {
		mu.Lock()
		defer mu.Unlock()
		opened = true
		for _, reply := range held {
			reply()
		}
	}
}

func TestARetryLoopCannotSpin(t *testing.T) {
	r, _ := startFull(t)
	for range 2 * mostCredit {
		if _, done := begin(r, increment("a"), 0); len(done) == 0 {
			mustDo(t, r, increment("z"))
			return
		}
	}
	t.Fatal("every try was refused at once, with no answer in between")
}

func TestCallsThatWaitApplyOnceOrNotAtAll(t *testing.T) {
	r, open := startFull(t)
	r.brake.reviewAt.Store(int64(clock.Never))
	var applied atomic.Int64
	var calls sync.WaitGroup
	for i := range 3000 {
		calls.Add(1)
		req := increment("b")
		call := r.start(&req, 0, receiverFunc(func(_ wire.Response, err error) {
			if err == nil {
				applied.Add(1)
			} else if !errors.Is(err, ErrNotApplied) {
				t.Error(err)
			}
			calls.Done()
		}))
		if i%3 == 0 {
			call.cancel(context.Canceled)
		}
	}
	began := time.Now()
	open()
	calls.Wait()
	if applied.Load() != 2000 && time.Since(began) < patience/2 {
		t.Errorf("%d of the 2000 were served", applied.Load())
	}
	r.brake.reviewAt.Store(0)
	if got := mustDo(t, r, increment("b")).Number; got != applied.Load()+1 {
		t.Errorf("%d were acknowledged, and %d applied", applied.Load(), got-1)
	}
}

func TestAWaitInALobbyEnds(t *testing.T) {
	t.Parallel()
	r, _ := startFull(t)
	r.brake.reviewAt.Store(int64(clock.Never))
	_, patient := begin(r, increment("a"), 0)
	_, hasty := begin(r, increment("a"), time.Millisecond)
	wantOutcome(t, <-hasty, ErrNotApplied)
	err := <-patient
	wantOutcome(t, err, ErrOverloaded)
	wantOutcome(t, err, ErrNotApplied)
	_, last := begin(r, increment("a"), 0)
	r.Close()
	err = <-last
	wantOutcome(t, err, ErrNotApplied)
}
