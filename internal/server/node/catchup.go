package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/kv/store"
)

// A rolling restart stops the next node as soon as the last is ready. So a node is not ready until it has caught up, and
// in case nobody asks, one that stops waits for those that have not. See journal/decisions/catching-up.md.

// neededWait is how long after it was told to stop a node stays for ranges that need it. Kubernetes kills it after 30 s.
const neededWait = 20 * time.Second

// watchCatchUp keeps incarnation.behind up to date until the store has caught up. That is zero while the store gets no
// closer and cannot: its other ranges need it to be ready, even if some have no leader, no sound copy, or no room on its disk.
func (h *storeHost) watchCatchUp(ctx context.Context) {
	type progress struct {
		store.Arrears
		received int64
	}
	defer h.behind.Store(0)
	var catchUp store.CatchUp
	var last progress
	var withoutRoom int64 // As of the last progress.
	began, excused := time.Now(), false
	for hopefulAt := began; clock.Sleep(ctx, min(resignPoll+time.Since(began)/8, lookInterval)); {
		arrears, answered := ask(h, health.Limit, catchUp.Look)
		if !answered {
			continue
		} else if arrears.Ranges == 0 || excused && arrears.Running == 0 {
			return
		}
		// Once the node has been ready, what arrives may be an ordinary move.
		snapshots := h.snapshots.Stats()
		now, stuck := progress{arrears, snapshots.BytesReceived}, !excused && time.Since(hopefulAt) > health.Limit
		closer := now != last && !excused
		if closer {
			withoutRoom = snapshots.VotersWithoutRoom
		}
		fits := snapshots.VotersWithoutRoom == withoutRoom
		if closer || h.mayYetCatchUp(ctx, fits && (arrears.Led > 0 || stuck && h.missedByALeader(ctx))) {
			last, hopefulAt, excused = now, time.Now(), false
			h.behind.Store(int64(arrears.Ranges))
		} else if stuck {
			h.cfg.Log.Warn("some ranges are not catching up, and /readyz does not wait for them; see `drover status`", "ranges", arrears.Ranges)
			excused = true
			h.behind.Store(0)
		}
	}
}

// mayYetCatchUp reports whether the store has a leader and room for some of its arrears, or is cut off and cannot tell.
func (h *storeHost) mayYetCatchUp(ctx context.Context, led bool) bool {
	return led && !h.disk.Load().levels().NearlyFull() || errors.Is(h.checkReadiness(ctx), errCutOff)
}

// missedByALeader reports whether the planner knows of a range that serves without this node's voter. The node may not hear that leader.
func (h *storeHost) missedByALeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, health.Limit)
	defer cancel()
	s, err := h.operator.Status(ctx)
	return err == nil && slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.ID == h.id.Node && n.Missing > s.Unavailable })
}

// catchingUp names a lack of room, since the node may then get closer only as its replicas are moved away.
func (inc *incarnation) catchingUp() error {
	n, hindrance := inc.behind.Load(), ""
	if n == 0 {
		return nil
	}
	if h := inc.host.Load(); h != nil && h.disk.Load().tight() {
		hindrance = ", and its disk lacks the room for that"
	}
	return fmt.Errorf("this node is catching up after its start%s; ranges that it is behind in: %d", hindrance, n)
}

// leave transfers the node's leaderships, and then stays as a follower while some range needs it.
func (h *storeHost) leave() {
	began := time.Now()
	leave, _ := ask(h, health.Limit, store.BeginLeave)
	h.transferLeaderships()
	for told := false; ; {
		needed, _ := ask(h, answerWait, leave.Needed)
		if needed == 0 || !clock.Sleep(h.failed, 5*resignPoll) {
			return
		}
		if time.Since(began) > neededWait {
			h.cfg.Log.Warn("stopping although some ranges have another voter that has not caught up", "ranges", needed)
			return
		}
		if !told && time.Since(began) > health.Limit {
			told = true
			h.cfg.Log.Warn("waiting to stop, since some ranges have another voter that is catching up", "ranges", needed, "limit", neededWait)
		}
	}
}
