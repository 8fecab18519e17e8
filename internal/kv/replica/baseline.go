package replica

import (
	"errors"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A baseline is a leader's way to a statemachine.Baseline. No write waits for it.
type baseline struct {
	passed  bool // The term has had a write.
	records []engine.Record
	decoder statemachine.Decoder // As of the records.
	data    engine.View          // Set while it waits to be hashed.
}

// begin must precede each batch of writes.
func (b *baseline) begin(r *Replica) {
	if b.passed {
		return
	}
	b.passed = true
	hasParent := r.Range() != ranges.SystemRange && r.Range() != ranges.FirstRange
	if !hasParent || r.Settings.NoBaselines {
		return
	}
	b.records = r.State.BaselineRecords()
	if b.records != nil {
		b.decoder = r.State.Decoder()
		b.data = r.env.Engine.CachedView(r.State.Home.Space, r.State.Desc.Span)
		r.env.WantBaseline(r)
	}
}

// take returns the data, which the caller must close.
func (b *baseline) take() ([]engine.Record, engine.View) {
	records, data := b.records, b.data
	b.records, b.data = nil, nil
	return records, data
}

func (b *baseline) giveUp(env *Env) {
	if b.data != nil {
		_, data := b.take()
		env.Read(data.Close, func() {})
	}
}

// HashBaseline is Replica.Scan for WantBaseline.
func HashBaseline(r *Replica) (work func() error, done func(), wanted bool) {
	if r.lead == nil || r.lead.baseline.data == nil {
		return nil, nil, false
	}
	records, data := r.lead.baseline.take()
	c, decoder := statemachine.Baseline{Records: records}, r.lead.baseline.decoder
	work = func() (err error) {
		c.Sum, err = statemachine.Hash(records, func(visit func(key, value []byte) bool) error {
			return data.Scan(func(key, value []byte) bool {
				_, _, live := decoder.Decode(value)
				return !live || visit(key, value)
			})
		})
		return errors.Join(err, data.Close())
	}
	done = func() {
		// A merge needs a quiet log, and its entry has all the keys.
		if r.mayPropose() == nil && !r.lead.merger.Asks() && !(*mergeHost)(r).holds() {
			r.propose(c.Encode())
		}
	}
	return work, done, true
}
