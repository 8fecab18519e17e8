package txn

import (
	"maps"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// maxForgotten is how many commit records one Resolve drops.
const maxForgotten = 4096

// A resolver finishes what the range's intent.Table says is unfinished. As a home it tells each commit until every
// key has it, and only then drops the record. As the holder of an intent it asks the home. It needs nothing from earlier leaders.
type resolver struct {
	*office
	told    map[intent.Ticket]bool // Commit records: false while one is being told, and true once all its keys have it.
	waiting map[intent.Ticket]*question
}

// A question is an intent that was here at the last review.
type question struct {
	since clock.Time
	asked bool // And not yet answered.
}

func (r *resolver) idle() bool { return len(r.told) == 0 && len(r.waiting) == 0 }

// abort tells an intent once. If that is lost, its range will ask.
func (r *resolver) abort(h intent.Hold) {
	r.tell(h, intent.Resolve{Abort: []intent.Ticket{h.Ticket}}.Encode(), func(bool) {})
}

func (r *resolver) commit(h intent.Hold) {
	if _, begun := r.told[h.Ticket]; begun {
		return
	} else if r.told == nil {
		r.told = map[intent.Ticket]bool{}
	}
	r.told[h.Ticket] = mutant.On("commit-forgotten-untold")
	r.tell(h, intent.Resolve{Commit: []intent.Ticket{h.Ticket}}.Encode(), func(reachedAll bool) {
		if reachedAll {
			r.told[h.Ticket] = true
		} else {
			delete(r.told, h.Ticket)
		}
	})
}

// tell sends a Resolve to each range that has some of h's keys.
func (r *resolver) tell(h intent.Hold, resolve []byte, done func(reachedAll bool)) {
	r.host.Call(wire.Request{Op: wire.Resolve, Key: []byte(h.First), Value: resolve}, maxRun, func(resp wire.Response) {
		if end := string(resp.Value); resp.Code == wire.OK && end != "" && end <= h.Last && !mutant.On("half-an-intent-acknowledges") {
			h.First = end
			r.tell(h, resolve, done)
		} else {
			done(resp.Code == wire.OK)
		}
	})
}

// log has the range itself apply a Resolve. If that fails, the next review leads to another.
func (r *resolver) log(resolve []byte, done func()) {
	if !r.closed {
		r.submit(&wire.Request{Op: wire.Resolve, Key: []byte(r.Desc().Span.Start), Value: resolve, Deadline: clock.Never}, r.Peers.Mark(), func(wire.Response) { done() })
	}
}

func (r *resolver) review() {
	table := r.State.Transactions()
	maps.DeleteFunc(r.told, func(t intent.Ticket, _ bool) bool { return !table.Committed(t) })
	var told []intent.Ticket
	for h := range table.Commits() {
		if r.told[h.Ticket] {
			told = append(told, h.Ticket)
		}
		r.commit(h)
	}
	for some := range slices.Chunk(told, maxForgotten) {
		r.log(intent.Resolve{Forget: some}.Encode(), func() {})
	}

	before := r.waiting
	r.waiting = map[intent.Ticket]*question{}
	var stuck []*intent.Intent
	for in := range table.Intents() {
		q := before[in.Ticket]
		if q == nil {
			q = &question{since: r.Now()}
		} else if !q.asked {
			r.ask(in, q)
		}
		r.waiting[in.Ticket] = q
		if r.isStuck(in) {
			stuck = append(stuck, in)
		}
	}
	r.node.Stuck.set(r.Range(), stuck)
}

func (r *resolver) ask(in *intent.Intent, q *question) {
	q.asked = true
	req := wire.Request{Op: wire.Ask, Key: []byte(in.Attempt.Start), Value: intent.Ask{Attempt: in.Attempt, Ticket: in.Ticket}.Encode()}
	r.host.Call(req, maxSilence, func(resp wire.Response) {
		if resp.Code == wire.OK && len(resp.Value) > 0 {
			r.log(resp.Value, func() { q.asked = false })
		} else {
			q.asked = false
		}
	})
}

func (r *resolver) isStuck(in *intent.Intent) bool {
	q := r.waiting[in.Ticket]
	return q != nil && r.Now().Sub(q.since) >= stuckAfter
}

// StuckLocks are the intents, in ranges that one node leads, whose homes have not answered for seconds.
type StuckLocks struct {
	mu      sync.Mutex
	byRange map[ranges.RangeID][]*intent.Intent
}

func (s *StuckLocks) set(id ranges.RangeID, intents []*intent.Intent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(intents) == 0 {
		delete(s.byRange, id)
		return
	} else if s.byRange == nil {
		s.byRange = map[ranges.RangeID][]*intent.Intent{}
	}
	s.byRange[id] = intents
}

// All returns them.
func (s *StuckLocks) All() (all []*intent.Intent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.byRange)) {
		all = append(all, s.byRange[id]...)
	}
	return all
}
