package strain

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// work has g see a second of rounds, one in each period.
func work(g *Gauge, period, took, waited time.Duration) {
	for now := time.Duration(0); now < time.Second; now += period {
		g.Begin(now)
		g.End(now+took, took, waited)
	}
}

func TestBusyIsAShareOfAllLoops(t *testing.T) {
	g := NewGauge(2)
	work(g, 2*ms, ms, 0)
	if r := g.Read(time.Second); r.Busy < 0.24 || r.Busy > 0.26 || r.Lag > ms {
		t.Errorf("one of two loops works half of the time, and the gauge reads %+v", r)
	}
}

func TestLagIncludesTheQueueAndEndsWithIt(t *testing.T) {
	g := NewGauge(1)
	work(g, 2*ms, 2*ms, 48*ms)
	if r := g.Read(time.Second); r.Lag < 49*ms || r.Lag > 51*ms {
		t.Errorf("work is done after 50 ms, and the gauge reads %+v", r)
	}
	if r := g.Read(2 * time.Second); r.Lag > ms/10 || r.Busy > 0.01 {
		t.Errorf("after an idle second the gauge reads %+v", r)
	}
}

func TestLagRisesWhileALoopStandsStill(t *testing.T) {
	g := NewGauge(1)
	g.Begin(time.Second)
	if r := g.Read(3 * time.Second); r.Lag != 2*time.Second || r.Busy < 0.99 {
		t.Errorf("a round has lasted 2 s, and the gauge reads %+v", r)
	}
}
