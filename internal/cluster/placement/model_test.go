package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const tick = 100 * time.Millisecond

// A model is a cluster that carries out a planner's operations, one step of each move per tick.
type model struct {
	testing.TB
	*Planner
	rng              *rand.Rand
	now              clock.Time
	nodes            []Node // Node i+1 is at i.
	ranges           []*ranges.Report
	moving           []*ranges.Report
	preferredLeaders map[ranges.RangeID]ranges.NodeID
	trouble          float64 // The chance that an operation is lost or refused, or a move abandoned.
	frozen           bool    // Moves begin but do not advance.

	hopeless []ranges.NodeID // Every move to these is abandoned.

	copied func(target ranges.NodeID) bool // If not nil, it says whether a snapshot has arrived.

	reported func(*ranges.Report) // If not nil, it sees what the planner is told.

	moves, transfers int
	abandoned        int
	history          []Operation
	planning         time.Duration
}

func newModel(tb testing.TB, seed uint64) *model {
	return &model{
		TB: tb, Planner: New(), rng: rand.New(rand.NewPCG(seed, 1)), now: clock.Time(time.Hour),
		preferredLeaders: map[ranges.RangeID]ranges.NodeID{},
	}
}

// join adds nodes, which take the given zones in turn.
func (m *model) join(count int, zones ...string) {
	for i := range count {
		n := Node{ID: ranges.NodeID(len(m.nodes) + 1)}
		if len(zones) > 0 {
			n.Zone = zones[i%len(zones)]
		}
		m.nodes = append(m.nodes, n)
		m.SetNode(m.now, n)
	}
}

// set changes a node. If it no longer answers, others are elected in its place.
func (m *model) set(id ranges.NodeID, change func(*Node)) {
	change(&m.nodes[id-1])
	m.SetNode(m.now, m.nodes[id-1])
	for _, r := range m.ranges {
		if !m.live(r.Leader) {
			m.elect(r, 0)
			m.report(r)
		}
	}
}

func (m *model) live(id ranges.NodeID) bool { return m.nodes[id-1].Health == Live }

func (m *model) available(r *ranges.Report) bool {
	return m.live(r.Leader) && r.Desc.Quorum(func(r ranges.Replica) bool { return m.live(r.Node) })
}

func (m *model) elect(r *ranges.Report, preferred ranges.NodeID) {
	var voters []ranges.NodeID
	for _, replica := range r.Desc.Replicas {
		if replica.Role.InNewSet() && m.live(replica.Node) {
			voters = append(voters, replica.Node)
		}
	}
	if !slices.Contains(voters, preferred) && len(voters) > 0 {
		preferred = voters[m.rng.IntN(len(voters))]
	}
	if len(voters) > 0 {
		r.Leader, r.Term = preferred, r.Term+1
	}
}

// create makes the system range and count others, of uneven size and heavy-tailed
// load, on the nodes that place gives.
func (m *model) create(count int, meanBytes int64, place func(i int) []ranges.NodeID) {
	key := func(i int) string {
		if i <= 1 || i > count {
			return ""
		}
		return fmt.Sprintf("%08d", i)
	}
	for i := range count + 1 {
		nodes := place(i)
		r := &ranges.Report{Route: ranges.Route{Desc: ranges.InitialDescriptor(ranges.RangeID(i+1), nodes...), Leader: nodes[0], Term: 1}}
		if i > 0 {
			r.Desc.Span = ranges.Span{Start: key(i), End: key(i + 1)}
		}
		r.Bytes = int64(float64(meanBytes) * (0.25 + 1.5*m.rng.Float64()))
		r.WritesPerS = 2 * math.Exp(1.3*m.rng.NormFloat64())
		r.ReadsPerS = 4 * r.WritesPerS
		m.ranges = append(m.ranges, r)
		m.report(r)
	}
}

func on(nodes ...ranges.NodeID) func(int) []ranges.NodeID {
	return func(int) []ranges.NodeID { return nodes }
}

// anywhere places a range on any three nodes.
func (m *model) anywhere(int) (nodes []ranges.NodeID) {
	for len(nodes) < ranges.Copies {
		if id := ranges.NodeID(1 + m.rng.IntN(len(m.nodes))); !slices.Contains(nodes, id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func (m *model) report(r *ranges.Report) {
	start := time.Now()
	m.SetRange(m.now, *r)
	m.planning += time.Since(start)
	if m.reported != nil {
		m.reported(r)
	}
}

// replacePlanner starts a planner that knows only what it is told afresh.
func (m *model) replacePlanner() {
	kept := m.KeptZoneLimit()
	copysets, _ := m.Copysets(0)
	copies := m.copies
	m.Planner = New()
	m.SetCopies(copies)
	m.ListCopysets(copysets)
	m.KeepZoneLimit(kept)
	for _, n := range m.nodes {
		m.SetNode(m.now, n)
	}
	for _, i := range m.rng.Perm(len(m.ranges)) {
		m.report(m.ranges[i])
	}
}

func (m *model) step() {
	m.now = m.now.Add(tick)
	m.moving = slices.DeleteFunc(m.moving, func(r *ranges.Report) bool {
		if r.Desc.Move.Active() && m.available(r) && !m.frozen {
			m.advance(r)
		}
		return !r.Desc.Move.Active()
	})
	start := time.Now()
	ops := m.Plan(m.now)
	m.planning += time.Since(start)
	for _, o := range ops {
		m.execute(o)
	}
	if len(m.ranges) < 10_000 {
		m.history = append(m.history, ops...)
		if len(ops) > 0 && len(m.ranges) < 1000 {
			m.checkInvariants()
		}
	}
}

func (m *model) checkInvariants() {
	m.Helper()
	if err := m.CheckInvariants(); err != nil {
		m.Fatal(err)
	}
}

func (m *model) advance(r *ranges.Report) {
	step := r.Desc.NextStep()
	target, _ := r.Desc.Replica(r.Desc.Move.Target)
	if step == ranges.EnterJoint && (!m.live(target.Node) || slices.Contains(m.hopeless, target.Node) || m.rng.Float64() < m.trouble) {
		step = ranges.Abandon
		m.abandoned++
	}
	if step == ranges.EnterJoint && m.copied != nil && !m.copied(target.Node) {
		return
	}
	r.Desc = r.Desc.After(step)
	if leader, _ := r.Desc.On(r.Leader); !leader.Role.InNewSet() {
		m.elect(r, m.preferredLeaders[r.Desc.ID])
		m.transfers++
	}
	m.report(r)
}

func (m *model) execute(o Operation) {
	r := m.ranges[o.Range-1]
	if o.Generation != r.Desc.Generation || o.Via != r.Leader {
		m.Fatalf("%v was planned on a view that was never reported: %v", o, r.Desc)
	}
	switch luck := m.rng.Float64(); {
	case luck < m.trouble/2 || !m.available(r):
		return
	case luck < m.trouble:
		m.Refused(m.now, o, "busy")
		return
	}
	switch o.Kind {
	case Move:
		if to := m.nodes[max(o.To, 1)-1]; o.To != 0 && (to.Health != Live || to.Room.ForMove(o.Priority) < 0 || to.Draining) {
			m.Fatalf("%v goes to %+v", o, to)
		}
		m.begin(r, o.From, o.To, o.Priority)
		m.preferredLeaders[o.Range] = o.Leader
		m.moves++
	case TransferLeader:
		if replica, ok := r.Desc.On(o.To); !ok || replica.Role != ranges.Voter {
			m.Fatalf("%v goes to no voter of %v", o, r.Desc)
		}
		m.elect(r, o.To)
		m.transfers++
	case Cancel:
		r.Desc = r.Desc.After(ranges.Abandon)
	}
	m.report(r)
}

func (m *model) begin(r *ranges.Report, from, to ranges.NodeID, priority ranges.Priority) {
	desc, err := r.Desc.BeginMove(from, to, priority)
	if err != nil {
		m.Fatal(err)
	}
	r.Desc, m.moving = desc, append(m.moving, r)
}

func (m *model) run(d time.Duration) {
	for range d / tick {
		m.step()
	}
}

// settle runs until the planner calls the cluster even, and then for long
// enough that it has no second thoughts. It returns when it was first even.
func (m *model) settle(limit time.Duration) time.Duration {
	m.Helper()
	start, first := m.now, time.Duration(0)
	for quiet := 0; quiet < 120; {
		before := m.moves + m.transfers
		m.step()
		even := m.Even()
		if even && first == 0 {
			first = m.now.Sub(start)
		}
		quiet++
		if !even || m.moves+m.transfers != before {
			quiet = 0
		}
		if m.now.Sub(start) > limit {
			m.Fatalf("not settled after %v: %+v\n%v\nlast operations: %v", limit, m.Summary(), m.Problems(10), m.history[max(len(m.history)-5, 0):])
		}
	}
	m.audit()
	return first
}

// tally counts what each node holds, without the planner's help.
func (m *model) tally(list []*ranges.Report) (totals []Totals, loads []float64) {
	totals, loads = make([]Totals, len(m.nodes)), make([]float64, len(m.nodes))
	for _, r := range list {
		for _, replica := range r.Desc.Replicas {
			totals[replica.Node-1].Replicas++
			totals[replica.Node-1].Bytes += r.Bytes
			loads[replica.Node-1] += 3 * r.WritesPerS
		}
		totals[r.Leader-1].Leaders++
		loads[r.Leader-1] += 2*r.WritesPerS + r.ReadsPerS
	}
	return totals, loads
}

// audit checks the planner's running totals against a recount.
func (m *model) audit() {
	m.Helper()
	m.checkInvariants()
	totals, _ := m.tally(m.ranges)
	for i, want := range totals {
		n := m.byID[m.nodes[i].ID]
		all := m.Totals(n.ID)
		got := Totals{Replicas: all.Replicas, Leaders: all.Leaders, Bytes: all.Bytes}
		if got != want || len(n.ranges) != want.Replicas {
			m.Fatalf("%v: the planner counts %+v in %d ranges, not %+v", n.ID, got, len(n.ranges), want)
		}
		if m.running+m.Planner.transfers+m.reserved == 0 && (n.planned != n.held || n.sending|n.receiving|n.reserved != 0) {
			m.Fatalf("%v: nothing is in flight, yet %+v", n.ID, n)
		}
	}
}

// spread returns how far the worst of some nodes is from their mean, as a
// fraction; for load, only upwards. With no IDs it takes all nodes.
func (m *model) spread(ids ...ranges.NodeID) (replicas, bytes, leaders, load float64) {
	totals, loads := m.tally(m.ranges[1:])
	if len(ids) == 0 {
		for _, n := range m.nodes {
			ids = append(ids, n.ID)
		}
	}
	worst := func(of func(i int) float64) (up, either float64) {
		var mean float64
		for _, id := range ids {
			mean += of(int(id-1)) / float64(len(ids))
		}
		for _, id := range ids {
			up, either = max(up, of(int(id-1))/mean-1), max(either, math.Abs(of(int(id-1))/mean-1))
		}
		return up, either
	}
	_, replicas = worst(func(i int) float64 { return float64(totals[i].Replicas) })
	_, bytes = worst(func(i int) float64 { return float64(totals[i].Bytes) })
	_, leaders = worst(func(i int) float64 { return float64(totals[i].Leaders) })
	load, _ = worst(func(i int) float64 { return loads[i] })
	return replicas, bytes, leaders, load
}

func (m *model) wantEven(ids ...ranges.NodeID) {
	m.Helper()
	replicas, bytes, leaders, load := m.spread(ids...)
	m.Logf("off by at most: replicas %.1f%%, bytes %.1f%%, leaders %.1f%%, load %.1f%%", 100*replicas, 100*bytes, 100*leaders, 100*load)
	if max(replicas, bytes, leaders) > 0.04 || load > 0.2 {
		m.Error("that is not even")
	}
}

// wantZonesApart checks that no zone has more than limit replicas of any range.
func (m *model) wantZonesApart(limit int) {
	m.Helper()
	for _, r := range m.ranges {
		zones := map[string]int{}
		for _, replica := range r.Desc.Replicas {
			n := m.nodes[replica.Node-1]
			zones[n.Zone]++
			if zones[n.Zone] > limit || n.Health == Dead || n.Draining || len(r.Desc.Replicas) != m.copies {
				m.Fatalf("%v is badly placed: %+v", r.Desc, m.nodes)
			}
		}
	}
}

// peerCounts returns how many peers each node has, in ascending operation.
func (m *model) peerCounts() (counts []int) {
	peers := map[ranges.NodeID]map[ranges.NodeID]bool{}
	for _, r := range m.ranges {
		for _, a := range r.Desc.Replicas {
			if peers[a.Node] == nil {
				peers[a.Node] = map[ranges.NodeID]bool{}
			}
			for _, b := range r.Desc.Replicas {
				peers[a.Node][b.Node] = true
			}
		}
	}
	for set := range maps.Values(peers) {
		counts = append(counts, len(set)-1)
	}
	slices.Sort(counts)
	return counts
}

// even returns a settled cluster that began, as real ones do, on three nodes.
func even(tb testing.TB, nodes, count int, meanBytes int64, zones ...string) *model {
	m := newModel(tb, 1)
	m.join(nodes, zones...)
	m.create(count, meanBytes, on(1, 2, 3))
	m.settle(time.Hour)
	m.run(2 * replicaSwapDelay) // The first three nodes may be left with more than their share of writes.
	m.settle(time.Hour)
	m.moves, m.transfers, m.history, m.planning = 0, 0, nil, 0
	return m
}
