package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// bulkSplit returns a cluster that was split as a bulk split does it: coarsely, and again
// each time that the parts have spread.
func bulkSplit(tb testing.TB, nodes, count int) *model {
	first := min(8192/nodes, 100) * nodes
	m := even(tb, nodes, first, 0)
	for _, parts := range []int{first * (1 + 40*nodes/first), count} {
		wholes, bytes := m.ranges, int64(0)
		if parts == count {
			bytes = 1 << 20
		}
		m = newModel(tb, 1)
		m.join(nodes)
		m.create(parts, bytes, func(i int) []ranges.NodeID {
			whole := wholes[(i*(len(wholes)-1)+parts-1)/parts]
			nodes := []ranges.NodeID{whole.Leader}
			for _, r := range whole.Desc.Replicas {
				if r.Node != whole.Leader {
					nodes = append(nodes, r.Node)
				}
			}
			return nodes
		})
		m.settle(time.Hour)
	}
	return m
}

// A chatter is all that a model's nodes say when no client or move makes them: it
// runs their trackers and the planner's range map, and encodes each message. It counts
// what a node sends and receives, without the headers of TCP and HTTP, and leaves
// out that the planner's node is also the far end of every report.
type chatter struct {
	m        *model
	rangeMap *rangemap.Map
	trackers []*liveness.Tracker
	cursors  []rangemap.Cursor
	news     []report.Report

	messages, heartbeatBytes, reportBytes, replyBytes int
	feeding                                           time.Duration
}

func (*chatter) Withdrawn(ranges.NodeID) {}
func (*chatter) Changed(ranges.NodeID)   {}

func newChatter(m *model) *chatter {
	c := &chatter{m: m, rangeMap: rangemap.New(1 << 63), news: make([]report.Report, len(m.nodes))}
	for range m.nodes {
		c.trackers = append(c.trackers, liveness.New(1, 0, m.now, c))
	}
	for _, r := range m.ranges {
		c.rangeMap.Merge(r.Route)
		for _, a := range r.Desc.Replicas {
			for _, b := range r.Desc.Replicas {
				if a != b {
					c.trackers[a.Node-1].Share(b.Node, +1)
				}
			}
		}
	}
	c.cursors = slices.Repeat([]rangemap.Cursor{c.rangeMap.Changes(rangemap.Cursor{}, 1<<40).Next}, len(m.nodes))
	m.reported = func(r *ranges.Report) {
		news := &c.news[r.Leader-1]
		if _, learned := c.rangeMap.Merge(r.Route); learned {
			news.Routes = append(news.Routes, r.Route)
		}
		news.Loads = append(news.Loads, report.Load{Range: r.Desc.ID, Leads: true, Bytes: r.Bytes, WritesPerS: r.WritesPerS, ReadsPerS: r.ReadsPerS})
	}
	return c
}

func (c *chatter) step() {
	now := c.m.now
	for i, tracker := range c.trackers {
		id := ranges.NodeID(i + 1)
		tracker.Tick(now, wire.Heartbeat{Healthy: true, Synced: 1 << 32}, func(to ranges.NodeID, b *wire.Heartbeat) {
			c.messages += 2
			c.heartbeatBytes += 2 * len((&wire.Message{Kind: wire.KindHeartbeat, Heartbeat: b}).Append(nil))
			c.trackers[to-1].Receive(id, b, now)
		})
		periodic := (now/clock.Time(tick)+clock.Time(i))%clock.Time(report.Interval/tick) == 0
		if !periodic && len(c.news[i].Routes) == 0 {
			continue
		}
		r := c.news[i]
		r.Node, r.Run, r.Surveyed, r.RangeMap = id, 1<<63, 1<<63, c.cursors[i]
		if periodic {
			r.Vitals = new(report.Vitals)
		}
		start := time.Now()
		reply := report.Reply{Tenure: 1 << 63, RangeMap: c.rangeMap.Changes(r.RangeMap, 1<<40)}
		c.feeding += time.Since(start)
		c.news[i], c.cursors[i] = report.Report{}, reply.RangeMap.Next
		c.messages += 2
		c.reportBytes += len(r.Append(nil))
		c.replyBytes += len(reply.Append(nil))
	}
}

// measure returns a mean node's bytes a second.
func (c *chatter) measure(what string, d time.Duration, step func()) float64 {
	c.messages, c.heartbeatBytes, c.reportBytes, c.replyBytes, c.feeding = 0, 0, 0, 0, 0
	moves, transfers := c.m.moves, c.m.transfers
	for range d / tick {
		step()
		c.step()
	}
	each := func(count int) float64 { return float64(count) / d.Seconds() / float64(len(c.m.nodes)) }
	bytes := each(c.heartbeatBytes + c.reportBytes + c.replyBytes)
	fmt.Printf("%4d nodes, %s: %.0f messages and %.0f bytes a second (heartbeats %.0f, reports %.0f, replies %.0f); %d moves, %d changes of leader\n",
		len(c.m.nodes), what, each(c.messages), bytes, each(c.heartbeatBytes), each(c.reportBytes), each(c.replyBytes), c.m.moves-moves, c.m.transfers-transfers)
	if _, loads := c.m.tally(c.m.ranges[1:]); slices.Max(loads) > 0 {
		slices.Sort(loads)
		fmt.Printf("     the node at the 90th percentile has %.2f times the median load\n", loads[len(loads)*9/10-1]/loads[len(loads)/2])
	}
	fmt.Printf("     answering from the range map took %.1f%% of a core\n", 100*c.feeding.Seconds()/d.Seconds())
	return bytes
}

// controlTraffic grows a cluster, and measures it idle and then under the traffic
// of the main job, with a very hot range for every 80 nodes.
func controlTraffic(tb testing.TB, from, to, count int) (idle, busy float64) {
	m := bulkSplit(tb, from, count)
	m.join(to - from)
	m.settle(time.Hour)
	peers := m.peerCounts()
	fmt.Printf("%4d nodes, %d ranges: a median of %d peers, and at most %d\n", to, count, peers[to/2], peers[to-1])

	var hot []int
	for i := 0; i < to; i += 80 {
		hot = append(hot, 1+m.rng.IntN(count))
	}
	m.heat(0, 0, 1, 1, time.Hour)
	c := newChatter(m)
	c.measure("starting", time.Minute, m.step)
	idle = c.measure("idle", time.Minute, m.step)
	h := m.heat(4750*float64(to), 18_750*float64(to), 16*to/10, 4.4, time.Minute, hot...)
	c.measure("warming", time.Minute, h.step)
	return idle, c.measure("busy", 5*time.Minute, h.step)
}

func BenchmarkControlTraffic(b *testing.B) {
	for b.Loop() {
		controlTraffic(b, 6, 10, 8750)
		idle, busy := controlTraffic(b, 48, 80, 70_000)
		idleLarge, busyLarge := controlTraffic(b, 600, 1000, 1_000_000)
		b.ReportMetric(idleLarge/idle, "idle-1000/80")
		b.ReportMetric(busyLarge/busy, "busy-1000/80")
	}
}
