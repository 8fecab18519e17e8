package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const maxNodes = 20

// A network carries encoded messages, in order unless it is being unkind. A
// message may reach a later boot than the one that it was sent to.
type network struct {
	c     *cluster
	links [maxNodes + 1][maxNodes + 1]link

	// intercept, if set, may take a message out of the network. Calling deliver
	// puts it back.
	intercept func(from, to ranges.NodeID, m *wire.Message, deliver func()) (taken bool)

	noDetours bool // No node passes on another's calls.

	lastTalk time.Duration // When anything but a heartbeat was last sent,
	lastSaid []byte        // and what it was.
}

// A link is one direction between two nodes.
type link struct {
	cuts           int           // How many faults are cutting it.
	tail, bulkTail time.Duration // When the last message on each connection arrives.

	heldUntil  time.Duration // Only heartbeats pass before this.
	bulkPerKiB time.Duration // How long the connection for bulk takes to carry that much.
}

func (n *network) connected(a, b ranges.NodeID) bool {
	return n.links[a][b].cuts == 0 && n.links[b][a].cuts == 0
}

// cut loses all that from sends to, until the result is called.
func (n *network) cut(from, to ranges.NodeID) (mend func()) {
	n.links[from][to].cuts++
	if n.c.profile.refusals && n.c.chance(0.3) {
		n.refuse(from, to)
	}
	return func() {
		n.links[from][to].cuts--
		n.reconnect(from, to)
	}
}

// refuse tells from that to seems to be gone.
func (n *network) refuse(from, to ranges.NodeID) {
	if p := n.c.node(from).process; p != nil && from != to {
		p.post(n.c.around(10*ms+2*n.c.profile.latency), func() { p.store.Gone(to) })
	}
}

// reconnect tells from that it has a new connection. In noisy times the news may
// not come, since a store must not depend on it.
func (n *network) reconnect(from, to ranges.NodeID) {
	c := n.c
	if c.profile.refusals && c.noisy && c.chance(0.05) {
		n.refuse(from, to)
	}
	if p := c.node(from).process; p != nil && from != to && !(c.noisy && c.chance(0.3)) {
		p.post(c.between(ms, 100*ms), func() {
			p.store.Unreachable(to)
			if c.noisy {
				p.store.Connected(to)
			}
		})
	}
}

// Send implements store.Env.
func (p *process) Send(to ranges.NodeID, m *wire.Message) {
	c := p.c
	c.inShards.Lock()
	defer c.inShards.Unlock()
	if m.Kind != wire.KindHeartbeat {
		c.net.lastTalk, c.net.lastSaid = c.now, m.Append(c.net.lastSaid[:0])
		p.checkSent(m)
		c.ledger.noteTold(p, m)
	}
	c.net.send(p.id, to, m)
}

// Unsent implements store.Env. A link takes everything at once, unless it is throttled.
func (p *process) Unsent(to ranges.NodeID) int {
	if int(to) > len(p.c.nodes) {
		return 0
	}
	l := &p.c.net.links[p.id][to]
	if l.bulkPerKiB == 0 {
		return 0
	}
	return int(max(l.bulkTail-p.c.now, 0)/l.bulkPerKiB) << 10
}

// Narrow implements store.Env.
func (p *process) Narrow(to ranges.NodeID, narrow bool) { p.narrow[to] = narrow }

func (n *network) send(from, to ranges.NodeID, m *wire.Message) {
	c, encoded := n.c, m.Append(nil)
	if int(to) == len(c.nodes)+1 {
		return // It is on the member list, but has not heard that yet, and so does not run.
	}
	deliver := func() { n.deliver(from, to, encoded) }
	if n.intercept != nil && n.intercept(from, to, m, deliver) {
		return
	}
	l := &n.links[from][to]
	if l.cuts > 0 || n.filters(from, to, m) || (c.noisy && c.chance(c.profile.loss)) {
		return
	}
	if c.noisy && c.chance(c.profile.repeat) {
		c.after(c.between(ms, c.profile.longest), deliver)
	}
	late := c.profile.late
	if decisive(m) {
		late *= 5
	}
	if c.noisy && c.chance(late) {
		c.after(c.between(10*ms, c.profile.longest), deliver)
		return
	}
	tail, latency := &l.tail, c.profile.latency
	if m.Bulk {
		tail, latency = &l.bulkTail, 2*latency
	}
	*tail = max(*tail, c.now+c.around(latency))
	if m.Bulk {
		*tail += l.bulkPerKiB * time.Duration(len(encoded)) >> 10
	}
	if at, ever := n.heldUp(from, to, m, *tail); ever {
		c.after(at-c.now, deliver)
	}
}

// filters reports whether a fault at either end loses messages of m's sort.
func (n *network) filters(from, to ranges.NodeID, m *wire.Message) bool {
	deafTo := n.c.node(to).deafTo
	return (deafTo != nil && deafTo(m)) || (n.c.node(from).losesAppends && m.Raft.GetType() == raftpb.MsgApp)
}

// decisive reports whether m is one of the rare messages that change who leads.
func decisive(m *wire.Message) bool {
	t := m.Raft.GetType()
	return m.Kind == wire.KindNotLeading || t == raftpb.MsgTimeoutNow || t == raftpb.MsgVote || t == raftpb.MsgVoteResp
}

func (n *network) deliver(from, to ranges.NodeID, encoded []byte) {
	c, p := n.c, n.c.node(to).process
	if p == nil || n.links[from][to].cuts > 0 || p.bar.Bars(from) {
		return
	}
	p.asSoonAsAwake(func() {
		r := codec.NewReader(encoded)
		m := wire.ReadMessage(r)
		must(r.Close())
		c.hash(uint64(from)<<32|uint64(to), uint64(len(encoded)))
		if c.tracing() && m.Kind != wire.KindHeartbeat && m.Kind != wire.KindProbe {
			c.tracef("  %v -> %v %s", from, to, describeMessage(&m))
		}
		p.charge(workOf(&m))
		p.noteSupport(from, m.Heartbeat)
		p.store.Receive(from, &m)
		p.turnIn(p.lag())
	})
}
