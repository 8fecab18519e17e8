package liveness

import (
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A pace tells whether a peer's clock keeps running far slower than this node's. A leader times its own
// troubles, such as a stalled disk or followers that ignore it. With such a clock it finds them too late, so its peers depose it.
//
// A span runs from the arrival of one heartbeat to the sending of the last of ours that a later one had heard. The peer sent
// the first before the span and the second after it, so no delay on the way can make a sound clock seem slow.
// TestNoDelayMakesAClockSeemSlow checks it.
type pace struct {
	from      clock.Reading // Of the heartbeat that began the present span.
	slowSpans int           // In a row.
}

// hear takes a heartbeat whose Heard is a reading of this node's clock.
func (p *pace) hear(b *wire.Heartbeat, now clock.Time) {
	switch span := b.Heard.Sub(p.from.Ours); {
	case p.from.Ours == 0:
	case span < 2*Interval:
		return
	case b.Sent.Sub(p.from.Theirs) < span*3/5: // Quorum reads put up with clocks that are a fifth off, each its own way.
		p.slowSpans++
	default:
		p.slowSpans = 0
	}
	p.from = clock.Reading{Theirs: b.Sent, Ours: now}
}

// lags reports whether the clock is slow. One freeze is not enough, as it falls in one span.
func (p *pace) lags() bool { return p.slowSpans > 1 && !mutant.On("slow-clock-keeps-support") }
