package snapshot

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
)

// idleLife is how long a connection waits for another offer. The receiver
// keeps it for twice as long.
const idleLife = 5 * time.Second

// A target is a node that offers are being made to.
type target struct {
	signsOfLife atomic.Uint64 // From any of the streams that hold the slots.

	// Under Transfers.mu.
	slots  flow.Slots // Offers past these wait here, without a connection.
	offers int
	idle   []idleLink
}

type idleLink struct {
	*link
	since time.Time
}

func (t *Transfers) holdTarget(node ranges.NodeID) *target {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.targets[node] == nil {
		t.targets[node] = &target{}
	}
	t.targets[node].offers++
	return t.targets[node]
}

// releaseTarget keeps reusable, unless it is nil, for the next offer.
func (t *Transfers) releaseTarget(to *target, reusable *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	to.offers--
	if reusable != nil {
		to.idle = append(to.idle, idleLink{reusable, time.Now()})
	}
}

// takeIdle returns nil if there is no idle connection.
func (t *Transfers) takeIdle(to *target) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(to.idle) == 0 {
		return nil
	}
	last := len(to.idle) - 1
	l := to.idle[last].link
	to.idle = slices.Delete(to.idle, last, last+1)
	return l
}

func (t *Transfers) dial(node ranges.NodeID) (*link, error) {
	ctx, cancel := context.WithTimeout(t.ctx, Patience)
	defer cancel()
	conn, err := t.cfg.Dial(ctx, node)
	if err != nil {
		return nil, err
	}
	return newLink(conn), nil
}

// closeIdle closes connections idle for at least age, and forgets unused targets.
func (t *Transfers) closeIdle(age time.Duration) {
	var expired []*link
	t.mu.Lock()
	for node, to := range t.targets {
		for len(to.idle) > 0 && time.Since(to.idle[0].since) >= age {
			expired = append(expired, to.idle[0].link)
			to.idle = slices.Delete(to.idle, 0, 1)
		}
		if to.offers == 0 && len(to.idle) == 0 {
			delete(t.targets, node)
		}
	}
	t.mu.Unlock()
	for _, l := range expired {
		l.conn.Close()
	}
}
