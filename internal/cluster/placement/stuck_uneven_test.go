package placement

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// In both clusters each count is within one of its share, so no count is evened out. But one range is unlike
// the rest, and so a node that is one off in its count is more than one range off in its requests or bytes.
// A swap keeps the counts, and so cannot help. The planner reached both states by itself.

// laidOut returns a cluster with the system range on the first three nodes, and a range for each of
// placements, which is led by its first node.
func laidOut(t *testing.T, zones []string, placements [][]ranges.NodeID, fill func(i int, r *ranges.Report)) *model {
	m := newModel(t, 1)
	m.join(len(zones), zones...)
	m.create(len(placements), 0, func(i int) []ranges.NodeID {
		if i == 0 {
			return []ranges.NodeID{1, 2, 3}
		}
		return placements[i-1]
	})
	for i, r := range m.ranges[1:] {
		r.Bytes, r.WritesPerS, r.ReadsPerS = 32<<20, 0, 0
		fill(i, r)
	}
	m.replacePlanner()
	return m
}

func TestRequestsEvenOutWhenOneRangeIsIdle(t *testing.T) {
	m := laidOut(t, make([]string, 10), [][]ranges.NodeID{
		{1, 4, 7}, // The idle one.
		{4, 7, 8}, {1, 2, 3}, {4, 5, 6}, {3, 5, 10}, {5, 9, 10}, {3, 2, 6}, {2, 1, 3}, {5, 2, 6}, {9, 5, 8}, {7, 5, 6},
		{10, 4, 5}, {8, 1, 10}, {1, 4, 7}, {8, 2, 3}, {7, 4, 8}, {9, 7, 8}, {2, 1, 4}, {6, 8, 9}, {6, 1, 3}, {2, 1, 10},
		{4, 3, 7}, {10, 6, 9}, {3, 8, 9}, {3, 2, 8}, {7, 5, 9}, {6, 7, 10}, {1, 2, 4}, {9, 6, 10}, {5, 9, 10},
	}, func(i int, r *ranges.Report) {
		if i > 0 {
			r.WritesPerS, r.ReadsPerS = 1000, 300
		}
	})
	m.settle(time.Hour)
}

func TestBytesEvenOutWhenOneRangeIsALittleSmaller(t *testing.T) {
	m := laidOut(t, []string{"d", "b", "c", "d", "a", "b", "c", "d", "a", "b", "c", "d", "a", "b"}, [][]ranges.NodeID{
		{7, 1, 6}, // The smaller one.
		{12, 5, 7}, {9, 2, 11}, {14, 4, 5}, {2, 1, 3}, {13, 4, 10}, {6, 7, 12}, {4, 3, 6},
		{11, 8, 14}, {8, 7, 9}, {5, 8, 14}, {12, 2, 13}, {3, 10, 13}, {10, 9, 11},
	}, func(i int, r *ranges.Report) {
		if i == 0 {
			r.Bytes = 29 << 20
		}
	})
	m.settle(time.Hour)
}

// Only the two nodes of the small zones can take one of n3's leaderships, and each has its share. A replica must move first.
func TestLeadersEvenOutWhenSomeNodesHoldNothing(t *testing.T) {
	m := laidOut(t, []string{"a", "b", "c", "c", "c", "c", "c", "c", "c"}, [][]ranges.NodeID{
		{3, 1, 2}, {3, 1, 2}, {1, 2, 4}, {4, 1, 2}, {2, 1, 5}, {5, 1, 2}, {6, 1, 2},
	}, func(_ int, r *ranges.Report) { r.Bytes = 0 })
	m.settle(time.Hour)
}

// n2 leads the idle range and one other. Every range that it follows in is led by a node with none to spare.
func TestRequestsEvenOutAlongAChain(t *testing.T) {
	m := laidOut(t, []string{"a", "b", "c", "b", "b", "a", "c", "a"}, [][]ranges.NodeID{
		{2, 3, 6}, // The idle one.
		{3, 2, 8}, {1, 5, 3}, {4, 1, 3}, {8, 3, 2}, {2, 3, 8}, {6, 7, 4}, {7, 6, 4}, {6, 4, 7}, {1, 7, 2},
		{8, 7, 5}, {5, 1, 7}, {6, 7, 4}, {5, 8, 3}, {3, 6, 2}, {4, 3, 1}, {7, 5, 8}, {7, 1, 5},
	}, func(i int, r *ranges.Report) {
		if i > 0 {
			r.WritesPerS, r.ReadsPerS = 1000, 300
		}
	})
	m.run(5 * time.Minute)
	m.settle(time.Hour)
}

// The two ranges with data leave out n4, which is short of its share by 2% more than the larger one holds.
func TestEvenAllowsNoMoreThanOneRangeOfBytes(t *testing.T) {
	sizes := []int64{1 << 20, 36 << 20 / 100}
	placements := [][]ranges.NodeID{{1, 2, 3}, {2, 3, 1}, {3, 4, 1}, {4, 1, 3}, {1, 2, 4}, {2, 4, 1}, {3, 4, 2}, {4, 2, 3}}
	m := laidOut(t, []string{"", "", "", ""}, placements, func(i int, r *ranges.Report) {
		r.Bytes = 0
		if i < len(sizes) {
			r.Bytes = sizes[i]
		}
	})
	if m.Even() {
		t.Errorf("the cluster is called even, although n4 is off its share by %d bytes, and no range has over %d", 3*(sizes[0]+sizes[1])/4, sizes[0])
	}
	m.settle(time.Hour)
}

// Now n4 is short by 1% less than the larger range holds, which is more than the histogram's lower bound.
func TestEvenAllowsAllOfOneRangeOfBytes(t *testing.T) {
	sizes := []int64{104 << 20 / 100, 33 << 20 / 100}
	placements := [][]ranges.NodeID{{1, 2, 3}, {2, 3, 1}, {3, 4, 1}, {4, 1, 3}, {1, 2, 4}, {2, 4, 1}, {3, 4, 2}, {4, 2, 3}}
	m := laidOut(t, []string{"", "", "", ""}, placements, func(i int, r *ranges.Report) {
		r.Bytes = 0
		if i < len(sizes) {
			r.Bytes = sizes[i]
		}
	})
	if !m.Even() {
		t.Errorf("the cluster is called uneven, because %s", m.WhoIsUneven())
	}
}
