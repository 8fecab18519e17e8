package sim

import (
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// starvation is what keeps a node from being prompt, apart from its disk. Heartbeats have a
// connection of their own, so only the stops hold them up.
type starvation struct {
	stopped    float64       // The share of every starvePeriod for which its process does not run.
	perMessage time.Duration // The work of a message. They queue, so a backlog can build up.
	busyUntil  time.Duration
	packetLoss float64 // Each lost message holds up its connection for retransmission.
}

const (
	starvePeriod   = 20 * ms
	retransmission = 200 * ms
	// longestQueue stands for the bound on a link's buffer, beyond which messages are dropped.
	longestQueue = 4 * time.Second
)

// crippled reports whether the node is too starved to be counted on for a majority: it is stopped or
// loses packets beyond the worst of bench starve, or cannot handle 200 messages a second.
func (s *starvation) crippled() bool {
	return s.stopped > 0.9 || s.packetLoss > 0.05 || s.perMessage > 5*ms
}

// untilRunning returns how much longer the process stays stopped.
func (s *starvation) untilRunning(now time.Duration) time.Duration {
	return max(time.Duration(s.stopped*float64(starvePeriod))-now%starvePeriod, 0)
}

// starveCPU stops a node for a share of the time. A message takes work of the rest.
func (n *node) starveCPU(stopped float64, work time.Duration) (heal func()) {
	perMessage := time.Duration(float64(work) / (1 - stopped))
	if n.busyUntil > n.c.now && perMessage < n.perMessage { // New messages wait for as long as an earlier fault's queue takes at the new speed.
		n.busyUntil = n.c.now + (n.busyUntil-n.c.now)/n.perMessage*perMessage
	}
	n.stopped, n.perMessage = stopped, perMessage
	return func() { n.stopped, n.perMessage, n.busyUntil = 0, 0, 0 }
}

func (n *node) losePackets(share float64) (heal func()) {
	n.packetLoss = share
	return func() { n.packetLoss = 0 }
}

func starve(n *node) func() {
	return n.starveCPU(oneOf(n.c.dice, 0.25, 0.5, 0.75, 0.9, 0.99), n.c.between(10*us, 5*ms))
}

func lossyLink(n *node) func() { return n.losePackets(oneOf(n.c.dice, 0.01, 0.05, 0.3)) }

// heldUp returns when a message that would arrive at a given time is handled, or false if never.
func (n *network) heldUp(from, to ranges.NodeID, m *wire.Message, at time.Duration) (time.Duration, bool) {
	c, l, receiver := n.c, &n.links[from][to], n.c.node(to)
	if m.Kind == wire.KindHeartbeat {
		return at, true
	}
	loss := max(receiver.packetLoss, c.node(from).packetLoss)
	if loss > 0 && c.chance(loss) {
		l.heldUntil = max(l.heldUntil, at+retransmission)
	}
	at = max(at, l.heldUntil)
	if receiver.perMessage > 0 {
		if receiver.busyUntil-c.now > longestQueue {
			return 0, false
		}
		receiver.busyUntil = max(receiver.busyUntil, c.now) + receiver.perMessage
		at = max(at, receiver.busyUntil)
	}
	return at, true
}
