package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// The nodes are so slow that each range stands for about 4,000.
func TestRangesThatRestartTogetherElectOnlyOnce(t *testing.T) {
	p := plainProfile(3)
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	c := newCluster(newDice(*scriptDraw), p, nil)
	l := &openLoad{c: c, ranges: 90}
	result := c.result(*scriptDraw, func() {
		l.setUp()
		for _, n := range c.nodes {
			n.stop(false)
		}
		for _, n := range c.nodes {
			n.speed = 0.03
			n.start()
		}
		c.runFor(time.Minute)
		l.require(l.elections() <= int64(l.ranges)*5/4, "%d ranges have held %d elections", l.ranges, l.elections())
		c.await(c.untidy)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// The two voters that are left run for 10 ms in every 1.5 s, and so plan long waits. That ends at each step of their election in turn.
func TestNodesThatAreNoLongerStarvedDoNotWait(t *testing.T) {
	const stop = "pause n2 n3\nwait 1500ms\nresume n2 n3\nwait 10ms\n"
	for stops := range 16 {
		t.Run(strconv.Itoa(stops), func(t *testing.T) {
			s := newScript(t, plainProfile(3))
			s.run(strings.Repeat(stop, 6) + "kill n1\ndrop type=PreVote\n" + strings.Repeat(stop, stops) + "pass")
			s.expectOutput("put k one retrying=5s", "put k: ok\n")
		})
	}
}

// Some nodes run for 50 ms at a time, as under a quota, when the leader is killed. One follower lacks its last entry.
func TestStarvedNodesReplaceADeadLeaderInTime(t *testing.T) {
	for _, starved := range [][]ranges.NodeID{{2}, {3}, {2, 3}} {
		t.Run(fmt.Sprint(starved), func(t *testing.T) { killLeaderAmidStops(t, 500*ms, starved) })
	}
}

func TestNodesThatAreAllVeryStarvedReplaceADeadLeaderInTime(t *testing.T) {
	if knownbug.Expect(t, "starved-nodes-fail-requests", `put k: (unknown|refused)`) {
		return
	}
	killLeaderAmidStops(t, 700*ms, []ranges.NodeID{1, 2, 3})
}

func killLeaderAmidStops(t *testing.T, stop time.Duration, starved []ranges.NodeID) {
	for phase := range 8 {
		s, stopping := newScript(t, plainProfile(3)), starved
		s.every(stop+50*ms, func() {
			for _, id := range stopping {
				s.after(stop, pause(s.node(id)))
			}
		})
		s.run(fmt.Sprintf("put k one\nwait %dms\ndrop from=n1 to=n%d type=App\nput j one & quietly\nwait 5ms\nkill n1", 6000+130*phase, 2+phase%2))
		s.expectOutput("put k two retrying=5s", "put k: ok\n")
		stopping = nil
	}
}
