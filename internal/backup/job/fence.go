package job

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// A prefix that is restored into an empty target gets ranges of its own, whose gates keep clients out until all of it is there.
// So they see no part of a transaction, and delete nothing that a later try would bring back. See journal/bugs/prefix-restore-shows-parts.md.

var (
	errDismissing   = errors.New("the last restore of this prefix was being given up: run `drover restore --dismiss` again")
	errOpenedUnsure = errors.New("`drover recover` has run while the restore was letting clients in, so keys may be missing in the spans that it lists: restore them with --add")
)

// newFence returns a gate for the prefix, once ranges begin and end there. Such boundaries last a day, and no closed range merges.
//
// The gate that opens it goes first into the record of whole restores, which is whole. So all later gates are higher, and
// a dismissal or a recovery opens the ranges even if the prefix's own record is lost.
func (r *restore) newFence(ctx context.Context, into api.Key, whole worker.Restore) (wire.Gate, error) {
	bounds := []api.Key{into}
	if end := ranges.Prefixed(string(into)).End; end != "" {
		bounds = append(bounds, api.Key(end))
	}
	if err := r.splitAt(ctx, bounds, false); err != nil {
		return 0, err
	}
	gate := whole.Gate.Fenced(r.recovery)
	next := worker.Restore{Run: rand.Uint64(), Recovery: r.recovery, Gate: gate.Opened(r.recovery)}
	_, err := call(ctx, r.job, worker.SwapRestore, worker.RestoreChange{Old: whole, New: next})
	return gate, err
}

// sendFence gives the prefix's ranges the gate of the record, if that has one.
func (r *restore) sendFence(ctx context.Context) (err error) {
	if r.record.Gate != 0 {
		_, err = call(ctx, r.job, worker.SetFence, worker.Fence{Gate: r.record.Gate, Prefix: r.record.Selection.Into})
	}
	return err
}

// endPrefix lets clients in, and then ends the record. Nothing is loaded again once that says that they may have come.
func (r *restore) endPrefix(ctx context.Context) error {
	if r.record.Gate != 0 {
		opening := r.record
		opening.Gate, opening.Recovery = opening.Gate.Opened(r.recovery), r.recovery
		opening.Complete = opening.Complete && r.record.Recovery == r.recovery
		if err := r.swap(ctx, opening); err != nil {
			return err
		} else if err := r.sendFence(ctx); err != nil {
			return err
		}
	}
	return r.swap(ctx, worker.Restore{Run: rand.Uint64(), Recovery: r.recovery})
}

// resumeOpening goes on from a record that is opening, and fails unless all keys are there.
func (r *restore) resumeOpening(ctx context.Context) error {
	if !r.record.Complete {
		return errDismissing
	}
	lost := r.mayHaveLostKeys()
	if err := r.endPrefix(ctx); err != nil || !lost {
		return err
	}
	return errOpenedUnsure
}
