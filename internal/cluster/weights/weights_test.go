package weights

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const tick = 100 * time.Millisecond

// A mesh is nodes that all time each other. Node i+1 is at i.
type mesh struct {
	Weights
	now      clock.Time
	queuesMs []float64
	replicas []int
	busy     float64
	behind   []ranges.NodeID // What all but the last node find backlogged.
	doubters int             // How many more of the last nodes do not.
	falls    int
	amend    func(*Node) // If not nil, it changes each report.
}

func newMesh(queuesMs ...float64) *mesh {
	return &mesh{now: clock.Time(time.Hour), queuesMs: queuesMs, replicas: slices.Repeat([]int{100}, len(queuesMs))}
}

// run lets time pass, and returns the weights.
func (m *mesh) run(d time.Duration) (weights []float64) {
	reports := make([]Node, len(m.queuesMs))
	for i, own := range m.queuesMs {
		r := Node{ID: ranges.NodeID(i + 1), Replicas: m.replicas[i], PeerView: ranges.PeerView{Peers: len(reports) - 1, Busy: m.busy}}
		for j, theirs := range m.queuesMs {
			if i != j { // A round trip meets both queues.
				r.Delays = append(r.Delays, ranges.NodeDelay{Node: ranges.NodeID(j + 1), Delay: time.Duration(max(own, theirs) * 1e6)})
			}
		}
		if i < len(reports)-1-m.doubters {
			r.Slow = m.behind
		}
		if m.amend != nil {
			m.amend(&r)
		}
		reports[i] = r
	}
	for range d / tick {
		m.now = m.now.Add(tick)
		for _, change := range m.Review(m.now, reports) {
			if m.Of(change.Node).Weight < 1 {
				m.falls++
			}
		}
	}
	for _, r := range reports {
		weights = append(weights, m.Of(r.ID).Weight)
	}
	return weights
}

func want(t *testing.T, when string, got []float64, want ...float64) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s, the weights are %v and not %v", when, got, want)
	}
}

func TestOnlyANodeThatIsFarLaterThanItsPeersLosesWeight(t *testing.T) {
	const soon = 2 * time.Second
	want(t, "with one slow node", newMesh(1, 1, 6).run(soon), 1, 1, 0)
	want(t, "after one late report", newMesh(2, 2, 600).run(time.Second), 1, 1, 1)
	want(t, "with two grossly slow ones", newMesh(1, 1, 1, 9, 9).run(soon), 1, 1, 1, 0, 0)
	want(t, "with machines of all speeds", newMesh(4, 5, 6, 10, 14).run(time.Minute), 1, 1, 1, 1, 1)
	want(t, "with a busy node among idle ones", newMesh(0.1, 0.1, 2).run(time.Minute), 1, 1, 1)
	want(t, "with all slow alike", newMesh(100, 150, 190).run(time.Minute), 1, 1, 1)
	want(t, "with only one to compare with", newMesh(1, 150).run(time.Minute), 1, 1)
	joined := newMesh(1, 1, 1, 8, 8, 9)
	copy(joined.replicas, []int{5, 5, 5})
	want(t, "beside nodes that have just joined", joined.run(time.Minute), 1, 1, 1, 1, 1, 1)
}

func TestToGatherWorkIsNotToBeSlow(t *testing.T) {
	m := newMesh(0.1, 0.1, 8)
	m.busy = gatherBusy
	want(t, "with a node that gathers", m.run(time.Minute), 1, 1, 1)
	m.queuesMs[2] = 20
	want(t, "once it is slow too", m.run(2*time.Second), 1, 1, 0)
}

// On cloud machines whose hosts took nearly half of the cores, nodes were 50 ms late for minutes, and served all that they were sent.
func TestALateNodeThatCopesKeepsItsWeightBesidePeersWithQueues(t *testing.T) {
	m := newMesh(6, 6, 6, 6, 6, 60, 60)
	m.busy = 0.3
	want(t, "while they cope", m.run(time.Hour), 1, 1, 1, 1, 1, 1, 1)
	if s := m.Of(6); !s.Tight || s.Late || m.Of(1).Tight {
		t.Errorf("such a node is %+v, and a usual one %+v", s, m.Of(1))
	}
	m.queuesMs[5] = 150
	m.amend = func(n *Node) {
		if n.ID == 7 {
			n.Busy = 0.9
		}
	}
	want(t, "once one is far behind, and the other has no room", m.run(longLate+fallTime+time.Second), 1, 1, 1, 1, 1, 0, 0)
}

func TestItTakesLessToStopBeingAnHeirThanToBeRelieved(t *testing.T) {
	m := newMesh(10, 10, 10, 10, 21)
	want(t, "at twice the usual delay", m.run(time.Minute), 1, 1, 1, 1, 1)
	if !m.Of(5).Tight {
		t.Error("it would be given more than its share")
	}
}

func TestIdleNewcomersMakeNoBusyNodeLate(t *testing.T) {
	m := newMesh(slices.Concat(slices.Repeat([]float64{20}, 4), slices.Repeat([]float64{1}, 12))...)
	for _, replicas := range []int{0, 10, 45} {
		copy(m.replicas[4:], slices.Repeat([]int{replicas}, 12))
		if sum := lost(m.run(time.Minute)); sum > 0 || m.Of(1).Tight {
			t.Errorf("beside newcomers with %d%% of their replicas, %v weights are lost", replicas, sum)
		}
	}
}

func TestNewcomersDoNotConvictABusyNode(t *testing.T) {
	m := newMesh(1, 1, 1, 1, 1, 20, 20, 20, 20)
	m.behind, m.doubters = []ranges.NodeID{9}, 3
	copy(m.replicas, []int{5, 5, 5, 5, 5})
	want(t, "while they hold little", m.run(time.Second)[8:], 1)
	copy(m.replicas, []int{100, 100, 100, 100, 100})
	want(t, "once they are full", m.run(time.Second)[8:], 0)
}

func lost(weights []float64) (sum float64) {
	for _, weight := range weights {
		sum += 1 - weight
	}
	return sum
}

func TestAWeightFollowsTheLeadersThatHaveLeft(t *testing.T) {
	m, leaders := newMesh(20, 20, 20, 900), 1025
	m.amend = func(n *Node) { n.Leaders, n.Share = leaders, 1024 }
	want(t, "while no heir has room", m.run(time.Minute), 1, 1, 1, 0.75)
	leaders -= 256
	want(t, "once some have", m.run(time.Minute), 1, 1, 1, 0.5)
	if m.Of(4).Stuck {
		t.Error("a node that is only late would have its leaders evicted")
	}
	m.queuesMs[3] = 20
	want(t, "once it is prompt with what it has left", m.run(2*time.Second), 1, 1, 1, 0.75)
	m.queuesMs[3] = 1500
	want(t, "once it is stuck", m.run(2*time.Second), 1, 1, 1, 0)
	if !m.Of(4).Stuck {
		t.Error("a stuck node would keep its leaders")
	}
}

func TestAWeightFallsAtOnceOnlyBesideIdlePeersOrIfItsNodeIsStuck(t *testing.T) {
	for _, c := range []struct{ usual, busy, delay, left float64 }{
		{2, 0.9, 400, 0}, {8, 0.3, 400, 0}, {8, 0.9, 400, 0.86}, {25, 0.3, 400, 0.86}, {25, 0.9, 1000, 0.86}, {25, 0.9, 3000, 0}, {100, 0.9, 400, 1},
	} {
		m := newMesh(c.usual, c.usual, c.usual, c.delay)
		m.busy = c.busy
		if got := m.run(longLate + time.Second + tick)[3]; math.Abs(got-c.left) > 0.01 {
			t.Errorf("%+v: the weight is %v after 5 s", c, got)
		}
	}
}

func TestANodeThatRelapsesWaitsLongerEachTime(t *testing.T) {
	m := newMesh(1, 1, 1, 1)
	rest := func() (waited time.Duration) {
		m.queuesMs[3] = 50
		m.run(2 * time.Second)
		for m.queuesMs[3] = 1; m.run(tick)[3] == 0; {
			waited += tick
		}
		m.run(riseTime + time.Second)
		return waited + tick
	}
	for _, seconds := range []time.Duration{8, 16, 32, 64, 64} {
		if got := rest(); got != seconds*time.Second {
			t.Fatalf("it waits for %v, and not %d s", got, seconds)
		}
	}
	m.run(longestRest)
	if got := rest(); got != firstRest {
		t.Errorf("long afterwards it waits for %v", got)
	}
}

func TestLateReadsCount(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		own, others, write    time.Duration
		tight, strained, slow bool
	}{
		"a few misses":       {30 * ms, ms, 10 * ms, true, false, false},
		"a cold cache":       {250 * ms, ms, 30 * ms, true, true, true},
		"slow disks for all": {250 * ms, 200 * ms, 30 * ms, false, true, false},
		"far followers":      {150 * ms, ms, 155 * ms, false, false, false},
	} {
		m := newMesh(5, 5, 5)
		m.amend = func(n *Node) {
			n.SlowRead, n.MedianWrite = c.others, c.write
			if n.ID == 3 {
				n.SlowRead = c.own
			}
		}
		m.run(longLate + time.Second)
		if s := m.Of(3); s.Tight != c.tight || s.Strained != c.strained || s.Weight < 1 != c.slow || m.Overloaded(m.now) != (c.others > fullCall) {
			t.Errorf("with %s it is %+v, and overloaded is %v", name, s, m.Overloaded(m.now))
		}
	}
}

func TestABadSpellNearTheLimitTakesNoWeight(t *testing.T) {
	m := newMesh(12, 12, 12, 12)
	for range 20 {
		m.queuesMs[3] = 600
		m.run(3 * time.Second)
		m.queuesMs[3] = 12
		m.run(12 * time.Second)
	}
	if m.falls > 0 {
		t.Errorf("its weight fell %d times", m.falls)
	}
}

func TestRelievingASlowNodeIsNoReasonToBeSlow(t *testing.T) {
	m := newMesh(4, 4, 4, 4, 150)
	m.run(2 * time.Second)
	m.queuesMs[3], m.queuesMs[4] = 12, 4
	want(t, "afterwards", m.run(25*time.Second), 1, 1, 1, 1, 1)
	m.queuesMs[3] = 30
	want(t, "with gross lateness", m.run(longLate+fallTime+time.Second), 1, 1, 1, 0, 1)
}

func TestTheLoadThatASlowNodeShedsDoesNotMakeItSeemCured(t *testing.T) {
	m := newMesh(1, 1, 6)
	m.run(2 * time.Second)
	copy(m.queuesMs, []float64{6, 6, 11})
	want(t, "while the others take over", m.run(5*time.Second), 1, 1, 0)
	want(t, "in the end", m.run(time.Minute), 1, 1, 1)
}

func TestAWeightFallsOnlyWhileOthersHaveRoom(t *testing.T) {
	m := newMesh(2, 2, 2, 150)
	m.busy = 0.9
	want(t, "among busy nodes with short queues", m.run(2*time.Second), 1, 1, 1, 0)
	m = newMesh(60, 60, 60, 350)
	m.busy = 0.9
	want(t, "in an overload", m.run(time.Minute), 1, 1, 1, 1)
	m.behind = []ranges.NodeID{4}
	want(t, "with a backlog in an overload", m.run(longLate+fallTime+time.Second), 1, 1, 1, 0)
	during := m.Overloaded(m.now)
	m.busy = 0.5
	m.run(overloadLasts)
	if !during || m.Overloaded(m.now) {
		t.Errorf("overloaded is %v, and later %v", during, m.Overloaded(m.now))
	}
}

// Machines differ by up to two times, and each has spells of a few seconds in which it is up to three times as late.
func TestNoisyMachinesAreSeldomCalledSlow(t *testing.T) {
	falls := 0
	for seed := range uint64(10) {
		falls += fallsAmidNoise(t, 1+seed)
	}
	if falls == 0 {
		t.Error("the noise never reaches the rule")
	}
}

func fallsAmidNoise(t *testing.T, seed uint64) int {
	rng := rand.New(rand.NewPCG(seed, 2))
	m := newMesh(make([]float64, 20)...)
	m.busy = 0.8
	for range 100 {
		for i := range m.queuesMs {
			m.queuesMs[i] = 5 * (1 + float64(i)/19) * min(math.Exp(0.45*rng.NormFloat64()), 3)
		}
		if lowered := slices.DeleteFunc(m.run(3*time.Second), func(w float64) bool { return w == 1 }); len(lowered) > 1 {
			t.Fatalf("%d weights are lowered at once", len(lowered))
		}
	}
	if m.falls > 5 {
		t.Errorf("a weight fell %d times in five minutes", m.falls)
	}
	return m.falls
}

func TestNoiseThatGoesFromNodeToNodeSoonLowersNoWeight(t *testing.T) {
	for _, late := range []float64{16, 35} {
		m := newMesh(slices.Repeat([]float64{6}, 20)...)
		for i := range 20 {
			m.queuesMs[i] = late
			m.run(2 * time.Second)
			m.queuesMs[i] = 6
			m.run(19 * time.Second)
		}
		if m.falls > 3 {
			t.Errorf("%d weights fell in seven minutes", m.falls)
		}
	}
}

// Near their limit, nodes that lead over a fifth more than a plain share fall behind, and those that lead little look well.
func TestReliefDoesNotRunAwayNearTheLimit(t *testing.T) {
	relieveNearTheLimit(t, 3*time.Second)
	if relieveNearTheLimit(t, 2*longLate) == 0 {
		t.Error("the delays never reach the rule")
	}
}

func relieveNearTheLimit(t *testing.T, spell time.Duration) (falls int) {
	const nodes = 12
	m := newMesh(slices.Repeat([]float64{14}, nodes)...)
	m.busy = 0.7
	weights := m.run(tick)
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += tick {
		sum := 0.0
		for _, weight := range weights {
			sum += weight
		}
		if sum < nodes-2 {
			t.Fatalf("after %v the weights are %v", elapsed, weights)
		}
		for i, weight := range weights {
			share := weight * nodes / sum
			m.queuesMs[i] = 4 + 10*share
			if share > 1.15+0.02*float64(i) || i < 2 && elapsed < spell {
				m.queuesMs[i] = 150
			}
		}
		weights = m.run(tick)
	}
	if slices.Min(weights) < 1 || m.falls > 2 {
		t.Errorf("two short delays have made %d weights fall, and left them at %v", m.falls, weights)
	}
	return m.falls
}

func TestOnlyANodeWhoseWritesAreFarSlowerThanOthersIsOutrun(t *testing.T) {
	for _, c := range []struct {
		own, others time.Duration // In milliseconds.
		outrun      bool
	}{{160, 15, true}, {80, 2, false}, {160, 120, false}, {160, 0, false}} {
		var w Weights
		w.Review(clock.Time(time.Hour), []Node{
			{ID: 1, MedianWrite: c.own * time.Millisecond, PeerView: ranges.PeerView{Busy: 0.55}},
			{ID: 2, MedianWrite: c.others * time.Millisecond}, {ID: 3, MedianWrite: c.others * time.Millisecond},
		})
		if w.Of(1).Outrun != c.outrun || w.Of(2).Outrun || w.Of(1).Strained {
			t.Errorf("%+v: outrun are %v and %v, and strained is %v", c, w.Of(1).Outrun, w.Of(2).Outrun, w.Of(1).Strained)
		}
	}
}

// A node that is stopped for most of the time seems busy, and so is allowed the time of one that gathers its work.
func TestTwoNodesThatAreMostlyStoppedBothLoseTheirWeight(t *testing.T) {
	m := newMesh(3, 3, 3, 21, 21)
	m.busy = gatherBusy
	want(t, "beside peers with room", m.run(longLate+fallTime+time.Second), 1, 1, 1, 0, 0)
	m.queuesMs = []float64{21, 3, 3, 3, 3}
	if got := m.run(longLate + time.Second); got[0] == 1 {
		t.Errorf("two that are recovering keep another from losing weight: %v", got)
	}
}
