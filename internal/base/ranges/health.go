package ranges

import (
	"time"

	"github.com/drover-kv/drover/internal/base/health"
)

// A NodeVerdict is one node's verdict on another, or a leader's on the voter there.
type NodeVerdict struct {
	Node    NodeID
	Verdict health.Verdict
}

// NodeVerdicts lists the verdicts that are not OK, at most one for each node. A list is
// immutable once shared.
type NodeVerdicts []NodeVerdict

// On returns the verdict on a node.
func (l NodeVerdicts) On(node NodeID) health.Verdict {
	for _, v := range l {
		if v.Node == node {
			return v.Verdict
		}
	}
	return health.OK
}

// A PeerView is what a node has observed of the nodes that it shares ranges with.
type PeerView struct {
	Peers, Live int // How many there are, and how many its heartbeats reach and return from.
	// Verdicts lists the observer itself too, if its own disk has stalled.
	Verdicts NodeVerdicts
	Slow     []NodeID // Those that have a backlog, or nearly.
	Abstains bool     // The observer does, from leading, because its followers ignored it.

	// These are for the nodes' weights.
	Delays []NodeDelay // Of the peers that it has lately timed.
	Busy   float64     // The share of their time that the observer's loops work.
}

// A NodeDelay is a node's health.Lateness.
type NodeDelay struct {
	Node  NodeID
	Delay time.Duration
}

// A leader hands its range to a successor only once that has cached it, or has had WarmthLimit to.
// If that takes long, its Report says AwaitsWarmth in place of why a move is stuck.
const (
	WarmthLimit  = 30 * time.Second
	AwaitsWarmth = "its next leader is caching it"
)
