package pace

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/disk/engine"
)

const (
	mb   Rate = 1 << 20
	busy      = 20 // A Load.
)

// A plant is a node with one resource that moves can fill. Its queue holds what the
// snapshots' windows allow, and one window in ten is slow whatever moves.
type plant struct {
	Controller
	rng    *rand.Rand
	signal Signal
	delay  time.Duration // With no queue.
	spare  Rate
	load   float64
	health engine.Health
	queued Rate // Bytes.
}

func newPlant(signal Signal, spare Rate) *plant {
	return &plant{rng: rand.New(rand.NewPCG(1, 2)), signal: signal, delay: time.Millisecond, spare: spare, load: busy}
}

// run moves as much as is allowed. It returns the mean rate, and the mean wait in the queue.
func (p *plant) run(d time.Duration) (rate Rate, wait time.Duration) {
	const maxQueued = 3 * mb / 2
	windows, seconds := d/Period, Rate(Period.Seconds())
	for range windows {
		offered := p.queued + p.Pace().In*seconds
		moved := min(offered, p.spare*seconds)
		p.queued = min(offered-moved, maxQueued)
		queueing := time.Duration(float64(p.queued/p.spare) * float64(time.Second))
		w := Window{Health: p.health, Load: p.load}
		w.Delays[p.signal] = p.delay + queueing
		if p.rng.IntN(10) == 0 {
			w.Delays[p.signal] *= 4
		}
		p.Step(w)
		rate, wait = rate+moved/seconds/Rate(windows), wait+queueing/windows
	}
	return rate, wait
}

func (p *plant) settled() Rate {
	p.run(5 * time.Second)
	rate, _ := p.run(time.Minute)
	return rate
}

func within(t *testing.T, what string, got, least, most Rate) {
	t.Helper()
	if got < least*0.999 || got > most*1.001 {
		t.Errorf("%s: %.1f MiB/s, want %.1f to %.1f", what, got/mb, least/mb, most/mb)
	}
}

// So no node is left crawling because its machine is slow, and moves go on in an overload.
func TestSlowRequestsAloneDoNotSlowMoves(t *testing.T) {
	for _, load := range []float64{1, busy, 10_000} {
		p := newPlant(Sync, 1000*mb)
		p.load = load
		within(t, "rate", p.settled(), Steady, Steady)
		if pace := p.Pace(); pace.Snapshots != steadySnapshots || pace.Limit != Clients {
			t.Errorf("at a load of %v: %+v", load, pace)
		}
	}
}

func TestTheFewerTheClientsTheFasterTheMoves(t *testing.T) {
	for load, speed := range map[float64]Rate{0: idleSpeed, 0.25: 4, 0.5: 2} {
		p := newPlant(Sync, 10_000*mb)
		p.load = load
		within(t, "rate", p.settled(), speed*Steady, speed*Steady)
	}
}

func TestANewNodeKeepsThePaceOfItsBusySenders(t *testing.T) {
	p := newPlant(Sync, 10_000*mb)
	p.load = 0
	for range 10 {
		p.Hear(busy)
		p.Hear(0)
		rate, _ := p.run(10 * time.Second)
		within(t, "between offers", rate, Steady, Steady)
	}
	p.run(time.Minute)
	within(t, "a minute after the last", p.Pace().In, idleSpeed*Steady, idleSpeed*Steady)
}

// Left at the steady pace, the queue would always be full.
func TestASlowDiskOrLinkIsUsedButItsQueueIsKeptShort(t *testing.T) {
	for _, signal := range []Signal{Sync, Transit} {
		for _, spare := range []Rate{15 * mb, 30 * mb, 60 * mb} {
			p := newPlant(signal, spare)
			p.run(5 * time.Second)
			rate, wait := p.run(time.Minute)
			within(t, "rate", rate, spare*0.7, spare)
			if full := time.Duration(float64(3*mb/2/spare) * float64(time.Second)); wait > full/3 {
				t.Errorf("with %v MiB/s to spare, the mean wait is %v; that of a full queue is %v", spare/mb, wait, full)
			}
		}
	}
}

// No severity is worse than the next, and one just over the target costs little.
func TestADelayThatIsNotOursSlowsMovesByItsLength(t *testing.T) {
	last := Steady
	for delay := time.Millisecond; delay < time.Second; delay += delay / 4 {
		p := newPlant(Sync, 1000*mb)
		p.delay = delay
		rate := p.settled()
		within(t, delay.String(), rate, Floor, last)
		last = rate
		if delay < target {
			within(t, delay.String(), rate, Steady*2/3, Steady)
		}
	}
	within(t, "at last", last, Floor, Floor)
}

func TestABadSpellLeavesNoTrace(t *testing.T) {
	p := newPlant(Sync, 1000*mb)
	p.delay, p.health.Stalled = time.Second, true
	p.run(time.Minute)
	p.delay, p.health.Stalled = time.Millisecond, false
	p.run(2 * time.Second)
	rate, _ := p.run(time.Second)
	within(t, "2 s later", rate, Steady, Steady)
}

func TestEachSignOfTroubleLeadsToTheFloor(t *testing.T) {
	for w, limit := range map[Window]Limit{
		{Delays: Delays{Sync: time.Second}}:             Disk,
		{Delays: Delays{Transit: time.Second}}:          Network,
		{Health: engine.Health{Pressure: 4}}:            Storage,
		{Health: engine.Health{DebtBytes: 16 << 30}}:    Storage,
		{Health: engine.Health{BacklogBytes: 64 << 20}}: Storage,
		{Health: engine.Health{Stalled: true}}:          Storage,
	} {
		var c Controller
		for range 8 {
			c.Step(w)
		}
		if pace := c.Pace(); pace.In != Floor || pace.Snapshots < 1 || pace.Limit != limit {
			t.Errorf("%+v: %+v", w, pace)
		}
	}
}

func TestFixedRateYieldsOnlyToStorage(t *testing.T) {
	p := newPlant(Sync, 1000*mb)
	p.Fix(32 * mb)
	p.delay = time.Second
	within(t, "with a slow disk", p.settled(), 32*mb, 32*mb)
	p.health.Stalled = true
	p.run(time.Second)
	within(t, "stalled", p.Pace().In, Floor, Floor)
	p.Fix(mb)
	within(t, "below the floor", p.settled(), mb, mb)
}

func TestMeterReportsTheMedian(t *testing.T) {
	var m Meter
	for _, middle := range []time.Duration{20 * time.Microsecond, 3 * time.Millisecond, 7 * time.Second} {
		for range 100 {
			m.Observe(Transit, -1)
			m.Observe(Transit, time.Hour)
		}
		m.Observe(Transit, middle)
		m.Observe(Sync, middle) // Too few to say anything.
		if got := m.Take(); got[Transit] < middle || got[Transit] > middle+middle/16 || got[Sync] != 0 {
			t.Errorf("%v for %v", got, middle)
		}
	}
}

func TestNoWindowsTakeThePaceOutOfItsBounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	anyScale := func() int64 { return rng.Int64N(1 << rng.IntN(32)) }
	for range 1000 {
		c := Controller{fixed: Rate(anyScale() * rng.Int64N(2))}
		least, most := min(Floor, cmp.Or(c.fixed, Floor)), max(idleSpeed*Steady, c.fixed)
		w := Window{Health: engine.Health{BacklogBytes: anyScale()}, Load: float64(anyScale()) / 1e6}
		w.Delays[Sync], w.Delays[Transit] = time.Duration(anyScale()), time.Duration(anyScale())
		for range 2 * memory {
			c.Step(w)
			within(t, "the pace", c.Pace().In, least, most)
		}
	}
}

// onCores moves as much as is allowed in one direction of a link. It returns the mean rate, and the share of the time with a queue.
func onCores(c *Controller, w Window, signal Signal, link Rate, d time.Duration) (rate Rate, queueing float64) {
	var queued Rate
	windows, seconds := d/Period, Rate(Period.Seconds())
	for range windows {
		allowed, moved := c.Pace().In, &w.In
		if signal == TransitOut {
			allowed, moved = c.Pace().Out, &w.Out
		}
		*moved = min(queued/seconds+allowed, link)
		queued = min(max(queued+(allowed-link)*seconds, 0), 3*mb/2)
		w.Delays[signal] = 100*time.Microsecond + time.Duration(float64(queued/link)*float64(time.Second))
		c.Step(w)
		rate += *moved / Rate(windows)
		if w.Delays[signal] > linkQueue {
			queueing += 1 / float64(windows)
		}
	}
	return rate, queueing
}

func TestThePaceIsAShareOfTheMachine(t *testing.T) {
	const gigabit Rate = 115e6 // Beside the clients' traffic.
	for name, c := range map[string]struct {
		Window
		link, least, most Rate
	}{
		"one core":          {Window{Load: busy, Cores: 1}, 10 * gigabit, Steady, Steady},
		"four cores":        {Window{Load: busy, Cores: 4}, 10 * gigabit, 200e6, 200e6},
		"eight cores":       {Window{Load: busy, Cores: 8}, 10 * gigabit, 400e6, 400e6},
		"loops that lag":    {Window{Load: busy, Cores: 4, Lag: time.Second}, 10 * gigabit, Steady, Steady},
		"a slow link":       {Window{Load: busy, Cores: 8}, gigabit, 0.8 * gigabit, 0.92 * gigabit},
		"idle on that link": {Window{Cores: 8}, gigabit, 0.9 * gigabit, gigabit},
	} {
		for _, signal := range []Signal{Transit, TransitOut} {
			var controller Controller
			onCores(&controller, c.Window, signal, c.link, 5*time.Second)
			rate, queueing := onCores(&controller, c.Window, signal, c.link, 5*time.Minute)
			within(t, name, rate, c.least, c.most)
			if c.Load > 0 && queueing > 0.04 {
				t.Errorf("%s: the link has a queue for %.1f%% of the time", name, 100*queueing)
			}
		}
	}
}

// A receiver of 0.2.0 says nothing of its chunks' waits.
func TestThePaceRisesOnlyOnEvidence(t *testing.T) {
	var c Controller
	for range 100 {
		c.Step(Window{Load: busy, Cores: 8, In: Steady / 2, Out: c.Pace().Out, Delays: Delays{Transit: time.Microsecond}})
	}
	if p := c.Pace(); p.In != Steady || p.Out != Steady {
		t.Errorf("%+v", p)
	}
}

func TestALackOfCoresIsNotTakenForAQueueAtTheDisk(t *testing.T) {
	var c Controller
	run := func(d time.Duration, w Window) {
		for range d / Period {
			c.Step(w)
		}
	}
	run(time.Minute, Window{Load: busy, Lag: 100 * time.Millisecond, Delays: Delays{Sync: 16 * time.Millisecond}})
	if p := c.Pace(); p.Out != Steady || c.GivesWay() {
		t.Errorf("in a lasting overload: %+v, gives way: %v", p, c.GivesWay())
	}
	run(15*time.Second, Window{Load: busy})
	if !c.GivesWay() {
		t.Error("moves do not give way once it has ended")
	}
}

func TestALinkThatWasFullIsTriedLessAndLessOften(t *testing.T) {
	_, queueing := onCores(new(Controller), Window{Load: busy, Cores: 4}, Transit, 115e6, 20*time.Minute)
	if queueing > 0.01 {
		t.Errorf("the link has a queue for %.1f%% of the time, which would show in p99", 100*queueing)
	}
}

// hurry offers small snapshots without end, and returns how many began in a second, and the delay, on average.
func hurry(c *Controller, d time.Duration, see func(perS float64) Window) (perS float64, delay time.Duration) {
	c.Hear(busy)
	windows := d / Period
	past := []float64{c.Pace().Snapshots, c.Pace().Snapshots, c.Pace().Snapshots} // Lateness is that old.
	for range windows {
		w := see(past[0])
		w.Load, w.Cores, w.Began = busy, cmp.Or(w.Cores, 4), cmp.Or(w.Began, c.Pace().Snapshots)
		past = append(past[1:], w.Began)
		c.Step(w)
		perS, delay = perS+w.Began/float64(windows), delay+w.Lateness/windows
	}
	return perS, delay
}

// costing returns a machine whose delay doubles from so many snapshots a second on, for each as many more.
func costing(usual time.Duration, free float64) func(float64) Window {
	return func(perS float64) Window { return Window{Lateness: time.Duration(float64(usual) * max(perS/free, 1))} }
}

func TestSmallSnapshotsGoAsFastAsClientsCanBear(t *testing.T) {
	for _, usual := range []time.Duration{8 * time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond} {
		for _, free := range []float64{steadySnapshots, 100, 200} {
			perS, delay := hurry(new(Controller), time.Minute, costing(usual, free))
			if perS < free || delay > usual*13/10 {
				t.Errorf("where %v a second cost nothing, %.0f begin, and the delay goes from %v to %v", free, perS, usual, delay)
			}
		}
	}
}

func TestHasteKeepsToHalfOfTheBytesThatTheCoresAllow(t *testing.T) {
	for _, c := range []struct {
		cores       int
		bytes, want float64
	}{{4, 2.6e6, 38.5}, {4, 0.5e6, 200}, {8, 2.6e6, 77}, {1, 1e6, 80}, {4, 8e6, steadySnapshots}} {
		var node Controller
		perS, _ := hurry(&node, 3*time.Minute, func(float64) Window {
			return Window{Lateness: time.Millisecond, Cores: c.cores, In: Rate(node.Pace().Snapshots * c.bytes)}
		})
		if perS < 0.95*c.want || perS > 1.05*c.want {
			t.Errorf("%+v: %.1f a second", c, perS)
		}
	}
}

// Busy nodes gather their work, and so answer later than they did when the growth began.
func TestADelayWithAnotherCauseHoldsSmallSnapshotsBackOnlyBriefly(t *testing.T) {
	var c Controller
	hurry(&c, 10*time.Second, costing(time.Millisecond, 1000))
	later := costing(7*time.Millisecond, 1000)
	hurry(&c, 10*time.Second, later)
	if perS, _ := hurry(&c, time.Second, later); perS < 3*steadySnapshots {
		t.Errorf("%.0f snapshots a second", perS)
	}
}

func TestAnUnusedPaceDoesNotRise(t *testing.T) {
	var c Controller
	hurry(&c, time.Minute, func(float64) Window { return Window{Lateness: time.Millisecond, Began: 40} })
	if got := c.Pace().Snapshots; got > 80 {
		t.Errorf("%v a second are allowed, though only 40 have been tried", got)
	}
}

func TestADiskThatStallsTakesBackTheHaste(t *testing.T) {
	for stall, hastens := range map[time.Duration]bool{5 * time.Millisecond: true, 40 * time.Millisecond: false} {
		var m Meter
		perS, _ := hurry(new(Controller), time.Minute, func(perS float64) Window {
			for range 200 {
				m.Observe(Sync, time.Millisecond)
			}
			if perS > 54 {
				m.Observe(Sync, stall)
			}
			return Window{Lateness: time.Millisecond, Delays: m.Take()}
		})
		if hastens != (perS > 60) {
			t.Errorf("%.0f a second with stalls of %v", perS, stall)
		}
	}
}

func TestLatenessNeverSlowsAGrowthBelowTheSteadyPace(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, usual := range []time.Duration{60 * time.Millisecond, 100 * time.Millisecond, 160 * time.Millisecond, 5 * time.Second} {
		var c Controller
		var lateness time.Duration
		for i := range 800 {
			if i%8 == 0 {
				lateness = time.Duration(rng.ExpFloat64() * float64(usual))
			}
			c.Step(Window{Load: busy, Lateness: lateness, Began: c.Pace().Snapshots})
			if p := c.Pace(); p.Snapshots < steadySnapshots || p.In < Steady {
				t.Fatalf("at %v: %+v", lateness, p)
			}
		}
	}
	if perS, _ := hurry(new(Controller), time.Minute, costing(time.Second, 1000)); perS > steadySnapshots+0.1 {
		t.Errorf("%.0f snapshots a second in an overload", perS)
	}
}
