package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/transport/metronome"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// dialWait is how long calls wait for a dial before they try other replicas.
	dialWait = 250 * time.Millisecond

	// doubtInterval is how often an unreachable node's address is looked up.
	doubtInterval = time.Second

	// A node that has said "overloaded" for this long, with no lull, is not just
	// waiting for a flush or a handover. Lulls must outlast the longest backoff.
	refusalGrace = 2 * time.Second
	refusalLull  = 3 * maxBackoff
)

// nodes is every node that the router has heard of.
type nodes struct {
	ctx       context.Context
	tls       *tls.Config
	bracket   transport.Bracket
	metronome *metronome.Metronome
	cluster   atomic.Uint64 // A wire.ClusterID. Never changes once it is not zero.
	seeds     []*node       // They have addresses but no IDs, and serve only lookups.

	adding sync.Mutex
	byID   atomic.Pointer[map[ranges.NodeID]*node] // Copied to be changed.
}

func newNodes(ctx context.Context, cfg Config) *nodes {
	ns := &nodes{ctx: ctx, tls: cfg.TLS, bracket: cfg.Bracket, metronome: cfg.Metronome}
	ns.cluster.Store(uint64(cfg.Cluster))
	ns.byID.Store(&map[ranges.NodeID]*node{})
	for _, addr := range cfg.Seeds {
		ns.seeds = append(ns.seeds, &node{nodes: ns, addr: addr})
	}
	return ns
}

func (ns *nodes) get(id ranges.NodeID) *node {
	if n := (*ns.byID.Load())[id]; n != nil {
		return n
	}
	ns.adding.Lock()
	defer ns.adding.Unlock()
	byID := maps.Clone(*ns.byID.Load())
	if byID[id] == nil {
		byID[id] = &node{nodes: ns, id: id, bulk: &node{nodes: ns, id: id}}
		ns.byID.Store(&byID)
	}
	return byID[id]
}

// all returns the seeds and the nodes.
func (ns *nodes) all() []*node {
	return slices.AppendSeq(slices.Clone(ns.seeds), maps.Values(*ns.byID.Load()))
}

func (ns *nodes) anyConnected() bool {
	return slices.ContainsFunc(ns.all(), func(n *node) bool { return n.connected() != nil })
}

// shuffled returns the nodes and the seeds in random order, so that the first to be
// reached is any with equal chance. Taking turns would not do: the turns of all the
// nodes that have left would fall, in a row, to the next one, which may be cut off.
func (ns *nodes) shuffled() []*node {
	all := ns.all()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// someConnected returns connections to up to limit different nodes, at random.
func (ns *nodes) someConnected(limit int) (conns []*transport.Conn) {
	for _, n := range ns.shuffled() {
		conn := n.connected()
		if conn == nil || slices.ContainsFunc(conns, func(c *transport.Conn) bool { return c.Remote() == conn.Remote() }) {
			continue
		}
		if conns = append(conns, conn); len(conns) == limit {
			break
		}
	}
	return conns
}

// informant returns a connection to ask for routes, or nil. Connected nodes come
// first, unless it is they that have been of no help.
func (ns *nodes) informant(ctx context.Context, preferred ranges.NodeID, widely bool) *transport.Conn {
	if preferred != 0 {
		if conn := ns.get(preferred).connected(); conn != nil {
			return conn
		}
	}
	if !widely {
		if conns := ns.someConnected(1); len(conns) > 0 {
			return conns[0]
		}
	}
	for _, n := range ns.shuffled() {
		if conn := n.connect(ctx); conn != nil || ctx.Err() != nil {
			return conn
		}
	}
	return nil
}

// trouble says why no seed is connected.
func (ns *nodes) trouble() error {
	reasons := make([]string, len(ns.seeds))
	for i, seed := range ns.seeds {
		seed.mu.Lock()
		if reasons[i] = seed.addr + " does not answer"; seed.dialError != nil {
			reasons[i] = seed.dialError.Error()
		}
		seed.mu.Unlock()
	}
	return errors.New("cannot reach any node: " + strings.Join(reasons, "; "))
}

func (ns *nodes) dial(addr string, id ranges.NodeID) (*transport.Conn, error) {
	conn, err := transport.Dial(ns.ctx, addr, ns.tls, transport.Identity{Cluster: wire.ClusterID(ns.cluster.Load()), Node: id})
	if err != nil {
		return nil, err
	}
	ns.cluster.CompareAndSwap(0, uint64(conn.Remote().Cluster))
	if theirs, ours := conn.Remote().Cluster, wire.ClusterID(ns.cluster.Load()); theirs != ours {
		conn.Close()
		return nil, fmt.Errorf("%s belongs to cluster %v, not %v", addr, theirs, ours)
	}
	conn.SetMetronome(ns.metronome)
	if ns.bracket != nil {
		conn.SetBracket(ns.bracket)
	}
	go func() {
		select {
		case <-ns.ctx.Done():
			conn.Close()
		case <-conn.Done():
		}
	}()
	return conn, nil
}

// A node is dialed only when it is wanted, so one that has left costs nothing.
// Calls wait for a dial only if nothing is known against the node; after a
// failure it is redialed in the background while they go elsewhere.
type node struct {
	nodes *nodes
	id    ranges.NodeID
	conn  atomic.Pointer[transport.Conn] // The latest, which may have closed.
	bulk  *node                          // The same again, for large calls. Nil for a seed.
	lobby lobby

	mu        sync.Mutex
	addr      string // Empty when unknown.
	dialing   bool
	hopeful   bool // The dial is worth waiting for.
	waiters   []func()
	failures  int // Dials in a row.
	dialError error
	nextDial  clock.Time
	nextDoubt clock.Time

	firstRefusal, lastRefusal clock.Time // Of the latest run of wire.Overloaded.
}

// connected returns the node's connection, if it is fit for use.
func (n *node) connected() *transport.Conn {
	if conn := n.conn.Load(); conn != nil && !conn.Silent() && !closed(conn) {
		return conn
	}
	return nil
}

func closed(conn *transport.Conn) bool {
	select {
	case <-conn.Done():
		return true
	default:
		return false
	}
}

// reach returns a connection, or else whether to wait for one. It dials if due.
func (n *node) reach() (conn *transport.Conn, dialing bool) {
	if conn := n.connected(); conn != nil {
		return conn, false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.conn.Load()
	if old != nil && !closed(old) {
		return n.connected(), false // A silent one is kept: it is the first to hear of a recovery.
	}
	if !n.dialing && n.addr != "" && clock.Now() >= n.nextDial {
		n.dialing, n.hopeful = true, n.failures == 0 && (old == nil || !old.Silent())
		go n.dial(n.addr)
	}
	return nil, n.hopeful
}

// afterDial calls f when the dial has ended or is no longer worth waiting for.
func (n *node) afterDial(f func()) {
	n.mu.Lock()
	if n.hopeful {
		n.waiters = append(n.waiters, f)
		n.mu.Unlock()
		return
	}
	n.mu.Unlock()
	f()
}

// connect is reach, and waits. It may return nil.
func (n *node) connect(ctx context.Context) *transport.Conn {
	if conn, dialing := n.reach(); !dialing {
		return conn
	}
	ended := make(chan struct{})
	n.afterDial(func() { close(ended) })
	select {
	case <-ended:
	case <-ctx.Done():
	}
	return n.connected()
}

func (n *node) dial(addr string) {
	slow := time.AfterFunc(dialWait, func() {
		n.mu.Lock()
		n.endWait()
	})
	conn, err := n.nodes.dial(addr, n.id)
	slow.Stop()
	n.mu.Lock()
	if n.dialing, n.dialError = false, err; err == nil {
		n.conn.Store(conn)
		n.failures = 0
	} else {
		n.nextDial = clock.Now().Add(backoff(n.failures))
		n.failures++
	}
	n.endWait()
}

// endWait releases mu, and then the waiters.
func (n *node) endWait() {
	waiters := n.waiters
	n.hopeful, n.waiters = false, nil
	n.mu.Unlock()
	for _, f := range waiters {
		f()
	}
}

func (n *node) setAddress(addr string) {
	if n.bulk != nil {
		n.bulk.setAddress(addr)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr != n.addr && addr != "" {
		n.addr, n.failures, n.nextDial = addr, 0, 0
	}
}

// keepsRefusing notes a wire.Overloaded, and reports whether its grace is over. With
// again, the call's last answer was the same, so however long that took it was no lull.
func (n *node) keepsRefusing(now clock.Time, again bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !again && now.Sub(n.lastRefusal) > refusalLull {
		n.firstRefusal = now
	}
	n.lastRefusal = now
	return now.Sub(n.firstRefusal) > refusalGrace
}

// doubtAddress reports whether it is time to look up an unreachable node again.
func (n *node) doubtAddress() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := clock.Now(); now >= n.nextDoubt {
		n.nextDoubt = now.Add(doubtInterval)
		return true
	}
	return n.addr == ""
}
