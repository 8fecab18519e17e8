package replica

import (
	"time"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/replica/aging"
	"github.com/drover-kv/drover/internal/kv/replica/merge"
	"github.com/drover-kv/drover/internal/kv/replica/split"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// MergeLeft starts to merge r's range with the one that begins at leftStart, if that is its neighbour and is willing.
func MergeLeft(r *Replica, leftStart string) error {
	if err := r.mayPropose(); err != nil {
		return err
	}
	return (*mergeHost)(r).merger().Begin(leftStart, r.env.Today())
}

// KeepStart has key, if r's range starts there, last as if an operator had just split there. Call it until it reports that this is so.
func KeepStart(r *Replica, key string) bool {
	return r.mayPropose() == nil && r.State.Desc.Span.Start == key && (*mergeHost)(r).merger().Keep(split.KeepRequested)
}

// mergeHost connects a replica to package merge, and is a leader's merge.Host.
type mergeHost Replica

func (h *mergeHost) PublishLease() { (*Replica)(h).publishLease() }
func (h *mergeHost) Busy() bool    { return h.lead.split.Active() || h.lead.transfer.Active() }
func (h *mergeHost) Recovering() bool {
	return h.env.Recovery > h.Settings.Recovered && !mutant.On("merge-across-recovery")
}

func (h *mergeHost) NewID() ranges.RangeID {
	return h.env.FirstPartID(h.Desc(), h.Term, h.lead.Last+1, []string{h.Desc().Span.End}) // No split has that key.
}

// Calm leaves the merged range at under half the load at which it would split.
func (h *mergeHost) Calm() bool { return h.lead.meter.ReadsPerS() < split.BusyPerS/4 }

func (h *mergeHost) Propose(data []byte) ranges.Index {
	h.lead.Urgent = (*Replica)(h).propose(data)
	return h.lead.Urgent
}

func (h *mergeHost) Call(req wire.Request, timeout time.Duration, done func(wire.Response)) {
	h.env.Call(req, timeout, func(resp wire.Response) {
		done(resp)
		(*Replica)(h).Wake()
	})
}

func (h *mergeHost) Scan(visit func(key, stored []byte) bool, done func()) {
	db, space, span := h.env.Engine, h.State.Home.Space, h.Desc().Span
	h.env.Read(func() error { return db.Scan(space, span, visit) }, func() {
		done()
		(*Replica)(h).Wake()
	})
}

// merger returns that of a leader which serves, and makes it if need be.
func (h *mergeHost) merger() *merge.Merger {
	if h.lead.merger == nil {
		h.lead.merger = merge.New(&h.lead.Leader, h)
	}
	return h.lead.merger
}

// holds reports whether a leader must serve nothing. Calls wait in its queues meanwhile.
func (h *mergeHost) holds() bool {
	return h.lead.Changing() && h.lead.merger.Holds() || h.State.Frozen() && !mutant.On("frozen-range-serves")
}

// drive comes after a leader has served its queues.
func (h *mergeHost) drive() {
	if h.lead.merger != nil || merge.Needed(h.State) {
		h.merger().Drive()
	}
}

// take takes a wire.Merge from the queue of writes.
func (h *mergeHost) take(c call) {
	h.merger().Take(c.req, func(resp wire.Response) { h.calls.answer(c, resp) })
	(*Replica)(h).Wake()
}

// apply applies a command of statemachine.State.Reshape.
func (h *mergeHost) apply(c statemachine.Command) {
	r := (*Replica)(h)
	var batch engine.Batch
	var merged *statemachine.State
	if m, merges := c.(statemachine.Merge); merges && mutant.On("merge-in-place") {
		merged = r.State.Merged(m, r.State.Home.Space, &batch)
	} else if merges {
		merged = r.State.Merged(m, r.env.Engine.NewSpace(), &batch)
	}
	r.State.Reshape(c, &batch)
	written := r.store(&batch)
	if r.State.Edges().Successor != nil {
		r.applying.lastSplit = written
		r.Log.Append(r.HardState(), nil) // As for a split.
		r.env.Ended(r)
	}
	if merged != nil {
		r.env.Born(merged, written, r.standing(), aging.Receipt{})
		event := r.Event(Merged)
		event.Desc = merged.Desc
		r.env.Notify(event)
	}
	if _, renews := c.(statemachine.Renew); renews && r.standing() != Following {
		r.env.Rerouted(r)
	}
	if r.lead != nil {
		r.lead.merger.Applied()
		r.publishLease()
		r.Wake()
	}
}
