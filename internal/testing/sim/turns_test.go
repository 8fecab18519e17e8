package sim

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// claim claims the keys of a transaction for "turn=", or with end-turn frees them. It asks only once, and takes "&".
func (s *script) claim(a args) {
	t, open := s.transaction(a), 0
	m := intent.Claim{Turn: wire.Turn(a.number("turn"))}
	for _, step := range t.Steps {
		m.Keys = append(m.Keys, intent.Use{Key: step.Key, Changes: step.Op != wire.Get})
	}
	from := s.node(1).process
	reqs, ends := m.Requests(from.RangeEnd)
	if a.verb == "end-turn" {
		reqs = ends
	}
	for _, req := range reqs {
		open++
		from.Call(req, answerWithin, func(resp wire.Response) {
			open--
			if a.verb == "claim" {
				s.printf("claim %s for %d: %s", req.Key, m.Turn, codeNames[resp.Code])
			}
		})
	}
	s.runUntil(answerWithin, func() bool { return open == 0 || slices.Contains(a.words, "&") })
}

// TestClaims is TestTransactions while nodes claim those keys, and mostly free them again.
func TestClaims(t *testing.T) {
	runSeeds(t, runWithClaims, []string{"claim-ok", "claim-no"})
}

func runWithClaims(seed uint64, trace io.Writer) Result {
	c := clusterWithTransactions(seed, trace)
	var numbers intent.Turns
	var keepClaiming func()
	keepClaiming = func() {
		c.after(c.between(10*ms, 300*ms), keepClaiming)
		p, keys := pick(c.dice, c.nodes).process, c.transactions.Keys()
		if !c.noisy || p == nil || !p.running() || len(keys) == 0 {
			return
		}
		m := intent.Claim{Turn: numbers.Next(0)}
		for range 3 {
			m.Keys = append(m.Keys, intent.Use{Key: pick(c.dice, keys), Changes: c.chance(0.5)})
		}
		claims, ends := m.Requests(p.RangeEnd)
		for _, req := range claims {
			p.Call(req, time.Second, func(resp wire.Response) { c.count("claim-" + codeNames[resp.Code]) })
		}
		if c.chance(0.9) {
			p.when(c.between(ms, 200*ms), func() { send(p, ends) })
		}
	}
	c.after(time.Second, keepClaiming)
	return c.result(seed, c.play)
}

func send(p *process, reqs []wire.Request) {
	for _, req := range reqs {
		p.Call(req, time.Second, func(wire.Response) {})
	}
}

// A rival adds one to each of its keys, again and again. One with a process stands in for package program, whose goroutines
// cannot run here: it reads, takes some time, commits if nothing has changed, and claims after a loss. It ends with its process.
type rival struct {
	*script
	cl      *client
	keys    [][]byte
	on      *process
	takes   time.Duration
	numbers intent.Turns

	turn    wire.Turn
	ends    []wire.Request
	began   time.Duration // Its latest call.
	longest time.Duration
	commits int
	stopped bool
}

func (r *rival) next() {
	r.began = r.now
	if r.on != nil {
		r.read(wire.Transaction{Tentative: true})
		return
	}
	var t wire.Transaction
	for _, key := range r.keys {
		t.Steps = append(t.Steps, wire.Step{Op: wire.Increment, Key: key, Delta: 1})
	}
	req := t.Request()
	if len(r.keys) == 1 {
		req = wire.Request{Op: wire.Increment, Key: r.keys[0], Delta: 1}
	}
	r.cl.do(req, 2*answerWithin, r.ended)
}

func (r *rival) read(t wire.Transaction) {
	if len(t.Steps) < len(r.keys) {
		key := r.keys[len(t.Steps)]
		r.cl.do(wire.Request{Op: wire.Get, Key: key}, 2*answerWithin, func(resp wire.Response) {
			n, _ := strconv.Atoi(string(resp.Value))
			t.Conditions = append(t.Conditions, wire.Holding(key, resp.Value, resp.Code == wire.OK))
			t.Steps = append(t.Steps, wire.Step{Op: wire.Put, Key: key, Value: fmt.Append(nil, n+1)})
			r.read(t)
		})
		return
	}
	r.on.when(r.takes, func() {
		r.cl.do(t.Request(), 2*answerWithin, func(resp wire.Response) {
			if resp.Code != wire.No && !intent.MetClaim(&resp) {
				r.ended(resp)
				return
			} else if r.turn == 0 {
				r.turn = r.numbers.Next(r.Uint64())
			}
			r.on.when(0, func() { r.claim(intent.Claim{Turn: r.turn, Keys: intent.UsesOf(&t)}) })
		})
	})
}

func (r *rival) claim(m intent.Claim) {
	var claims []wire.Request
	claims, r.ends = m.Requests(r.on.RangeEnd)
	open, waits := len(claims), false
	for _, req := range claims {
		r.on.Call(req, 250*ms, func(resp wire.Response) {
			open, waits = open-1, r.numbers.Hear(&resp) || waits
			if open == 0 && waits {
				r.claim(m)
			} else if open == 0 {
				r.keepRenewing(m.Turn, claims)
				r.read(wire.Transaction{Tentative: true, Turn: r.turn})
			}
		})
	}
}

func (r *rival) keepRenewing(turn wire.Turn, claims []wire.Request) {
	r.on.when(intent.RenewEvery, func() {
		if r.turn == turn {
			send(r.on, claims)
			r.keepRenewing(turn, claims)
		}
	})
}

func (r *rival) ended(resp wire.Response) {
	if resp.Code != wire.OK {
		r.t.Errorf("a call on %s got %s", r.keys, codeNames[resp.Code])
	}
	if ends := r.ends; ends != nil {
		r.on.when(0, func() { send(r.on, ends) })
	}
	r.commits, r.longest, r.turn, r.ends = r.commits+1, max(r.longest, r.now-r.began), 0, nil
	if !r.stopped {
		r.next()
	}
}

// Programs, transactions and plain writes race for four keys in three ranges. Then a node dies while one of its programs has a turn.
func TestEveryRivalEndsInBoundedTime(t *testing.T) {
	for seed := range uint64(8) {
		s, d := newScript(t, plainProfile(3)), newDice(seed)
		s.run("split g\nsplit p\nwait 1s")
		keys := [][]byte{[]byte("a:"), []byte("b:"), []byte("h:"), []byte("q:")}
		var rivals []*rival
		for i := range 12 {
			r := &rival{script: s, cl: s.informedClient(keys...), takes: oneOf(d, ms, 10*ms, 100*ms)}
			for _, k := range d.Perm(len(keys))[:1+d.IntN(3)] {
				r.keys = append(r.keys, keys[k])
			}
			if i < 6 {
				r.on, r.cl.runsPrograms = s.nodes[i%3].process, true
			}
			rivals = append(rivals, r)
			r.next()
		}
		expectEnds := func(within time.Duration, dead *process) {
			for _, r := range rivals {
				if longest := max(r.longest, s.now-r.began); longest > within && (dead == nil || r.on != dead) {
					t.Errorf("seed %d: a call on %s has taken %v, after %d commits", seed, r.keys, longest, r.commits)
				}
			}
		}
		s.runFor(5 * time.Second)
		expectEnds(1500*ms, nil)
		victim := rivals[seed%3]
		if !s.runUntil(answerWithin, func() bool { return victim.turn != 0 && s.now-victim.began > victim.takes+20*ms }) {
			t.Fatalf("seed %d: a program has taken no turn", seed)
		}
		s.run(fmt.Sprint("crash ", victim.on.id))
		s.runFor(8 * time.Second)
		expectEnds(5*time.Second, victim.on)
		for _, r := range rivals {
			r.stopped = true
		}
		s.runFor(5 * time.Second)
		for _, key := range keys {
			sum := 0
			for _, r := range rivals {
				if slices.ContainsFunc(r.keys, func(k []byte) bool { return string(k) == string(key) }) {
					sum += r.commits
				}
			}
			if got, _ := strconv.Atoi(string(s.ask(wire.Request{Op: wire.Get, Key: key}).Value)); got != sum {
				t.Errorf("seed %d: %s holds %d after %d commits", seed, key, got, sum)
			}
		}
	}
}
