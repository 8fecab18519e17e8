package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A pair is two trackers whose clocks drift as far apart as is allowed.
type pair struct {
	elapsed time.Duration
	ends    [2]end
}

type end struct {
	*Tracker
	ratePercent time.Duration
	origin      clock.Time
	machine     clock.Machine
	stalled     bool
	deaf        bool
	heartbeats  int
}

func (*end) Withdrawn(ranges.NodeID) {}
func (*end) Changed(ranges.NodeID)   {}

func newPair() *pair {
	p := &pair{ends: [2]end{{ratePercent: 99, origin: 2e6}, {ratePercent: 101, origin: 1e15}}}
	for i := range p.ends {
		p.start(i, 1)
	}
	return p
}

func (p *pair) start(i int, boot wire.Boot) {
	p.ends[i].Tracker = New(boot, p.ends[i].machine, p.now(i), &p.ends[i])
	p.ends[i].Share(ranges.NodeID(2-i), 1)
}

func (p *pair) now(i int) clock.Time {
	return p.ends[i].origin.Add(p.elapsed / 100 * p.ends[i].ratePercent)
}

func (p *pair) peer(i int) *Peer { return p.ends[i].Peer(ranges.NodeID(2 - i)) }

func (p *pair) run(d time.Duration) {
	for range d / time.Millisecond {
		p.elapsed += time.Millisecond
		for i := range p.ends {
			p.ends[i].Tick(p.now(i), wire.Heartbeat{Healthy: !p.ends[i].stalled}, func(_ ranges.NodeID, b *wire.Heartbeat) {
				p.ends[i].heartbeats++
				if !p.ends[1-i].deaf {
					p.ends[1-i].Receive(ranges.NodeID(i+1), b, p.now(1-i))
				}
			})
		}
	}
}

// relies is what a node of 0.4.0 that reads under leases goes by.
func (p *pair) relies(epoch wire.Epoch) bool {
	s := p.peer(0).support.Load()
	return s.epoch == epoch && s.holds(p.now(0))
}

func TestLeaseEndsBeforeItsSupport(t *testing.T) {
	p, rng := newPair(), rand.New(rand.NewPCG(1, 2))
	epochs := map[wire.Epoch]bool{}
	for range 300_000 {
		if rng.IntN(1000) == 0 {
			p.ends[rng.IntN(2)].deaf = rng.IntN(2) == 0
		}
		p.run(time.Millisecond)
		if epoch := p.peer(0).Epoch(); p.relies(epoch) {
			epochs[epoch] = true
			if p.peer(1).GivenEpoch() != epoch {
				t.Fatalf("at %v the slow clock relies on epoch %d, which has ended", p.elapsed, epoch)
			}
		}
	}
	if len(epochs) < 5 {
		t.Fatalf("only %d epochs: support hardly ever lapsed", len(epochs))
	}
}

func TestStalledDiskLosesSupport(t *testing.T) {
	p := newPair()
	p.run(time.Second)
	p.ends[0].stalled = true
	p.run(SupportDuration + 2*Interval)
	if p.peer(1).GivenEpoch() != 0 || p.peer(0).Live() || p.peer(1).Fit() {
		t.Fatal("a node with a stalled disk is still supported")
	}
}

func TestRestartWaitsOutForgottenSupport(t *testing.T) {
	p := newPair()
	p.run(time.Second)
	epoch := p.peer(0).Epoch()
	p.start(1, 2)
	p.ends[0].deaf = true
	for p.now(1) < p.ends[1].VotesFrom() {
		p.run(time.Millisecond)
	}
	if p.relies(epoch) {
		t.Fatal("the restarted node may vote while its old support is relied on")
	}
}

func TestOnlyALaterHeartbeatConfirms(t *testing.T) {
	p := newPair()
	p.run(time.Second + 10*time.Millisecond)
	mark, epoch := p.ends[0].Mark(), p.peer(0).Epoch()
	if p.peer(0).Confirms(epoch, mark) {
		t.Fatal("confirmed by a heartbeat that had already left")
	}
	p.ends[0].Ask(p.peer(0), mark)
	p.run(2 * time.Millisecond)
	if !p.peer(0).Confirms(epoch, mark) {
		t.Fatal("an urgent heartbeat was not answered at once")
	}
}

func TestNodesThatShareNothingFallSilent(t *testing.T) {
	p := newPair()
	p.run(time.Second)
	p.ends[0].Share(2, -1)
	p.ends[1].Share(1, -1)
	p.run(2 * SupportDuration)
	before := p.ends[0].heartbeats + p.ends[1].heartbeats
	p.run(SupportDuration)
	if after := p.ends[0].heartbeats + p.ends[1].heartbeats; after != before {
		t.Fatalf("%d more heartbeats", after-before)
	}
}

func TestAPeerOnTheSameClockIsToldFromAClone(t *testing.T) {
	for name, c := range map[string]struct {
		machines [2]clock.Machine
		ahead    time.Duration // The second end's clock.
		want     bool
	}{
		"one machine":            {[2]clock.Machine{7, 7}, 0, true},
		"two machines":           {[2]clock.Machine{7, 8}, 0, false},
		"unknown machines":       {[2]clock.Machine{0, 0}, 0, false},
		"a clone that is ahead":  {[2]clock.Machine{7, 7}, 5 * time.Millisecond, false},
		"a clone that is behind": {[2]clock.Machine{7, 7}, -5 * time.Millisecond, false},
	} {
		p := &pair{ends: [2]end{
			{ratePercent: 100, origin: 1e9, machine: c.machines[0]},
			{ratePercent: 100, origin: clock.Time(1e9).Add(c.ahead), machine: c.machines[1]},
		}}
		p.start(0, 1)
		p.start(1, 1)
		p.run(time.Second)
		if got := p.peer(0).support.Load().sameClock; got != c.want {
			t.Errorf("%s: the same clock: %v", name, got)
		}
	}
}

// A stalled disk stops the renewals just as a backlog does.
func TestSupportThatIsNotRenewedConfirmsWhileItLasts(t *testing.T) {
	p := newPair()
	p.run(time.Second)
	p.ends[0].stalled = true
	epoch := p.peer(0).Epoch()
	for _, want := range []bool{true, true, false} {
		mark := p.ends[0].Mark()
		p.ends[0].Ask(p.peer(0), mark)
		p.run(2 * time.Millisecond)
		if got := p.peer(0).Confirms(epoch, mark); got != want {
			t.Errorf("at %v: confirmed = %v", p.elapsed, got)
		}
		p.run(SupportDuration * 2 / 3)
	}
}
