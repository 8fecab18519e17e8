// Package routertest is a make-believe cluster for testing clients. Its nodes
// speak the real protocol, but share one map instead of running Raft, so a test decides exactly who leads
// and what goes wrong. They listen on real sockets, except within bubble.Test, where bubble.Dial reaches them.
package routertest

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/transport"
)

// pagePairs is small, so that scans need many pages.
const pagePairs = 3

// vainInquiry is how long a node asks peers that do not answer.
const vainInquiry = 500 * time.Millisecond

// An Attempt is a request as a node received it.
type Attempt struct {
	wire.Request
	Node ranges.NodeID
}

// An Interceptor may answer in a node's place, or not at all, and then returns
// true. serve does what the node would have done, and returns its answer.
type Interceptor func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool

// A Cluster starts with both ranges on nodes 1 to 3, led by node 1.
type Cluster struct {
	t          testing.TB
	showsAsks  atomic.Bool
	listsLeads atomic.Bool

	mu        sync.Mutex
	resumed   *sync.Cond
	nodes     map[ranges.NodeID]*node
	routes    []ranges.Route // The system range, then the others in key order.
	stale     []ranges.Route // If set, what lookups get unless they are fresh.
	parted    bool           // Some node is cut off.
	data      map[bool]map[string][]byte
	sessions  map[session]outcome
	intercept Interceptor
	attempts  []Attempt
	locates   int
}

// A session is known only to the range that it was sent to.
type session struct {
	of ranges.RangeID
	id wire.SessionID
}

type outcome struct {
	seq     uint64 // Of the latest write.
	results map[uint64]wire.Response
}

type node struct {
	*Cluster
	id        ranges.NodeID
	addr      string
	pool      *quota.Pool
	server    *transport.Server
	paused    bool
	congested bool
	supports  *wire.Supports
	frozen    []ranges.Route // If set, it is cut off, and this is all that it knows.
}

// New starts nodes 1 to n, and stops them when the test ends.
func New(t testing.TB, n int) *Cluster {
	c := &Cluster{
		t:        t,
		nodes:    map[ranges.NodeID]*node{},
		data:     map[bool]map[string][]byte{false: {}, true: {}},
		sessions: map[session]outcome{},
	}
	c.resumed = sync.NewCond(&c.mu)
	for _, id := range []ranges.RangeID{ranges.SystemRange, ranges.FirstRange} {
		c.routes = append(c.routes, ranges.Route{Desc: ranges.InitialDescriptor(id, 1, 2, 3), Leader: 1, Term: 1})
	}
	for id := range ranges.NodeID(n) {
		c.Start(id + 1)
	}
	return c
}

func (c *Cluster) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// Start starts a node, on a new address.
func (c *Cluster) Start(id ranges.NodeID) {
	l, err := bubble.Listen()
	if err != nil {
		c.t.Fatal(err)
	}
	pool := quota.OrDefault(nil)
	n := &node{Cluster: c, id: id, addr: l.Addr().String(), pool: pool, supports: new(wire.Supports), server: transport.NewServer(l, nil, pool, nil)}
	n.server.Activate(transport.Services{Self: transport.Identity{Cluster: 7, Node: id}, Clients: n, Leads: n.leads, Supports: n.supported, Room: transport.Room{Load: n.load}})
	c.locked(func() { c.nodes[id] = n })
	c.t.Cleanup(func() {
		c.Pause(id, false)
		n.server.Close()
	})
}

// Fill gives a node as many clients as it takes.
func (c *Cluster) Fill(id ranges.NodeID) {
	var pool *quota.Pool
	c.locked(func() { pool = c.nodes[id].pool })
	for usage := pool.Usage(); usage.Clients < usage.Limits.Clients; usage = pool.Usage() {
		socket, _ := net.Pipe()
		account := pool.Admit(socket)
		account.Authenticate("filler")
		c.t.Cleanup(account.Close)
	}
}

// Kill closes a node's port and connections. It still leads what it led.
func (c *Cluster) Kill(id ranges.NodeID) {
	var server *transport.Server
	c.locked(func() { server = c.nodes[id].server })
	server.Close()
}

// Pause makes a node stop reading a connection at its next request, or go on.
func (c *Cluster) Pause(id ranges.NodeID, paused bool) {
	c.locked(func() { c.nodes[id].paused = paused })
	c.resumed.Broadcast()
}

// Congest makes a node say that all its calls are late, so that it takes credit away.
func (c *Cluster) Congest(id ranges.NodeID) { c.locked(func() { c.nodes[id].congested = true }) }

func (n *node) load() (l admission.Load) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.congested {
		l.Lag = time.Hour
	}
	return l
}

// CutOff parts a node from the others, but not from clients. It learns nothing more.
func (c *Cluster) CutOff(id ranges.NodeID) {
	c.locked(func() { c.nodes[id].frozen, c.parted = slices.Clone(c.routes), true })
}

// ShowClockAsks has wire.AskClock treated like any request. Otherwise every node answers it at once, and unseen.
func (c *Cluster) ShowClockAsks() { c.showsAsks.Store(true) }

// ListLeads has nodes tell their wire.Leads. Otherwise they list none.
func (c *Cluster) ListLeads() { c.listsLeads.Store(true) }

func (n *node) leads(clock.Time) (leads wire.Leads) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, route := range n.routes[1:] {
		if route.Leader == n.id && n.listsLeads.Load() {
			leads = append(leads, wire.Lead{Range: route.Desc.ID, Term: route.Term, Clock: RangeClock})
		}
	}
	slices.SortFunc(leads, func(a, b wire.Lead) int { return cmp.Compare(a.Range, b.Range) })
	return leads
}

// Support sets the epochs in which a node says that it supports others. Only an Interceptor gives answers that rest on them.
func (c *Cluster) Support(id ranges.NodeID, supports ...wire.Support) {
	c.locked(func() { c.nodes[id].supports = new(wire.Supports(supports)) })
}

func (n *node) supported() *wire.Supports {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.paused {
		n.resumed.Wait()
	}
	return n.supports
}

// RangeClock is what every range's clock reads.
const RangeClock = time.Hour

// Addrs returns where some nodes listen.
func (c *Cluster) Addrs(ids ...ranges.NodeID) (addrs []string) {
	c.locked(func() {
		for _, id := range ids {
			addrs = append(addrs, c.nodes[id].addr)
		}
	})
	return addrs
}

// Intercept replaces the interceptor, which may be nil.
func (c *Cluster) Intercept(f Interceptor) { c.locked(func() { c.intercept = f }) }

// Seen returns the attempts and the number of lookups since it was last called.
func (c *Cluster) Seen() (attempts []Attempt, locates int) {
	c.locked(func() { attempts, locates, c.attempts, c.locates = c.attempts, c.locates, nil, 0 })
	return attempts, locates
}

// FreezeLookups hides later changes from lookups that are not fresh.
func (c *Cluster) FreezeLookups() { c.locked(func() { c.stale = slices.Clone(c.routes) }) }

func index(routes []ranges.Route, key []byte) int {
	return 1 + slices.IndexFunc(routes[1:], func(r ranges.Route) bool { return r.Desc.Span.Contains(key) })
}

// RouteOf returns the route of key's range.
func (c *Cluster) RouteOf(key []byte) (route ranges.Route, known bool) {
	c.locked(func() { route = c.routes[index(c.routes, key)] })
	return route, true
}

// Lead makes a node the leader of key's range, in a new term. Zero leaves it none.
func (c *Cluster) Lead(key string, leader ranges.NodeID) {
	c.locked(func() {
		route := &c.routes[index(c.routes, []byte(key))]
		route.Leader = leader
		route.Term++
	})
}

// Move replaces a replica of key's range, and its leadership if it had that.
func (c *Cluster) Move(key string, from, to ranges.NodeID) {
	c.locked(func() {
		route := &c.routes[index(c.routes, []byte(key))]
		desc, err := route.Desc.BeginMove(from, to, ranges.Manual)
		if err != nil {
			panic(err)
		}
		for desc.Move.Active() {
			desc = desc.After(desc.NextStep())
		}
		route.Desc = desc
		if route.Leader == from {
			route.Leader, route.Term = to, route.Term+1
		}
	})
}

// Split starts a new range at each key.
func (c *Cluster) Split(keys ...string) {
	c.locked(func() {
		for _, key := range keys {
			i := index(c.routes, []byte(key))
			right := c.routes[i]
			parts, err := right.Desc.Split([]string{key}, ranges.RangeID(len(c.routes)+1))
			if err != nil {
				panic(err)
			}
			c.routes[i].Desc, right.Desc = parts[0], parts[1]
			c.routes = slices.Insert(c.routes, i+1, right)
		}
	})
}

// Rebuild replaces all user ranges by one new range on one node, as a recovery may. The data stays.
func (c *Cluster) Rebuild(on ranges.NodeID) {
	c.locked(func() {
		desc := ranges.InitialDescriptor(ranges.RangeID(len(c.routes)+1), on)
		desc.Generation = ranges.Recovery(1).FirstGeneration()
		c.routes = append(c.routes[:1], ranges.Route{Desc: desc, Leader: on, Term: 1})
	})
}

func (n *node) Locate(ctx context.Context, q wire.Locate) wire.Located {
	found, slow := n.locate(q)
	if slow {
		select {
		case <-time.After(vainInquiry):
		case <-ctx.Done():
		}
	}
	return found
}

func (n *node) locate(q wire.Locate) (found wire.Located, slow bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.locates++
	routes := n.routes
	if n.frozen != nil {
		routes = n.frozen
	} else if n.stale != nil && !q.Fresh {
		routes = n.stale
	}
	if q.System {
		routes = routes[:1]
	} else {
		routes = routes[index(routes, q.Key):]
	}
	found.Routes = slices.Clone(routes)
	for id, other := range n.nodes {
		found.Nodes = append(found.Nodes, wire.Address{Node: id, Addr: other.addr})
	}
	return found, q.Fresh && (n.frozen != nil || (n.parted && routes[0].Leader == 0))
}

func (n *node) Serve(_ transport.Principal, calls []transport.Call) {
	for i := range calls {
		call := &calls[i]
		if call.Request.Options.Has(wire.ReturnClock) && !n.showsAsks.Load() {
			call.Answer(wire.Response{Clock: RangeClock})
			continue
		}
		var intercept Interceptor
		n.locked(func() {
			n.attempts = append(n.attempts, Attempt{Request: call.Request, Node: n.id})
			for n.paused {
				n.resumed.Wait()
			}
			intercept = n.intercept
		})
		serve := func() wire.Response { return n.serve(&call.Request) }
		if intercept == nil || !intercept(n.id, call, serve) {
			call.Answer(serve())
		}
	}
}

func (n *node) serve(q *wire.Request) wire.Response {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.routes, func(r ranges.Route) bool { return r.Desc.ID == q.Range })
	if i < 0 {
		return wire.Response{Code: wire.WrongRange}
	}
	route := n.routes[i]
	data := n.data[q.Range == ranges.SystemRange]
	id := session{q.Range, q.ID.Session}
	repeated := q.Op.Writes() && q.ID.Seq <= n.sessions[id].seq
	switch _, here := route.Desc.On(n.id); {
	case n.frozen != nil:
		return wire.Response{Code: wire.Unavailable}
	case !here:
		return wire.Response{Code: wire.WrongRange}
	case !repeated && !route.Desc.Span.Contains(q.Key):
		return wire.Response{Code: wire.Moved, Route: &route}
	case route.Leader == 0:
		return wire.Response{Code: wire.Unavailable, Route: &route}
	case route.Leader != n.id && !q.Forward:
		return wire.Response{Code: wire.NotLeader, Route: &route}
	case q.Options.Has(wire.ReturnClock):
		return wire.Response{Clock: RangeClock}
	case q.Op == wire.Scan:
		return scan(data, q, route.Desc.Span)
	case !q.Op.Writes():
		return apply(data, q)
	case clock.Now() > q.Deadline:
		return wire.Response{Code: wire.Expired}
	}
	known := n.sessions[id]
	if !repeated && q.Unanswered > 0 && q.ID.Seq != known.seq+1 {
		return wire.Response{Code: wire.OutOfOrder}
	}
	if !repeated {
		if q.Unanswered == 0 {
			known.results = map[uint64]wire.Response{}
		}
		known.seq, known.results[q.ID.Seq] = q.ID.Seq, apply(data, q)
		n.sessions[id] = known
	}
	if resp, kept := known.results[q.ID.Seq]; kept {
		if q.Stamp != 0 && !repeated {
			resp.Clock = RangeClock
		}
		return resp
	}
	return wire.Response{Code: wire.Unknown}
}

func apply(data map[string][]byte, q *wire.Request) wire.Response {
	old, present := data[string(q.Key)]
	reads := q.Op == wire.Get || q.Op == wire.OrderedGet
	needsKey := reads || q.Op == wire.DeleteIfPresent || q.Op == wire.PutIfPresent || q.Op == wire.CompareAndSet
	switch {
	case needsKey && !present, q.Op == wire.PutIfAbsent && present, q.Op == wire.CompareAndSet && !bytes.Equal(old, q.Expected):
		return wire.Response{Code: wire.No}
	case reads:
		return wire.Response{Value: old}
	case q.Op == wire.Delete, q.Op == wire.DeleteIfPresent:
		delete(data, string(q.Key))
	case q.Op == wire.Increment:
		number, err := strconv.ParseInt(string(old), 10, 64)
		if err != nil && present {
			return wire.Response{Code: wire.NotInteger}
		}
		data[string(q.Key)] = strconv.AppendInt(nil, number+q.Delta, 10)
		return wire.Response{Number: number + q.Delta}
	default:
		data[string(q.Key)] = q.Value
	}
	return wire.Response{}
}

func scan(data map[string][]byte, q *wire.Request, span ranges.Span) (page wire.Response) {
	wanted := ranges.Span{Start: string(q.Key), End: string(q.End)}
	for _, key := range slices.Sorted(maps.Keys(data)) {
		if !wanted.Contains([]byte(key)) || !span.Contains([]byte(key)) {
			continue
		}
		if n := len(page.Pairs); n == pagePairs || (n > 0 && n == int(q.Limit)) {
			page.Resume = []byte(key)
			return page
		}
		page.Pairs = append(page.Pairs, wire.Pair{Key: []byte(key), Value: data[key]})
	}
	if wanted.Contains([]byte(span.End)) {
		page.Resume = []byte(span.End)
	}
	return page
}
