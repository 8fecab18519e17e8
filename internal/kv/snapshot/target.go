package snapshot

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
)

// idleTimeout is how long a connection waits for another offer. The receiver
// keeps it for twice as long.
const idleTimeout = 5 * time.Second

// A target is a node that offers are being made to.
type target struct {
	activity atomic.Uint64 // Counts signs that any stream which holds a slot is alive.
	turn     chan struct{} // Holds a token unless a stream has it. See takesTurns.

	// Under Manager.mu.
	slots  flow.Slots // Offers past these wait here, without a connection.
	offers int
	idle   []idleLink
}

type idleLink struct {
	*link
	since time.Time
}

// takesTurns reports whether o is sent only while no other such snapshot is, to the same node. Those have no pace, and their
// voters take new entries meanwhile. A link is divided among its connections, so several would leave the entries next to none of it.
func takesTurns(o wire.Offer) bool {
	return o.Priority == ranges.Rescue && o.To.Role != ranges.Learner && o.Bytes > 4*flow.ChunkBytes
}

func (m *Manager) holdTarget(node ranges.NodeID) *target {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.targets[node] == nil {
		m.targets[node] = &target{turn: make(chan struct{}, 1)}
		m.targets[node].turn <- struct{}{}
	}
	m.targets[node].offers++
	return m.targets[node]
}

// releaseTarget keeps reusable, unless it is nil, for the next offer.
func (m *Manager) releaseTarget(to *target, reusable *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	to.offers--
	if reusable != nil {
		to.idle = append(to.idle, idleLink{reusable, time.Now()})
	}
}

// takeIdle returns nil if there is no idle connection.
func (m *Manager) takeIdle(to *target) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(to.idle) == 0 {
		return nil
	}
	last := len(to.idle) - 1
	l := to.idle[last].link
	to.idle = slices.Delete(to.idle, last, last+1)
	return l
}

func (m *Manager) dial(node ranges.NodeID) (*link, error) {
	ctx, cancel := context.WithTimeout(m.ctx, SilenceTimeout)
	defer cancel()
	conn, err := m.cfg.Dial(ctx, node)
	if err != nil {
		return nil, err
	}
	return newLink(conn), nil
}

// closeIdle closes connections idle for at least age, and forgets unused targets.
func (m *Manager) closeIdle(age time.Duration) {
	var expired []*link
	m.mu.Lock()
	for node, to := range m.targets {
		for len(to.idle) > 0 && time.Since(to.idle[0].since) >= age {
			expired = append(expired, to.idle[0].link)
			to.idle = slices.Delete(to.idle, 0, 1)
		}
		if to.offers == 0 && len(to.idle) == 0 {
			delete(m.targets, node)
		}
	}
	m.mu.Unlock()
	for _, l := range expired {
		l.conn.Close()
	}
}
