package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A heat is traffic of which a part goes to stretches of neighbouring ranges. Each
// such spot stays for a while, and then turns up somewhere else.
type heat struct {
	m             *model
	writes, reads float64 // A second, in all.
	width         float64 // Of a spot: the standard deviation, in ranges.
	stay          time.Duration
	spots         []float64 // Where each is.
	shares        []float64 // Of the traffic, by range.
	hot           map[int]bool
	elapsed       time.Duration
}

const spotShare = 0.3

// heat replaces the rates of all ranges. Those in hot take 20,000 writes a second.
func (m *model) heat(writes, reads float64, spots int, width float64, stay time.Duration, hot ...int) *heat {
	h := &heat{m: m, writes: writes, reads: reads, width: width, stay: stay, hot: map[int]bool{}}
	h.spots, h.shares = make([]float64, spots), make([]float64, len(m.ranges))
	for _, i := range hot {
		h.hot[i] = true
	}
	for i := 1; i < len(m.ranges); i++ {
		h.add(i, (1-spotShare)/float64(len(m.ranges)-1))
	}
	for spot := range h.spots {
		h.land(spot)
	}
	return h
}

func (h *heat) add(i int, share float64) {
	h.shares[i] = max(h.shares[i]+share, 0)
	r := h.m.ranges[i]
	r.WritesPerS, r.ReadsPerS = h.writes*h.shares[i], h.reads*h.shares[i]
	if h.hot[i] {
		r.WritesPerS += 20_000
	}
	h.m.report(r)
}

func (h *heat) land(spot int) {
	h.spots[spot] = h.m.rng.Float64() * float64(len(h.shares)-1)
	h.warm(spot, +1)
}

func (h *heat) warm(spot int, sign float64) {
	at, count := h.spots[spot], len(h.shares)-1
	below := func(i int) float64 { return math.Erf((float64(i)-at)/h.width/math.Sqrt2) / 2 }
	for i := int(math.Floor(at - 3*h.width)); float64(i) < at+3*h.width; i++ {
		h.add(1+(i+count)%count, sign*spotShare/float64(len(h.spots))*(below(i+1)-below(i)))
	}
}

// step is the model's, with the spots moving in turn.
func (h *heat) step() {
	turns := func() int { return int(h.elapsed * time.Duration(len(h.spots)) / h.stay) }
	turn := turns()
	for h.elapsed += tick; turn < turns(); turn++ {
		h.warm(turn%len(h.spots), -1)
		h.land(turn % len(h.spots))
	}
	// Real rates are noisy, so that every range is reported again now and then.
	const every = int(20 * time.Second / tick)
	for i := int(h.elapsed/tick) % every; i < len(h.m.ranges); i += every {
		h.m.report(h.m.ranges[i])
	}
	h.m.step()
}

// wantRest runs until the cluster is first even, and then for five minutes more.
func (h *heat) wantRest() {
	m := h.m
	m.Helper()
	for h.step(); !m.Even(); h.step() {
		if h.elapsed > time.Hour {
			m.Fatalf("never even: %v", m.Problems(5))
		}
	}
	moves, transfers, reasons := m.moves, m.transfers, map[string]int{}
	m.history = nil
	for range 5 * time.Minute / tick {
		h.step()
	}
	for _, o := range m.history {
		if o.Kind == Move {
			reasons[o.Reason]++
		}
	}
	_, _, _, load := m.spread()
	m.Logf("%d moves until even; then %d moves and %d changes of leader; load %.0f%%", moves, m.moves-moves, m.transfers-transfers, 100*load)
	if m.moves != moves {
		m.Errorf("moves after it was even: %v", reasons)
	}
}

func TestMovingHotSpotsCauseNoMoves(t *testing.T) {
	for _, stay := range []time.Duration{20 * time.Second, time.Minute, 3 * time.Minute} {
		for seed := range uint64(4) {
			t.Run("after growing, "+stay.String(), func(t *testing.T) {
				m := even(t, 6, 2000, 1<<20)
				m.reseed(seed)
				h := m.heat(30_000, 187_500, 16, 1, stay, 2000)
				for range 2 * time.Minute / tick {
					h.step()
				}
				m.join(4)
				h.wantRest()
			})
			t.Run("around a very large, very hot range, "+stay.String(), func(t *testing.T) {
				m := even(t, 6, 100, 1<<20)
				m.reseed(seed)
				hot := m.ranges[100]
				hot.Bytes = 256 << 20
				h := m.heat(1000, 3750, 16, 0.05, stay, 100)
				for _, from := range hot.Desc.Replicas {
					to := ranges.NodeID(1 + m.rng.IntN(6))
					for _, taken := hot.Desc.On(to); taken; _, taken = hot.Desc.On(to) {
						to = 1 + to%6
					}
					if _, there := hot.Desc.On(from.Node); there {
						m.begin(hot, from.Node, to, ranges.Manual)
					}
					for m.report(hot); hot.Desc.Move.Active(); {
						h.step()
					}
				}
				h.wantRest()
			})
			t.Run("among few large ranges, "+stay.String(), func(t *testing.T) {
				m := even(t, 6, 100, 200<<20)
				m.reseed(seed)
				h := m.heat(10_000, 37_500, 16, 0.05, stay)
				m.join(4)
				h.wantRest()
			})
		}
	}
}

// Among so many nodes, one replica of the hot range is a large part of a node's
// load, and whichever node is given it becomes the busiest.
func TestARangeThatNoNodeCanBearStaysPut(t *testing.T) {
	for seed := range uint64(3) {
		m := even(t, 48, 7000, 1<<20)
		m.reseed(seed)
		h := m.heat(380_000, 1_500_000, 16, 3.5, time.Minute, 7000)
		for range 2 * time.Minute / tick {
			h.step()
		}
		m.join(32)
		h.wantRest()
	}
}

func TestTwoSuchRangesAreParted(t *testing.T) {
	m := newModel(t, 1)
	m.join(20)
	m.create(2000, 1<<20, func(i int) []ranges.NodeID {
		if i >= 1999 {
			return []ranges.NodeID{ranges.NodeID(i - 1997), ranges.NodeID(i - 1995), 1}
		}
		return m.anywhere(i)
	})
	h := m.heat(50_000, 187_500, 16, 1, time.Minute, 1999, 2000)
	for range 5 * time.Minute / tick {
		h.step()
	}
	a, b := m.ranges[1999].Desc, m.ranges[2000].Desc
	for _, r := range a.Replicas {
		if _, both := b.On(r.Node); both {
			t.Errorf("%v has both %v and %v", r.Node, a, b)
		}
	}
}

func (m *model) reseed(seed uint64) { m.rng = rand.New(rand.NewPCG(seed, 2)) }

// Every node hears of each of them, however large the cluster is.
func TestChangesOfLeaderForLoadAreRationed(t *testing.T) {
	const d = 2 * time.Minute
	m := even(t, 100, 10_000, 1<<20)
	h := m.heat(500_000, 2_000_000, 160, 2, 20*time.Second, 100, 1100, 2100, 3100, 4100, 5100, 6100, 7100)
	for range d / tick {
		h.step()
	}
	if most := 2 * (loadSwapBurst + int(d/loadSwapGap)); m.transfers == 0 || m.transfers > most {
		t.Errorf("%d changes of leader, of at most %d", m.transfers, most)
	}
}

// A bulk load in key order fills some nodes first, but all alike in the end.
func TestBytesAreLeftAloneWhileEmptyRangesFill(t *testing.T) {
	m := even(t, 15, 1500, 0)
	for _, r := range m.ranges[1:] {
		r.Bytes = 1 << 20
		m.report(r)
		m.step()
	}
	m.settle(time.Minute)
	if m.moves > 0 {
		t.Errorf("%d moves", m.moves)
	}
}

// Its total never holds steady, as in any young cluster that only inserts.
func TestBytesAreEvenedWhileDataKeepsGrowing(t *testing.T) {
	m := even(t, 6, 60, 0)
	growth := make([]int64, len(m.ranges))
	for i, r := range m.ranges {
		growth[i] = 1000
		if slices.ContainsFunc(r.Desc.Replicas, func(r ranges.Replica) bool { return r.Node == 1 }) {
			growth[i] = 2000
		}
	}
	for range time.Minute / tick {
		for i, r := range m.ranges {
			r.Bytes += growth[i]
			m.report(r)
		}
		m.step()
	}
	if !m.Even() {
		t.Error(m.WhoIsUneven())
	}
}
