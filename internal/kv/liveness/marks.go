package liveness

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file tells whether a peer's support lasted beyond some moment. Heartbeats and questions bear marks, which rise with each. They are
// readings of the clock while that runs, but only their order counts. Any goroutine may call these methods, unless one says otherwise.

// Mark returns the latest mark. An echo of any later one answers something that had not left when Mark was called.
func (t *Tracker) Mark() clock.Time { return clock.Time(t.mark.Load()) }

func (t *Tracker) nextMark(now clock.Time) clock.Time {
	mark := max(now, t.Mark()+1)
	t.mark.Store(int64(mark))
	return mark
}

// Question returns one that may be sent to any peers. It must not run beside itself or Tick.
func (t *Tracker) Question(now clock.Time) wire.Confirm {
	return wire.Confirm{Boot: t.boot, Mark: t.nextMark(now)}
}

// TakeAnswer takes the answer to a Question, and keeps it.
func (t *Tracker) TakeAnswer(from ranges.NodeID, answer *wire.Confirm, now clock.Time) {
	if answer.Boot != t.boot && !mutant.On("old-boot-confirms-read") {
		return
	}
	p := t.Peer(from)
	p.answerTook.Store(int64(now.Sub(answer.Mark)))
	if answer.Timed && answer.Epoch != 0 && answer.Epoch == p.Epoch() && !mutant.On("answer-brings-no-clock") { // Any other may be from another boot of its machine.
		p.lead.hearAnswer(answer.Clock, now)
	}
	for {
		if old := p.answer.Load(); answer.Mark <= old.Mark || p.answer.CompareAndSwap(old, answer) {
			return
		}
	}
}

// Ask has p answer a heartbeat that is later than mark, without waiting for the next Interval. At most one such
// heartbeat is in flight to p, and all who ask meanwhile share the next. It must not run beside Receive or Tick.
func (t *Tracker) Ask(p *Peer, mark clock.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.asked > mark {
		return
	}
	p.wanted = true
	if p.asked <= p.support.Load().heard {
		t.owe(p)
	}
}

// AnswerTook returns how long p's last answer to a Question did, or what NoteUnanswered has been told since.
func (p *Peer) AnswerTook() time.Duration { return time.Duration(p.answerTook.Load()) }

// NoteUnanswered says that p has yet to answer a Question after so long.
func (p *Peer) NoteUnanswered(d time.Duration) { p.answerTook.Store(int64(d)) }

// Heard returns the latest mark that p has echoed.
func (p *Peer) Heard() clock.Time { return max(p.support.Load().heard, p.answer.Load().Mark) }

// Confirms reports whether p supported this node in epoch at some moment after Tracker.Mark returned mark.
func (p *Peer) Confirms(epoch wire.Epoch, mark clock.Time) bool {
	s, answer := p.support.Load(), p.answer.Load()
	if epoch == 0 || s.epoch != epoch {
		return false
	}
	if s.heard > mark || mutant.On("old-heartbeat-confirms-read") {
		return true
	}
	return (answer.Epoch == epoch || mutant.On("any-epoch-confirms-read")) && (answer.Mark > mark || mutant.On("old-answer-confirms-read"))
}

// Given returns the epochs in which this node supports others now. It returns another pointer whenever they have changed.
func (t *Tracker) Given() *wire.Supports { return t.given.Load() }

func (t *Tracker) publishGiven() {
	var given wire.Supports
	for _, p := range t.order {
		if p.given != 0 {
			given = append(given, wire.Support{Node: p.Node, Epoch: p.given})
		}
	}
	t.given.Store(&given)
}
