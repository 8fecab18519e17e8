package bench

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// evenCluster deals count ranges round the nodes.
func evenCluster(nodeCount, count int) (nodes []api.Node, list []api.Range) {
	for i := range nodeCount {
		nodes = append(nodes, api.Node{ID: ranges.NodeID(i + 1), State: api.Live})
	}
	for i := range count {
		r := api.Range{
			ID: ranges.RangeID(i + 2), Start: api.Key(fmt.Sprintf("%04d", i)), End: api.Key(fmt.Sprintf("%04d", i+1)),
			Leader: nodes[i%nodeCount].ID, Bytes: mb, ReadsPerS: 10,
		}
		for j := range ranges.Copies {
			r.Replicas = append(r.Replicas, api.Replica{Node: nodes[(i+j)%nodeCount].ID, Role: "voter"})
		}
		list = append(list, r)
	}
	list[0].Start, list[count-1].End = "", ""
	return nodes, list
}

func TestWhyUneven(t *testing.T) {
	type cluster struct {
		nodes []api.Node
		list  []api.Range
	}
	// Every fifth range is on n1, n2 and n3, and led by n1.
	onFirst := func(c *cluster, count int, change func(*api.Range)) {
		for i := range count {
			change(&c.list[5*i])
		}
	}
	shift := func(r *api.Range) { r.Replicas[2].Node = 4 }
	handOver := func(r *api.Range) { r.Leader = 2 }
	for name, tc := range map[string]struct {
		want  string
		spoil func(*cluster)
	}{
		"even":            {"", func(*cluster) {}},
		"5% of replicas":  {"", func(c *cluster) { onFirst(c, 15, shift) }},
		"more replicas":   {"n3 has 284 replicas", func(c *cluster) { onFirst(c, 16, shift) }},
		"bytes":           {"MB for a share", func(c *cluster) { onFirst(c, 50, func(r *api.Range) { r.Bytes *= 2 }) }},
		"one large range": {"", func(c *cluster) { c.list[0].Bytes *= 200 }},
		"leaders":         {"n1 has 94 leaders", func(c *cluster) { onFirst(c, 6, handOver) }},
		"leaders for load": {"", func(c *cluster) {
			onFirst(c, 6, handOver)
			c.list[100].ReadsPerS = 5000
		}},
		"a learner": {"4 replicas", func(c *cluster) {
			c.list[7].Replicas = append(c.list[7].Replicas, api.Replica{Node: 1, Role: "learner"})
		}},
		"joint":         {"incoming", func(c *cluster) { c.list[7].Replicas[0].Role = "incoming" }},
		"no leader":     {"leader n0", func(c *cluster) { c.list[7].Leader = 0 }},
		"a gap":         {"does not start", func(c *cluster) { c.list[7].Start = "0007a" }},
		"garbage":       {"not deleted", func(c *cluster) { c.nodes[0].Garbage = 1 }},
		"draining":      {"n1 is draining", func(c *cluster) { c.nodes[0].State = api.Draining }},
		"an empty node": {"replicas for a share", func(c *cluster) { c.nodes = append(c.nodes, api.Node{ID: 6, State: api.Live}) }},
		"a full node":   {"", func(c *cluster) { c.nodes = append(c.nodes, api.Node{ID: 6, State: api.Live, Full: true}) }},
	} {
		var c cluster
		c.nodes, c.list = evenCluster(5, 500)
		tc.spoil(&c)
		if got := whyUneven(c.nodes, c.list, true); !strings.Contains(got, tc.want) || (got == "") != (tc.want == "") {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestSharesFollowZones(t *testing.T) {
	var nodes []*holding
	for _, zone := range []string{"a", "b", "c", "c"} {
		nodes = append(nodes, &holding{Node: api.Node{Zone: zone}, replicas: 75})
	}
	divide(nodes, 100, 1)
	for i, want := range []float64{100, 100, 50, 50} {
		if nodes[i].share != want {
			t.Errorf("node %d has a share of %v, want %v", i, nodes[i].share, want)
		}
	}
}

// A zone that is too small to hold a replica of every range is not expected to, unless it
// already does. The planner follows the same rule, with code of its own.
func TestUnequalZones(t *testing.T) {
	for _, tc := range []struct {
		zones string // Of each node.
		apart bool   // The last node has a replica of every range.
		want  string
	}{
		{"aaaaab", false, ""},
		{"aaaaab", true, ""},
		{"aaaabbbbc", false, ""},
		{"aabbc", true, ""},
		{"aabbc", false, "n1 has 216 replicas for a share of 180"},
	} {
		nodes, list := evenCluster(len(tc.zones), 360)
		last := len(nodes) - 1
		for i := range nodes {
			nodes[i].Zone = tc.zones[i : i+1]
		}
		for i := range list {
			if tc.apart {
				list[i].Replicas[0].Node, list[i].Replicas[1].Node = nodes[i%last].ID, nodes[(i+2)%last].ID
				list[i].Replicas[2].Node = nodes[last].ID
			} else if tc.zones == "aaaabbbbc" {
				list[i].Replicas[2].Node = nodes[(i+5)%len(nodes)].ID // No zone has all three.
			}
		}
		if got := whyUneven(nodes, list, false); got != tc.want {
			t.Errorf("zones %s, apart %v: got %q, want %q", tc.zones, tc.apart, got, tc.want)
		}
	}
}

// One range's writes pull the mean of writes above every other node's. That must not
// excuse a node whose extra leaders give it half as many requests again as the mean.
func TestAHotRangeExcusesOnlyTheLeadersThatItsNodeGaveUp(t *testing.T) {
	for _, hotWrites := range []float64{20_000, 2_000_000} {
		nodes, list := evenCluster(10, 8750)
		for i := range list {
			list[i].WritesPerS, list[i].ReadsPerS = 30_000.0/8750, 187_500.0/8750
		}
		list[8740].WritesPerS += hotWrites // Led by n1.
		transfer := func(from, to ranges.NodeID, count int) {
			for i := 0; count > 0; i++ {
				if list[i].Leader == from {
					list[i].Leader = to
					count--
				}
			}
		}
		for to := ranges.NodeID(2); to <= 10; to++ {
			transfer(1, to, 50)
		}
		if why := whyUneven(nodes, list, false); why != "" {
			t.Errorf("with %v hot writes, and n1's leaders shared out: %s", hotWrites, why)
		}
		for from := ranges.NodeID(3); from <= 10; from++ {
			transfer(from, 2, 62)
		}
		if why := whyUneven(nodes, list, false); !strings.Contains(why, "n2 has 1421 leaders") {
			t.Errorf("with %v hot writes, and 1,421 leaders on n2 for a share of 875: got %q", hotWrites, why)
		}
	}
}

func TestOnlyAHotRangeExcusesANodeThatServesLessThanTheMean(t *testing.T) {
	for name, tc := range map[string]struct {
		ranges, handedOver int
		busiest            float64
		even               bool
	}{
		"a hot range":            {5000, 400, 3000, true},
		"too many handed over":   {5000, 600, 3000, false},
		"a warm range":           {5000, 200, 1000, false},
		"a large part of little": {50, 2, 20, false},
	} {
		nodes, list := evenCluster(5, tc.ranges)
		for i := range tc.handedOver {
			list[5*i].Leader = ranges.NodeID(2 + i%4)
		}
		list[len(list)-5].ReadsPerS = tc.busiest
		if why := whyUneven(nodes, list, false); (why == "") != tc.even {
			t.Errorf("%s: got %q", name, why)
		}
	}
}

func TestASmallDiskIsNamedAndHeldToItsWeight(t *testing.T) {
	nodes, list := evenCluster(5, 500)
	nodes[0].RoomWeight = 0.5
	if why := whyUneven(nodes, list, true); why != "n1 has 300 replicas for a share of 150" || len(excuses(nodes)) != 1 {
		t.Errorf("got %q, with the excuses %q", why, excuses(nodes))
	}
}

func TestLeadersAreJudgedAmongTheNodesThatCouldTakeThem(t *testing.T) {
	nodes := make([]*holding, 6)
	for i, leaders := range []float64{100, 100, 100, 120, 120, 60} {
		nodes[i] = &holding{replicas: 300, share: 300, leaders: leaders, requests: leaders, followers: map[*holding]bool{}}
	}
	nodes[5].requests = 130
	for i, h := range nodes {
		h.followers[nodes[i/3*3+(i+1)%3]] = true
	}
	nodes[0].followers[nodes[3]] = true
	if why := whyUnfair(nodes, 0, false); why != "" {
		t.Errorf("no leadership can pass to the first three nodes, and yet %s", why)
	}
	nodes[3].followers[nodes[0]] = true
	delete(nodes[0].followers, nodes[3])
	if whyUnfair(nodes, 0, false) == "" {
		t.Error("nodes that could pass leaders on may keep a fifth more")
	}
}

// In a large cluster the others stay within 5% of their shares all the same.
func TestANodeThatCouldBeGivenLeadersMustHaveItsPart(t *testing.T) {
	nodes := make([]*holding, 80)
	for i := range nodes {
		nodes[i] = &holding{replicas: 300, share: 300, leaders: 100, requests: 100, followers: map[*holding]bool{}}
	}
	idle, hot, leading := nodes[0], nodes[1], nodes[1:]
	idle.leaders, idle.requests, hot.leaders = 0, 0, 60
	for i, h := range leading {
		h.followers[leading[(i+1)%len(leading)]], h.followers[idle] = true, true
	}
	if whyUnfair(nodes, 0, false) == "" {
		t.Error("a node may lead nothing")
	}
}
