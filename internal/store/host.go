package store

import (
	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/machine"
	"github.com/drover-kv/drover/internal/raftlog"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/wire"
)

// host is a Store as its replicas see it. See replica.Host.
type host Store

func (h *host) Now() clock.Time {
	if h.now == 0 {
		h.now = h.env.Now()
	}
	return h.now
}

func (h *host) Clock() clock.Time { return h.env.Now() }

func (h *host) Schedule(r *replica.Replica) { h.turns.ready = append(h.turns.ready, r) }

func (h *host) WakeAt(r *replica.Replica, t clock.Time) { h.turns.alarms.push(alarm{t, r}) }

func (h *host) AwaitSync(r *replica.Replica, through raftlog.Position) {
	h.disk.waiters = append(h.disk.waiters, syncWaiter{through, r})
}

func (h *host) AwaitBeat(r *replica.Replica) {
	h.turns.awaitingBeat = append(h.turns.awaitingBeat, r)
}

func (h *host) Touched(r *replica.Replica) {
	h.turns.mu.Lock()
	defer h.turns.mu.Unlock()
	h.turns.touched = append(h.turns.touched, r)
}

func (h *host) Send(to ranges.NodeID, m wire.Message) { (*Store)(h).send(to, m) }
func (h *host) Read(work func() error, done func())   { (*Store)(h).read(work, done) }
func (h *host) WantScan(r *replica.Replica)           { h.scans.queue = append(h.scans.queue, r) }
func (h *host) Offer(o wire.Offer)                    { h.env.OfferSnapshot(o) }

func (h *host) Hash(id ranges.RangeID, nonce uint64, at ranges.Index, hash func() (uint64, error)) {
	sum := replica.Checksum{Index: at}
	h.env.Run(Background,
		func() (err error) { sum.Sum, err = hash(); return err },
		func() { h.sums.add(checksumID{id, nonce}, sum) })
}

func (h *host) ElectionSlot() clock.Time {
	t := &h.turns
	t.nextElection = max(t.nextElection, h.Now().Add(-electionBurst*electionGap)).Add(electionGap)
	return t.nextElection
}

func (h *host) NewRangeIDs(n int) (ranges.RangeID, bool) { return h.env.NewRangeIDs(n) }

func (h *host) Receiving(id ranges.RangeID) bool { return h.receiving[id] }

func (h *host) Born(part *machine.State, written storage.Seq, lead bool) *replica.Replica {
	return (*Store)(h).born(part, written, lead)
}

func (h *host) SeedParts(whole *replica.Replica, node ranges.NodeID) (seeding bool) {
	(*Store)(h).pruneAlone()
	for _, part := range h.alone {
		// Its parts are among those to its right, and seeding others does no harm.
		if part.Desc().Span.Start > whole.Desc().Span.Start && whole.Range() != ranges.SystemRange {
			seeding = part.Seed(node) || seeding
		}
	}
	return seeding
}

func (h *host) Removed(r *replica.Replica) { h.cleanup.removed = append(h.cleanup.removed, r) }

func (h *host) Locate(key []byte) (route ranges.Route, ok bool) {
	h.byStart.Descend(string(key), func(_ string, r *replica.Replica) bool {
		route, ok = r.Route(), r.Alive() && r.Desc().Span.Contains(key)
		return false
	})
	if route.Leader == 0 {
		route.Leader = h.node.ID // A guess, in no term: parts campaign where the whole was led.
	}
	return route, ok
}

func (h *host) Rerouted(r *replica.Replica) { h.rerouted.add(r.Range()); h.metered.add(r.Range()) }
func (h *host) Metered(r *replica.Replica)  { h.metered.add(r.Range()) }
func (h *host) Notify(e replica.Event)      { h.env.Notify(e) }

// watcher is a Store as its liveness tracker sees it.
type watcher Store

func (w *watcher) Withdrawn(node ranges.NodeID) { (*Store)(w).peerChanged(node) }
func (w *watcher) Changed(node ranges.NodeID)   { (*Store)(w).peerChanged(node) }
