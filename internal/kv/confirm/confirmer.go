package confirm

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/minheap"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

const (
	// askGap is how long a question to a peer keeps back the next, unless it is answered sooner.
	askGap = time.Millisecond

	// Questions wait behind Raft's messages. After hailAfter the peers are asked by heartbeats too, which have a connection
	// of their own, but stop all loops at both ends. Peers whose last answers took that long are asked so at once,
	// and get a question only every HoldFor, since questions would lengthen the queue.
	hailAfter = 50 * time.Millisecond

	// For a Claim that is Sparing, a peer whose last answer took spareAfter is asked by heartbeats, and gets a question only every spareFor.
	spareAfter, spareFor = 10 * time.Millisecond, 2 * time.Second

	// HoldFor is how long a Claim waits to be confirmed.
	HoldFor = 250 * time.Millisecond
)

// A Claim is that a Basis held after a mark.
type Claim struct {
	Basis *Basis
	Mark  clock.Time

	// Sparing is for what a write waits for, whose queue questions would lengthen. See spareAfter.
	Sparing bool
}

// A Holder waits for some claims.
type Holder interface {
	// Release is called once for each, with its place among them. Only Tick calls it, so it must not block or call Tick.
	Release(place int, confirmed bool)
}

// A Confirmer asks a node's peers whether they still support it. One answer serves the claims of all ranges
// that were made before its question left, and costs only as much as the claims that it reaches.
type Confirmer struct {
	peers *liveness.Tracker
	send  func(ranges.NodeID, wire.Confirm)

	hailing atomic.Bool

	mu      sync.Mutex
	arrived []held

	ticking sync.Mutex // Guards the rest. Taken before mu.
	taken   []held     // Room for arrived.
	held    fifo
	young   uint64  // The number of the first claim that has not waited for hailAfter.
	hailed  uint64  // One more than that of the last whose peers have been sent heartbeats.
	hails   bool    // This Tick has asked for some.
	links   []*link // By liveness.Peer.Index.
	busy    []*link // Those that have claims waiting.
}

type held struct {
	Claim
	holder Holder // Nil once it has been released.
	place  int
	since  clock.Time
}

// A fifo has claims in order of arrival, and numbers them.
type fifo struct {
	first, end uint64
	from       uint64 // The number of all[0].
	all        []held
}

func (q *fifo) len() int { return int(q.end - q.first) }

// get returns the claim of that number, or nil if it has been released.
func (q *fifo) get(number uint64) *held {
	if number < q.first || q.all[number-q.from].holder == nil {
		return nil
	}
	return &q.all[number-q.from]
}

func (q *fifo) add(h held) (number uint64) {
	if gone := int(q.first - q.from); gone >= q.len() {
		q.all, q.from = slices.Delete(q.all, 0, gone), q.first
	}
	q.all, q.end = append(q.all, h), q.end+1
	return q.end - 1
}

// A link is a Confirmer's dealings with one peer.
type link struct {
	peer    *liveness.Peer
	waiting minheap.Heap[clock.Time, uint64] // The numbers of claims, by mark.
	wanted  clock.Time                       // One more than the latest mark of those that need a question.
	asked   clock.Time                       // The mark of the latest question.
	busy    bool
}

// NewConfirmer returns a Confirmer that puts its messages to send, which any goroutine may call.
func NewConfirmer(peers *liveness.Tracker, send func(ranges.NodeID, wire.Confirm)) *Confirmer {
	return &Confirmer{peers: peers, send: send}
}

// Mark returns the mark for a claim on behalf of any read that has arrived by now. Any goroutine may call it.
func (c *Confirmer) Mark() clock.Time { return c.peers.Mark() }

// Given calls liveness.Tracker.Given.
func (c *Confirmer) Given() *wire.Supports { return c.peers.Given() }

// Horizon calls liveness.Tracker.Horizon.
func (c *Confirmer) Horizon(now clock.Time) liveness.Judged { return c.peers.Horizon(now) }

// Within reports whether a horizon is still ahead. If not, an answer that was made before it was confirmed must be made again.
func (c *Confirmer) Within(horizon liveness.Judged, now clock.Time) bool {
	return c.peers.Judged(now) <= horizon || mutant.On("held-answer-outlives-its-horizon")
}

// Hold has the claims confirmed or given up. It does not keep the slice. Any goroutine may call it, and a Tick must follow.
func (c *Confirmer) Hold(holder Holder, claims ...Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place, claim := range claims {
		c.arrived = append(c.arrived, held{Claim: claim, holder: holder, place: place})
	}
}

// Receive answers a peer's question, or takes its answer. Any goroutine may call it, and a Tick must follow.
func (c *Confirmer) Receive(from ranges.NodeID, m *wire.Confirm, now clock.Time) {
	if m.Answer {
		c.peers.TakeAnswer(from, m, now)
	} else {
		c.send(from, wire.Confirm{Boot: m.Boot, Mark: m.Mark, Answer: true, Epoch: c.peers.Given().Of(from), Timed: m.Timed, Clock: now})
	}
}

// AwaitsHeartbeats reports whether a claim may be waiting for one. Any goroutine may call it.
func (c *Confirmer) AwaitsHeartbeats() bool { return c.hailing.Load() }

// Tick releases the claims that are confirmed or have waited too long, and asks the questions that are due. It returns when to call it
// next at the latest, and whether the Tracker now has heartbeats to send. It must not run beside the Tracker's Receive or Tick.
//
// While the cluster's version is such that a peer may not know wire.KindConfirm, heartbeats are its only questions.
func (c *Confirmer) Tick(now clock.Time, cluster version.Version) (next clock.Time, hails bool) {
	mayAsk := cluster >= version.Confirmations
	c.ticking.Lock()
	defer c.ticking.Unlock()
	c.hails = false
	c.takeArrived(now, mayAsk)
	c.busy = slices.DeleteFunc(c.busy, c.hear)
	next = clock.Never
	if mayAsk {
		next = c.ask(now, cluster >= version.TimedConfirmations)
	}
	c.held.first, next = c.age(c.held.first, now, HoldFor, next, func(number uint64) { c.held.get(number).release(false) })
	c.young, next = c.age(max(c.young, c.held.first), now, hailAfter, next, func(number uint64) {
		h := c.held.get(number)
		for _, s := range h.Basis.supporters {
			if s.peer.Heard() <= h.Mark {
				s.peer.NoteUnanswered(hailAfter)
			}
		}
		c.hail(number)
	})
	if hailing := c.hailed > c.held.first; hailing != c.hailing.Load() {
		c.hailing.Store(hailing)
	}
	return next, c.hails
}

// hail has heartbeats sent for a claim.
func (c *Confirmer) hail(number uint64) {
	h := c.held.get(number)
	for _, s := range h.Basis.supporters {
		c.peers.Ask(s.peer, h.Mark)
	}
	c.hailed, c.hails = max(c.hailed, number+1), true
}

// age visits the claims from a number on that have waited so long. It returns the number of
// the first that has not, and next, or when that one will have if that is sooner.
func (c *Confirmer) age(number uint64, now clock.Time, wait time.Duration, next clock.Time, visit func(number uint64)) (uint64, clock.Time) {
	for ; number < c.held.end; number++ {
		switch h := c.held.get(number); {
		case h == nil:
		case now < h.since.Add(wait):
			return number, min(next, h.since.Add(wait))
		default:
			visit(number)
		}
	}
	return number, next
}

func (c *Confirmer) takeArrived(now clock.Time, mayAsk bool) {
	c.mu.Lock()
	c.arrived, c.taken = c.taken[:0], c.arrived
	c.mu.Unlock()
	for _, h := range c.taken {
		if h.Basis.Confirmed(h.Mark) {
			h.release(true)
			continue
		}
		h.since = now
		number, spared := c.held.add(h), false
		for _, s := range h.Basis.supporters {
			if s.epoch != 0 {
				l := c.enlist(s.peer)
				l.waiting.Push(h.Mark, number)
				if h.Sparing && s.peer.AnswerTook() >= spareAfter && now < l.asked.Add(spareFor) {
					spared = true
				} else {
					l.wanted = max(l.wanted, h.Mark+1)
				}
			}
		}
		if spared || !mayAsk || !h.Basis.majority(func(s supporter) bool { return s.peer.Answers() && s.peer.AnswerTook() < hailAfter }) {
			c.hail(number)
		}
	}
	clear(c.taken)
}

// enlist returns the link to p, and counts it as busy.
func (c *Confirmer) enlist(p *liveness.Peer) *link {
	for len(c.links) <= p.Index {
		c.links = append(c.links, new(link))
	}
	l := c.links[p.Index]
	if !l.busy {
		l.peer, l.busy, c.busy = p, true, append(c.busy, l)
	}
	return l
}

// hear looks at the claims that the latest word of l's peer has reached, and reports whether none is left waiting for it.
func (c *Confirmer) hear(l *link) (idle bool) {
	for heard := l.peer.Heard(); l.waiting.Len() > 0; l.waiting.Pop() {
		mark, number := l.waiting.Min()
		switch h := c.held.get(number); {
		case h == nil:
		case mark >= heard:
			return false
		case h.Basis.Confirmed(mark):
			h.release(true)
		}
	}
	l.busy = false
	return true
}

// ask sends the questions that are due, and returns when more will be.
func (c *Confirmer) ask(now clock.Time, timed bool) (next clock.Time) {
	next, question := clock.Never, wire.Confirm{}
	for _, l := range c.busy {
		switch again := l.asked.Add(askGap); {
		case l.asked >= l.wanted || !l.peer.Answers():
		case l.peer.AnswerTook() >= hailAfter && now < l.asked.Add(HoldFor):
		case l.peer.Heard() < l.asked && now < again:
			next = min(next, again)
		default:
			if question.Mark == 0 {
				question = c.peers.Question(now)
				question.Timed = timed
			}
			l.asked = question.Mark
			c.send(l.peer.Node, question)
		}
	}
	return next
}

func (h *held) release(confirmed bool) {
	holder := h.holder
	h.holder, h.Basis = nil, nil
	holder.Release(h.place, confirmed)
}
