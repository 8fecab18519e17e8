package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// timeToFill grows a cluster in which the first new nodes take snapshots at a twentieth of the
// others' pace. It returns how long those others take to get nine tenths of their shares.
func timeToFill(t *testing.T, from, to, count, slow int, bytes int64, perS float64) time.Duration {
	m := even(t, from, count, bytes)
	m.join(to - from)
	credit := make([]float64, to)
	m.copied = func(target ranges.NodeID) bool {
		if credit[target-1] < 1 {
			return false
		}
		credit[target-1]--
		return true
	}
	share := count * ranges.Copies / to
	for start := m.now; m.now.Sub(start) < time.Hour; m.step() {
		for i := range credit {
			gain := perS * tick.Seconds()
			if i < from+slow {
				gain /= 20
			}
			credit[i] = min(credit[i], 1) + gain
		}
		if !slices.ContainsFunc(m.nodes[from+slow:], func(n Node) bool { return m.Totals(n.ID).Replicas < share*9/10 }) {
			return m.now.Sub(start)
		}
	}
	t.Fatal("the new nodes were never filled")
	return 0
}

func TestASlowReceiverDoesNotHoldUpTheOthers(t *testing.T) {
	for _, c := range []struct {
		from, to, ranges, slow int
		bytes                  int64
		perS                   float64
	}{
		{6, 10, 4000, 1, 1 << 20, 30},
		{6, 10, 200, 1, 256 << 20, 0.3},
		{3, 7, 3000, 2, 1 << 20, 30},
		{24, 40, 14_000, 2, 1 << 20, 30},
		{24, 40, 1000, 2, 256 << 20, 0.3},
	} {
		t.Run(fmt.Sprintf("%d to %d with %d ranges", c.from, c.to, c.ranges), func(t *testing.T) {
			alike := timeToFill(t, c.from, c.to, c.ranges, 0, c.bytes, c.perS)
			beside := timeToFill(t, c.from, c.to, c.ranges, c.slow, c.bytes, c.perS)
			t.Logf("%v, and %v beside slow nodes", alike, beside)
			if beside > alike*5/4 {
				t.Error("they were held up")
			}
		})
	}
}
