package pace

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/storage"
)

const mb Rate = 1 << 20

// A plant is a node whose write latency doubles for each 20% by which moves
// exceed what it has to spare.
type plant struct {
	*Controller
	rng    *rand.Rand
	normal time.Duration
	spare  Rate
	health storage.Health
	dear   Rate    // If set, each so much that moves adds as much again to latency.
	toll   float64 // What any moves at all add to latency, as a fraction.
	large  bool
	now    time.Time
}

// newPlant has been quiet for a minute.
func newPlant(spare Rate) *plant { return newSeededPlant(1, spare) }

func newSeededPlant(seed uint64, spare Rate) *plant {
	p := &plant{Controller: NewController(), rng: rand.New(rand.NewPCG(seed, 2)), normal: 3 * time.Millisecond, spare: spare, now: time.Unix(0, 0)}
	p.run(time.Minute, 0)
	return p
}

// run moves as much of demand as is allowed, and returns the mean rate.
func (p *plant) run(d time.Duration, demand Rate) (mean Rate) {
	windows := int(d / Period)
	for range windows {
		allowed, _ := p.Rate()
		moved := min(allowed, demand)
		factor := (0.8 + 0.4*p.rng.Float64()) * math.Pow(2, max(float64(moved/p.spare)-1, 0)*5)
		if p.dear > 0 {
			factor *= float64(1 + moved/p.dear)
		}
		if moved > lullRate {
			factor *= 1 + p.toll
		}
		p.now = p.now.Add(Period)
		if p.rng.IntN(10) == 0 {
			factor *= 4 // A flush or a collection, whatever moves.
		}
		p.Step(Window{Latencies{Write: time.Duration(float64(p.normal) * factor)}, p.health, moved, p.large, p.now})
		mean += moved / Rate(windows)
	}
	return mean
}

// overSeeds is for rates that noise moves too far for one run to say much.
func overSeeds(measure func(*plant) Rate) (least, median, most Rate) {
	rates := make([]Rate, 101)
	for seed := range rates {
		rates[seed] = measure(newSeededPlant(uint64(seed), ceiling))
	}
	slices.Sort(rates)
	return rates[0], rates[len(rates)/2], rates[len(rates)-1]
}

func within(t *testing.T, what string, got, least, most Rate) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s: %.1f MiB/s, want %.1f to %.1f", what, got/mb, least/mb, most/mb)
	}
}

func TestFindsTheSpareCapacityDespiteNoise(t *testing.T) {
	for _, spare := range []Rate{15 * mb, 80 * mb, 400 * mb} {
		p := newPlant(spare)
		p.run(30*time.Second, ceiling)
		within(t, "settled", p.run(5*time.Minute, ceiling), spare*0.8, spare*1.1)
	}
}

func TestBacksOffWhenCapacityFalls(t *testing.T) {
	p := newPlant(100 * mb)
	p.run(time.Minute, ceiling)
	p.spare = 20 * mb
	p.run(3*time.Second, ceiling)
	within(t, "after 3 s", p.rate, Floor, 25*mb)
}

func TestLatencyThatIsNotOursBecomesNormal(t *testing.T) {
	p := newPlant(80 * mb)
	p.normal *= 5
	within(t, "at first", p.run(10*time.Second, ceiling), Floor, 12*mb)
	p.run(30*time.Second, ceiling)
	within(t, "later", p.run(time.Minute, ceiling), 50*mb, 90*mb)
}

// A new node that learnt its normal while empty, and whose host then takes its cores.
func TestOneLullTeachesMostOfALargeChange(t *testing.T) {
	p := newPlant(80 * mb)
	p.normal *= 4
	p.run(lullEvery+lullLength, ceiling)
	if got := p.Normal()[Write]; got < p.normal*3/4 || got > p.normal*5/4 {
		t.Errorf("normal is %v, and writes take %v", got, p.normal)
	}
}

func TestABadSpellThatMeetsALullDoesNotStayNormal(t *testing.T) {
	least, median, most := overSeeds(func(p *plant) Rate {
		p.dear = 100 * mb
		p.normal *= 3
		p.run(lullEvery+lullLength, ceiling)
		p.normal /= 3
		p.run(30*time.Second, ceiling)
		return p.run(time.Minute, ceiling)
	})
	within(t, "least", least, Floor, 45*mb)
	within(t, "median", median, Floor, 45*mb)
	within(t, "most", most, Floor, 75*mb)
}

// It moves too little in between for that to bring a lull.
func TestALullThatChangedNormalIsRepeated(t *testing.T) {
	p := newPlant(ceiling)
	p.normal *= 3
	p.run(lullEvery+lullLength, ceiling)
	p.run(lullEvery-lullLength-time.Second, 0)
	p.run(time.Second+Period, ceiling)
	if rate, _ := p.Rate(); rate != lullRate {
		t.Errorf("no second lull: the rate is %v", rate)
	}
}

// An old node that was near its limit, and whose load leaves with its replicas.
func TestMovesDoNotUseUpTheReliefThatTheyBring(t *testing.T) {
	_, median, most := overSeeds(func(p *plant) Rate {
		p.dear, p.normal = 200*mb, 12*time.Millisecond
		p.run(time.Minute, 0)
		p.run(12*time.Second, ceiling)
		p.normal /= 2
		p.run(30*time.Second, ceiling)
		return p.run(time.Minute, ceiling)
	})
	within(t, "median", median, 45*mb, 80*mb)
	within(t, "most", most, Floor, 130*mb)
}

func TestAFastPaceComesBackAfterABadSpell(t *testing.T) {
	p := newPlant(100 * mb)
	p.normal = 12 * time.Millisecond
	p.run(time.Minute, 0)
	p.run(30*time.Second, ceiling)
	p.toll, p.spare = 0.2, 14*mb
	p.run(3*time.Second, ceiling)
	p.spare = 100 * mb
	within(t, "rate", p.run(time.Minute, ceiling), 30*mb, 100*mb)
}

func TestWhatMovesCostNeverBecomesNormal(t *testing.T) {
	p := newPlant(ceiling)
	p.dear = 25 * mb
	within(t, "rate", p.run(3*time.Minute, ceiling), Floor*3/4, Floor*3/2)
}

func TestABulkLoadIsSoonForgotten(t *testing.T) {
	p := newPlant(30 * mb)
	p.normal *= 10
	p.run(20*time.Second, 0)
	p.normal /= 10
	p.run(35*time.Second, 0)
	within(t, "rate", p.run(time.Minute, ceiling), 24*mb, 34*mb)
}

func TestLargeSnapshotsAreAllowedMore(t *testing.T) {
	p := newPlant(ceiling)
	p.dear, p.large = 150*mb, true
	within(t, "rate", p.run(3*time.Minute, ceiling), 40*mb, 90*mb)
}

func TestUnusedRateIsNotRaised(t *testing.T) {
	least, median, most := overSeeds(func(p *plant) Rate {
		p.run(time.Minute, 20*mb)
		return p.rate
	})
	within(t, "least", least, Floor, 33*mb)
	within(t, "median", median, Floor, 33*mb)
	within(t, "most", most, Floor, 36*mb)
}

func TestEachSignOfTroubleLeadsToTheFloor(t *testing.T) {
	for _, w := range []Window{
		{Latencies: Latencies{Write: time.Second}},
		{Latencies: Latencies{Sync: time.Second}},
		{Latencies: Latencies{Lag: time.Second}},
		{Health: storage.Health{Sublevels: 15}},
		{Health: storage.Health{DebtBytes: 8 << 30}},
		{Health: storage.Health{BacklogBytes: 64 << 20}},
		{Health: storage.Health{Stalled: true}},
	} {
		c := NewController()
		for range 8 {
			w.Moved = c.rate
			c.Step(w)
		}
		if rate, reason := c.Rate(); rate != Floor || reason == "" {
			t.Errorf("%+v: %v, %q", w, rate, reason)
		}
	}
}

func TestFixedRateYieldsOnlyToStorage(t *testing.T) {
	p := newPlant(16 * mb)
	p.Fix(32 * mb)
	within(t, "with high latency", p.run(time.Minute, ceiling), 31.9*mb, 32.1*mb)
	p.health.Stalled = true
	p.run(time.Second, ceiling)
	within(t, "stalled", p.rate, Floor, Floor)
	p.Fix(mb)
	within(t, "below the floor", p.run(time.Minute, ceiling), 0.99*mb, 1.01*mb)
}

func TestMeterReportsTheNinetyNinthPercentile(t *testing.T) {
	var m Meter
	for _, slow := range []time.Duration{20 * time.Microsecond, 3 * time.Millisecond, 7 * time.Second} {
		for i := range 1000 {
			m.Observe(Write, map[bool]time.Duration{true: slow, false: -1}[i < 8])
		}
		for range 5 {
			m.Observe(Write, time.Hour)
		}
		m.Observe(Sync, slow) // Too few to say anything.
		if got := m.Take(); got[Write] < slow || got[Write] > slow+slow/16 || got[Sync] != 0 {
			t.Errorf("%v for %v", got, slow)
		}
	}
}
