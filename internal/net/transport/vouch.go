package transport

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// A timekeeper is a peer whose clock vouches for reads that bring none of their own. A reading that it takes when
// it is asked is later than the beginning of every read that had arrived before. Question and answer travel with
// Raft's messages, so they cost far less than a confirmation. See journal/decisions/redis-hop.md.
//
// Reads wait only for a timekeeper whose last answer was recent, and came within a watchTick. Another is then tried.
type timekeeper struct {
	machine clock.Machine // This node's. A peer on the same one cannot vouch.

	mu          sync.Mutex
	conn        *Conn
	promptUntil clock.Time
	keptUntil   clock.Time // It is not replaced before then.
}

// Vouch reports whether it will call then, with a voucher for any read that has arrived by now. That is
// zero if no answer has come within a watchTick. Vouch never blocks or calls then itself, and then must not block.
func (p *Peers) Vouch(then func(clock.Voucher)) bool {
	k, now := &p.timekeeper, clock.Now()
	k.mu.Lock()
	conn, prompt := k.conn, now < k.promptUntil
	if !prompt && now >= k.keptUntil {
		k.keptUntil = now.Add(staleAfter)
		go p.replaceTimekeeper()
	}
	k.mu.Unlock()
	if conn == nil {
		return false
	}
	ask := &clockAsk{keeper: k, then: then}
	ask.ended.Store(!prompt) // It then only shows whether the peer is prompt.
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if !prompt && conn.pending.len() > 0 || conn.send(itemClock, noBody, admission.Claim{}, ask) != nil {
		ask.doubt()
		return false
	}
	ask.late = time.AfterFunc(watchTick, ask.Unanswered)
	return prompt
}

// replaceTimekeeper chooses among the peers at random.
func (p *Peers) replaceTimekeeper() {
	var connected []ranges.NodeID
	p.shape.RLock()
	for id, l := range *p.links.Load() {
		if id.lane == wire.LaneRaft && l.sender() != nil {
			connected = append(connected, id.to)
		}
	}
	p.shape.RUnlock()
	if len(connected) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(p.ctx, staleAfter)
	defer cancel()
	conn, err := p.Dial(ctx, connected[rand.IntN(len(connected))])
	if err != nil {
		return
	}
	k := &p.timekeeper
	k.mu.Lock()
	conn, k.conn = k.conn, conn
	k.mu.Unlock()
	if conn != nil {
		conn.Close()
	}
}

// A clockAsk is the Waiter of an itemClock.
type clockAsk struct {
	keeper *timekeeper
	then   func(clock.Voucher)
	late   *time.Timer
	ended  atomic.Bool
}

func (a *clockAsk) Answered(wire.Response) { a.Unanswered() }

func (a *clockAsk) Unanswered() {
	a.doubt()
	a.end(clock.Voucher{})
}

func (a *clockAsk) doubt() {
	a.keeper.mu.Lock()
	defer a.keeper.mu.Unlock()
	a.keeper.promptUntil = 0
}

func (a *clockAsk) end(v clock.Voucher) {
	if !a.ended.Swap(true) {
		a.then(v)
	}
}

// putClock answers an itemClock. The reading at the start of the frame may be older than the question.
func (c *servedConn) putClock(id uint64) {
	c.answered = true
	c.out.put(itemClock, id, math.MaxInt, func(b []byte) []byte {
		return codec.AppendInt(codec.AppendUint(b, clock.ThisMachine()), clock.Now())
	})
}

// takeClock takes the answer to an itemClock, which had arrived by now.
func (c *Conn) takeClock(id uint64, r *codec.Reader, now clock.Time) {
	machine, theirs := codec.Uint[clock.Machine](r), clock.Time(r.Int())
	w := c.take(id, wire.Unknown)
	ask, ok := w.(*clockAsk)
	if !ok || r.Err() != nil || !ask.keeper.machine.Apart(machine) {
		w.Answered(wire.Response{Code: wire.Unknown})
		return
	}
	c.asker.Hear(theirs, now)
	if k := ask.keeper; ask.late.Stop() {
		k.mu.Lock()
		k.promptUntil, k.keptUntil = now.Add(staleAfter), now.Add(2*staleAfter)
		k.mu.Unlock()
	}
	ask.end(c.asker.Vouch(theirs))
}
