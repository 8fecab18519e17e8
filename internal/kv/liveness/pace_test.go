package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestNoDelayMakesAClockSeemSlow(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	delay := func() time.Duration { return time.Duration(rng.Int64N(int64(time.Millisecond) << rng.IntN(14))) }
	var p pace
	sent, heard, arrived := clock.Time(time.Hour), clock.Time(0), clock.Time(0)
	for range 100_000 {
		sent = sent.Add(Interval)
		heard, arrived = max(heard, sent.Add(-delay())), max(arrived, sent.Add(delay()))
		p.hear(&wire.Heartbeat{Sent: sent / 3 * 2, Heard: heard}, arrived)
		if p.slowSpans > 0 {
			t.Fatalf("a clock at two thirds of this one's speed seems slow at %v", sent)
		}
	}
}

func TestASlowClockCostsSupportWhileItLasts(t *testing.T) {
	p := newPair()
	setRate := func(percent time.Duration) {
		before := p.now(0)
		p.ends[0].ratePercent = percent
		p.ends[0].origin += before - p.now(0)
	}
	p.run(time.Second)
	epoch := p.peer(1).GivenEpoch()
	setRate(0)
	p.run(4 * Interval)
	setRate(100)
	p.run(3 * time.Second)
	if p.peer(1).GivenEpoch() != epoch {
		t.Fatal("one short freeze ended the support")
	}
	setRate(25)
	p.run(5 * time.Second)
	if p.peer(1).GivenEpoch() == epoch || !p.peer(1).Deposed(epoch) || !p.peer(0).Disowns(epoch) {
		t.Fatal("a clock at a quarter of its speed is still supported")
	}
	setRate(100)
	p.run(2 * time.Second)
	if p.peer(1).GivenEpoch() == 0 || p.peer(1).Deposed(epoch) || p.peer(0).Accuses() {
		t.Fatal("the support has not returned")
	}
}
