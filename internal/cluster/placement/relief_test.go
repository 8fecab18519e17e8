package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A table is a run of neighbouring ranges that are alike.
type table struct {
	ranges        float64 // Its part of them all.
	bytes         int64   // The mean of a range.
	writes, reads float64 // Its part of the cluster's requests.
	skew          float64 // The standard deviation of the logarithm of its ranges' traffic.
}

// No range of these is outsize, so the nodes can be held to their shares with none left out.
var mixes = []struct {
	name      string
	halfAfter float64 // The most of the bytes that may move before half of the relief has come.
	tables    []table
}{
	{"alike", 0.55, []table{{1, 1 << 20, 0.2, 0.8, 0.2}}},
	{"small and busy", 0.15, []table{{0.2, 100 << 10, 0.18, 0.72, 0.2}, {0.8, 1 << 20, 0.02, 0.08, 0.2}}},
	{"large and busy", 0.45, []table{{0.8, 100 << 10, 0.02, 0.08, 0.2}, {0.2, 1 << 20, 0.18, 0.72, 0.2}}},
	{"few and busy", 0.25, []table{{0.5, 1 << 20, 0.01, 0.04, 0.2}, {0.03, 100 << 10, 0, 0.9, 0.3}, {0.47, 1 << 20, 0.01, 0.04, 0.2}}},
	{"read, written and cold", 0.25, []table{{0.1, 50 << 10, 0, 0.6, 1}, {0.6, 4 << 20, 0, 0, 0}, {0.3, 1 << 20, 0.35, 0.05, 1}}},
}

// lay gives the ranges the sizes and rates of tables, with so many requests a second in all.
func (m *model) lay(tables []table, perS float64) {
	rest := m.ranges[1:]
	for i, t := range tables {
		own := rest[:min(len(rest), int(math.Round(t.ranges*float64(len(m.ranges)-1))))]
		if i == len(tables)-1 {
			own = rest
		}
		rest = rest[len(own):]
		for _, r := range own {
			part := perS / float64(len(own)) * math.Exp(t.skew*m.rng.NormFloat64()-t.skew*t.skew/2)
			r.Bytes, r.WritesPerS, r.ReadsPerS = int64(float64(t.bytes)*(0.75+m.rng.Float64()/2)), t.writes*part, t.reads*part
			m.report(r)
		}
	}
}

// served returns the requests that each node serves, as multiples of the mean.
func (m *model) served() []float64 {
	served, all := make([]float64, len(m.nodes)), 0.0
	for _, r := range m.ranges[1:] {
		served[r.Leader-1] += r.WritesPerS + r.ReadsPerS
		all += r.WritesPerS + r.ReadsPerS
	}
	for i := range served {
		served[i] *= float64(len(served)) / all
	}
	return served
}

func (m *model) wantRequestsEven() {
	m.Helper()
	served := m.served()
	least, most := slices.Min(served), slices.Max(served)
	m.Logf("requests from %.2f to %.2f of the mean", least, most)
	if least < 1-requestTolerance || most > 1+requestTolerance {
		m.Error("requests are not even")
	}
}

// growForRelief adds nodes, and returns how much of the moves and of their bytes it took
// until those nodes had half their share of requests.
func (m *model) growForRelief(joining int, zones ...string) (moves, bytes float64) {
	m.moves, m.transfers = 0, 0
	var allMoves, allBytes float64
	old, relieved := len(m.nodes), false
	m.reported = func(r *ranges.Report) {
		if r.Desc.NextStep() == ranges.LeaveJoint {
			allMoves, allBytes = allMoves+1, allBytes+float64(r.Bytes)
		}
	}
	m.join(joining, zones...)
	for start := m.now; !m.Even(); m.step() {
		if m.now.Sub(start) > time.Hour {
			m.Fatalf("never even: %v", m.Problems(5))
		}
		var sum float64
		for _, served := range m.served()[old:] {
			sum += served
		}
		if !relieved {
			moves, bytes, relieved = allMoves, allBytes, sum >= float64(joining)/2
		}
	}
	return moves / allMoves, bytes / allBytes
}

// A few of these ranges are outsize in the grown cluster. Each excuses only its own requests.
func TestGrowthEvensOutAllButOutsizeRanges(t *testing.T) {
	m := even(t, 15, 5000, 0)
	m.lay([]table{{0.5, 1 << 20, 0.01, 0.04, 0.2}, {0.03, 100 << 10, 0, 0.9, 0.5}, {0.47, 1 << 20, 0.01, 0.04, 0.2}}, 450_000)
	m.run(4 * time.Minute)
	m.wantRequestsEven()
	if _, bytes := m.growForRelief(10); bytes > 0.25 {
		t.Errorf("half of the relief came after %.2f of the bytes", bytes)
	}
	m.wantRequestsEven()
	m.run(2 * time.Minute)
	if replicas, bytes, _, _ := m.spread(); max(replicas, bytes) > 0.04 {
		t.Errorf("replicas are off by %.3f, and bytes by %.3f", replicas, bytes)
	}
	busiest, mean := make([]float64, len(m.nodes)), 0.0
	for _, r := range m.ranges[1:] {
		busiest[r.Leader-1] = max(busiest[r.Leader-1], r.WritesPerS+r.ReadsPerS)
		mean += (r.WritesPerS + r.ReadsPerS) / float64(len(m.nodes))
	}
	for i, served := range m.served() {
		// Only the leader of a very busy range may lead less, and the others take on a little each.
		leaders := float64(m.Totals(m.nodes[i].ID).Leaders*len(m.nodes)) / float64(len(m.ranges))
		if leaders < 0.96 && busiest[i] < 0.4*mean || leaders > 1.04+mostRelief {
			t.Errorf("n%d has %.2f of the mean of leaders, and its busiest range %.2f of the mean of requests", i+1, leaders, busiest[i]/mean)
		}
		most := 1 + requestTolerance
		if share := busiest[i] / mean; share > outsizeShare {
			most += share
		}
		if served < 1-requestTolerance || served > most {
			t.Errorf("n%d serves %.2f of the mean, and may serve up to %.2f", i+1, served, most)
		}
	}
	m.wantFewMoves(10, 0.02)
}

func TestGrowthEvensOutRequestsAndRelievesEarly(t *testing.T) {
	for _, c := range []struct {
		from, to, ranges int
		zones            []string
	}{{6, 8, 1000, nil}, {6, 9, 3000, []string{"a", "b", "c"}}, {15, 25, 5000, nil}} {
		for _, mix := range mixes {
			t.Run(fmt.Sprintf("%d to %d, %s", c.from, c.to, mix.name), func(t *testing.T) {
				m := even(t, c.from, c.ranges, 0, c.zones...)
				m.lay(mix.tables, 30_000*float64(c.from))
				m.run(4 * time.Minute)
				m.wantRequestsEven()
				moves, bytes := m.growForRelief(c.to-c.from, c.zones...)
				t.Logf("half of the relief after %.2f of the moves and %.2f of the bytes", moves, bytes)
				if bytes > mix.halfAfter {
					t.Errorf("want at most %v of the bytes", mix.halfAfter)
				}
				m.wantRequestsEven()
				m.run(2 * time.Minute)
				m.wantEven()
				m.wantFewMoves(c.to-c.from, 0.02)
			})
		}
	}
}

// Where every busy range has all its replicas on the same three nodes, and is no smaller than
// the rest, counts and bytes are even. Only swaps of replicas can bring the others any requests.
func TestRequestsAreEvenedWhenAllElseIs(t *testing.T) {
	m := newModel(t, 1)
	m.join(6)
	m.create(1200, 0, func(i int) []ranges.NodeID {
		first := ranges.NodeID(1 + 3*(i/601))
		return []ranges.NodeID{first + ranges.NodeID(i%3), first + ranges.NodeID((i+1)%3), first + ranges.NodeID((i+2)%3)}
	})
	m.lay([]table{{0.2, 1 << 20, 0, 0.9, 0.2}, {0.8, 1 << 20, 0, 0.1, 0.2}}, 100_000)
	m.replacePlanner()
	m.run(time.Second)
	if m.Even() || !strings.Contains(m.WhoIsUneven(), "requests") {
		t.Errorf("it is called even, or uneven because %q", m.WhoIsUneven())
	}
	m.settle(5 * time.Minute)
	m.wantRequestsEven()
	// Half of the 240 busy ranges need a replica on the other nodes, in exchange for a quiet one.
	t.Logf("%d moves", m.moves)
	if m.moves > 240 {
		t.Error("too many moves")
	}
}

func TestAnyMixOfTablesEvensOutAndComesToRest(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 3))
			zones := [][]string{nil, {"a", "b", "c"}}[rng.IntN(2)]
			from, joining := 3+3*rng.IntN(5), 3+3*rng.IntN(3)
			m := even(t, from, (from+joining)*(4<<rng.IntN(6)), 0, zones...)
			var tables []table
			for left := 1.0; len(tables) < 4; left -= tables[len(tables)-1].ranges {
				heat := math.Pow(rng.Float64(), 3)
				tables = append(tables, table{left * (0.1 + rng.Float64()/2), 1 << (16 + rng.IntN(8)), heat * rng.Float64(), heat * rng.Float64(), rng.Float64()})
			}
			m.lay(tables, 30_000*float64(from))
			m.run(lastingAfter)
			m.settle(10 * time.Minute)
			m.growForRelief(joining, zones...)
			m.run(5 * time.Minute)
			var all, busiest float64
			for _, r := range m.ranges[1:] {
				all, busiest = all+r.WritesPerS+r.ReadsPerS, max(busiest, r.WritesPerS+r.ReadsPerS)
			}
			if busiest < requestTolerance*all/float64(len(m.nodes)) {
				m.wantRequestsEven()
				m.wantFewMoves(joining, 0.05)
			}
			m.history = nil
			m.run(3 * time.Minute)
			if len(m.history) > 0 || !m.Even() {
				t.Errorf("it does not come to rest: %v %v", m.history[:min(len(m.history), 5)], m.Problems(5))
			}
		})
	}
}

func TestProgressShowsRequestsAheadOfReplicas(t *testing.T) {
	m := even(t, 6, 3000, 0)
	m.lay(mixes[1].tables, 200_000)
	m.run(time.Minute)
	m.join(4)
	for m.step(); m.Summary().Moved.Replicas < 0.25; {
		m.step()
	}
	totals, _ := m.tally(m.ranges[1:])
	var replicas, requests float64
	for i := 6; i < 10; i++ {
		replicas, requests = replicas+float64(totals[i].Replicas)/3600, requests+min(m.served()[i], 1)/4
	}
	if got := m.Summary().Moved; math.Abs(got.Replicas-replicas) > 0.01 || math.Abs(got.Requests-requests) > 0.05 || requests < 0.7 {
		t.Errorf("%+v, where %.2f of the replicas and %.2f of the requests have moved", got, replicas, requests)
	}
}

func TestANewLeaderInheritsItsRangesRatesForAWhile(t *testing.T) {
	m := even(t, 3, 30, 1<<20)
	r := m.ranges[5]
	was := r.ReadsPerS
	m.elect(r, 1+r.Leader%3)
	r.WritesPerS, r.ReadsPerS = 0, 0
	m.report(r)
	if got, _ := m.Report(r.Desc.ID); got.ReadsPerS != was {
		t.Errorf("%v reads a second, want %v", got.ReadsPerS, was)
	}
	// A range that has gone idle is never reported again.
	m.SetPaused(true)
	m.run(rateWarmUp)
	if got, _ := m.Report(r.Desc.ID); got.ReadsPerS != 0 {
		t.Errorf("still %v reads a second", got.ReadsPerS)
	}
}

// The last range takes 10 MB of inserts a second, and splits by size. Every part is born on the same three nodes.
func TestATimeOrderedTailDoesNotPileUp(t *testing.T) {
	const size = 128 << 20
	m := even(t, 6, 1200, size)
	m.lay([]table{{1, size, 0.2, 0.8, 0.2}}, 60_000)
	m.run(3 * time.Minute)
	m.moves = 0
	splits, spells, wasEven := 0, 0, true
	for range 20 * time.Minute / tick {
		tail := m.ranges[len(m.ranges)-1]
		tail.Bytes, tail.WritesPerS, tail.ReadsPerS = tail.Bytes+1<<20, 10_000, 30_000
		if tail.Bytes > 2*size {
			parts, err := tail.Desc.Split([]string{fmt.Sprintf("%08d", len(m.ranges))}, ranges.RangeID(len(m.ranges)+1))
			if err != nil {
				t.Fatal(err)
			}
			next := &ranges.Report{Route: ranges.Route{Desc: parts[1], Leader: tail.Leader, Term: 1}, Bytes: size}
			tail.Desc, tail.Bytes, tail.WritesPerS, tail.ReadsPerS = parts[0], size, 0, 0
			m.ranges, splits = append(m.ranges, next), splits+1
			m.report(next)
		}
		m.report(tail)
		m.step()
		if off := m.WhoIsUneven(); off != "" {
			t.Fatalf("after %d splits, %s", splits, off)
		}
		if wasEven && !m.Even() {
			spells++
		}
		wasEven = m.Even()
	}
	// Half of the new replicas belong on other nodes. They go in a few batches.
	t.Logf("%d splits, %d moves, in %d spells", splits, m.moves, spells)
	if m.moves > 2*splits || spells > splits/20 {
		t.Error("too many")
	}
}
