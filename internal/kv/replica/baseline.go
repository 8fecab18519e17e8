package replica

import (
	"errors"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A baseline is a leader's way to a statemachine.Origin and its Seal. No write waits for either.
// The range's state says whether it is owed a Seal, so that whoever leads takes one, until one has been applied.
type baseline struct {
	passed bool         // The term has had a write.
	queued bool         // HashBaseline is yet to be called, or to end.
	at     ranges.Index // Of the latest that it has begun.
	taken  []byte       // The entry that waits to be proposed.

	// Before version.Seals, the range is read as it was before its first write.
	records []engine.Record
	decoder statemachine.Decoder
	data    engine.View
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
	switch origin, first := r.State.Origin(); {
	case !first:
	case r.Settings.ClusterVersion >= version.Seals:
		r.propose(origin.Encode())
	case !origin.OmitsLocks:
		b.records, b.decoder, b.data = origin.Records, r.State.Decoder(), viewOf(r)
	}
}

func viewOf(r *Replica) engine.View {
	return r.env.Engine.CachedView(r.State.Home.Space, r.State.Desc.Span)
}

// drive must be called whenever the leader may propose.
func (b *baseline) drive(r *Replica) {
	switch owed := r.State.Unsealed() > b.at && (b.passed || !mutant.On("only-the-first-leader-seals")); {
	case b.taken != nil:
		if !r.lead.merger.Asks() { // A merge needs a quiet log.
			r.propose(b.taken)
			b.taken = nil
		}
	case !b.queued && (owed || b.data != nil):
		b.queued = true
		r.env.WantBaseline(r)
	}
}

func (b *baseline) giveUp(env *Env) {
	if b.data != nil {
		env.Read(b.data.Close, func() {})
		b.data = nil
	}
}

// HashBaseline is Replica.Scan for WantBaseline.
func HashBaseline(r *Replica) (work func() error, done func(), wanted bool) {
	if r.lead == nil || !r.lead.baseline.queued {
		return nil, nil, false
	}
	b := &r.lead.baseline
	read := b.readSeal
	if b.data != nil {
		read = b.readBaseline
	}
	var entry []byte
	hash := read(r)
	work = func() (err error) {
		entry, err = hash()
		return err
	}
	return work, func() { b.queued, b.taken = false, entry; r.Wake() }, true
}

func (b *baseline) readSeal(r *Replica) func() ([]byte, error) {
	b.at = r.State.Applied
	at, frozen, decoder, data := b.at, r.State.FreezeRecords(r.env.Engine), r.State.Decoder(), viewOf(r)
	return func() ([]byte, error) {
		defer frozen.Close()
		records, unread := frozen.Read()
		sum, err := statemachine.SealSum(records, decoder, data.Scan)
		return statemachine.Seal{At: at, Sum: sum}.Encode(), errors.Join(unread, err, data.Close())
	}
}

func (b *baseline) readBaseline(*Replica) func() ([]byte, error) {
	records, decoder, data := b.records, b.decoder, b.data
	b.records, b.data = nil, nil
	return func() ([]byte, error) {
		sum, err := statemachine.HashLive(records, decoder, data.Scan)
		return statemachine.Baseline{Records: records, Sum: sum}.Encode(), errors.Join(err, data.Close())
	}
}
