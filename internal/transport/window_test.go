package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/wire"
)

// A queueModel is clients that share one node, a millisecond at a time. A fifth of
// their requests are writes, which go on to a second queue.
type queueModel struct {
	clients          int
	offered          func(ms int) int // By each client.
	serves, logTakes func(ms int) int
	delay            func(ms int) int // Of answers, without any queue.
	mostOpen         int              // A client waits while it has this many.
}

// A modelSecond is what happened in one second.
type modelSecond struct{ served, refused, longestMs int }

type modelRequest struct {
	from  *Conn // With no socket.
	id    uint64
	write bool
	sent  int
}

func (m queueModel) run(length int) []modelSecond {
	clients, seconds := make([]Conn, m.clients), make([]modelSecond, length)
	for i := range clients {
		clients[i].pending, clients[i].watch = map[uint64]pending{}, time.AfterFunc(math.MaxInt64, func() {})
		clients[i].rotation = NewRotation()
	}
	var queue, log []modelRequest
	rng := rand.New(rand.NewPCG(1, 2))
	answers := map[int][]modelRequest{}
	for ms := range 1000 * length {
		s := &seconds[ms/1000]
		for i := range clients {
			c := &clients[(i+ms)%len(clients)]
			for range min(m.offered(ms), m.mostOpen-len(c.pending)) {
				switch write := rng.IntN(5) == 0; {
				case c.Admits():
					c.lastID++
					c.open.Add(1)
					c.pending[c.lastID] = pending{write: write}
					queue = append(queue, modelRequest{c, c.lastID, write, ms})
				default:
					s.refused++
				}
			}
			if ms%50 == 0 {
				c.heard.Store(true)
				c.tick()
			}
		}
		at := ms + m.delay(ms)
		for n := min(len(queue), m.serves(ms)); n > 0; n, queue = n-1, queue[1:] {
			if queue[0].write {
				log = append(log, queue[0])
			} else {
				answers[at] = append(answers[at], queue[0])
			}
		}
		n := min(len(log), m.logTakes(ms))
		answers[at], log = append(answers[at], log[:n]...), log[n:]
		for _, r := range answers[ms] {
			r.from.take(r.id, wire.OK)
			s.served, s.longestMs = s.served+1, max(s.longestMs, ms-r.sent)
		}
		delete(answers, ms)
	}
	return seconds
}

// during returns a figure that is usual, but for a stretch of milliseconds.
func during(from, to, then, usual int) func(int) int {
	return func(ms int) int {
		if ms >= from && ms < to {
			return then
		}
		return usual
	}
}

func steady(n int) func(int) int { return during(0, 0, 0, n) }

// calmModel serves 40,000 a second, and is offered 30,000.
func calmModel() queueModel {
	return queueModel{clients: 1, offered: steady(30), serves: steady(40), logTakes: steady(40), delay: steady(1), mostOpen: math.MaxInt}
}

func TestOverloadIsShedAndEnds(t *testing.T) {
	for name, c := range map[string]struct {
		change    func(*queueModel)
		from      int // The second by which it has settled.
		longestMs int
	}{
		"twice":       {func(m *queueModel) { m.offered = during(1000, 20_000, 80, 30) }, 6, 250},
		"a bit more":  {func(m *queueModel) { m.offered = during(1000, 20_000, 44, 30) }, 8, 250},
		"ten clients": {func(m *queueModel) { m.clients, m.offered = 10, during(1000, 20_000, 8, 3) }, 6, 300},
		"far away":    {func(m *queueModel) { m.offered, m.delay = during(1000, 20_000, 80, 30), steady(200) }, 6, 500},
	} {
		m := calmModel()
		c.change(&m)
		seconds := m.run(24)
		for i, s := range seconds[c.from:20] {
			if s.served < 36_000 || s.longestMs > c.longestMs {
				t.Errorf("%s, second %d: %+v", name, c.from+i, s)
			}
		}
		for i, s := range seconds[21:] {
			if s.refused > 0 || s.longestMs > m.delay(0) {
				t.Errorf("%s, second %d: %+v", name, 21+i, s)
			}
		}
	}
}

func TestASlowLogIsOverloadThoughReadsAreQuick(t *testing.T) {
	m := calmModel()
	m.logTakes = steady(3)
	for i, s := range m.run(15) {
		if i >= 8 && (s.longestMs > 300 || s.served < 5*2700) {
			t.Errorf("second %d: %+v", i, s)
		}
	}
}

func TestDelayAloneRefusesNothing(t *testing.T) {
	for name, change := range map[string]func(*queueModel){
		"the node stalls":        func(m *queueModel) { m.serves = during(1000, 3000, 0, 40) },
		"the log stalls":         func(m *queueModel) { m.logTakes = during(1000, 3000, 0, 8) },
		"the node crawls":        func(m *queueModel) { m.serves = during(1000, 2000, 5, 40) },
		"a backlog is let go":    func(m *queueModel) { m.offered = during(1000, 1100, 600, 30) },
		"a second of twice":      func(m *queueModel) { m.offered = during(1000, 2000, 80, 30) },
		"the link gets slow":     func(m *queueModel) { m.delay = during(1000, 15_000, 700, 1) },
		"a bulk load that waits": func(m *queueModel) { m.offered, m.mostOpen = steady(1000), 50_000 },
	} {
		m := calmModel()
		change(&m)
		for i, s := range m.run(15) {
			if s.refused > 0 {
				t.Errorf("%s, second %d: %+v", name, i, s)
			}
		}
	}
}

// A backlog that some fixed bound holds down does not grow, so the window must be told.
func TestAFixedBoundPressesOnTheWindow(t *testing.T) {
	refused := &Conn{pending: map[uint64]pending{1: {}, 2: {}}}
	if refused.take(1, wire.NotLeader); refused.pressed.Load() {
		t.Error("an ordinary refusal presses")
	}
	if refused.take(2, wire.Overloaded); !refused.pressed.Load() {
		t.Error("the node's bound does not")
	}
	full := &Conn{pending: map[uint64]pending{}}
	for id := range uint64(maxOpenCalls) {
		full.pending[id] = pending{}
	}
	if err := full.Send(&wire.Request{}, 0, nil); err != ErrBusy || !full.pressed.Load() {
		t.Errorf("the connection's bound does not: %v", err)
	}
}
