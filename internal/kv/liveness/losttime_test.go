package liveness

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// sendWrite returns a test of whether a write that is sent to end 0 now, with so long to go, is past its deadline there.
func (p *pair) sendWrite(left time.Duration) (overdue func() bool) {
	since := p.now(0)
	deadline := since.Add(clock.AtLeast(left))
	return func() bool { return p.ends[0].Judged(p.now(0)) > p.ends[0].Due(since, deadline) }
}

// freeze has one end's clock stand still, while neither sends anything.
func (p *pair) freeze(i int, d time.Duration) {
	before := p.now(i)
	p.elapsed += d
	p.ends[i].origin += before - p.now(i)
}

// confirm has end 1 answer a question.
func (p *pair) confirm() {
	answer := p.ends[0].Question(p.now(0))
	answer.Answer, answer.Epoch, answer.Timed, answer.Clock = true, p.peer(0).Epoch(), true, p.now(1)
	p.ends[0].TakeAnswer(2, &answer, p.now(0))
}

func TestADeadlinePassesByThePeersClock(t *testing.T) {
	for _, freeze := range []time.Duration{time.Millisecond, 15 * time.Millisecond, 300 * time.Millisecond, time.Minute} {
		for _, earlier := range []func(*pair){func(*pair) {}, func(p *pair) { p.freeze(0, time.Second) }, func(p *pair) { p.freeze(1, time.Second) }} {
			p := newPair()
			p.ends[0].ratePercent, p.ends[1].ratePercent = 100, 100
			p.run(3 * time.Second)
			earlier(p)
			p.run(3 * time.Second)
			overdue, horizon := p.sendWrite(freeze), p.ends[0].Horizon(p.now(0))
			p.freeze(0, freeze)
			if overdue() {
				t.Fatalf("a freeze of %v shows before any peer has spoken", freeze)
			}
			if late := p.now(1) > p.peer(0).ClockAt(horizon); late != (freeze > Foresight) {
				t.Errorf("after a freeze of %v, an asker finds the peer's word late: %v", freeze, late)
			}
			p.confirm()
			if !overdue() {
				t.Errorf("after a freeze of %v, a write that had as long is in time", freeze)
			}
			p.run(3 * time.Second)
			if p.sendWrite(time.Millisecond)() {
				t.Errorf("3 s after a freeze of %v, a new write is overdue", freeze)
			}
		}
	}
}

func TestAPauseTakesLittleOffADeadline(t *testing.T) {
	p := newPair()
	p.ends[0].ratePercent, p.ends[1].ratePercent = 100, 100
	p.run(3 * time.Second)
	var waiting []*wire.Heartbeat
	for range 15 {
		p.elapsed += Interval
		p.ends[1].Tick(p.now(1), wire.Heartbeat{Healthy: true}, func(_ ranges.NodeID, b *wire.Heartbeat) { waiting = append(waiting, b) })
	}
	for _, b := range waiting {
		p.ends[0].Receive(2, b, p.now(0))
	}
	p.run(time.Second)
	if lost := p.ends[0].LostSince(p.now(0).Add(-10*time.Second), p.now(0)); lost > 100*time.Millisecond {
		t.Errorf("a pause of 3 s with a running clock passes for a loss of %v", lost)
	}
}
