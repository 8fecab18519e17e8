package reporter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/kv/store"
)

// OperationTimeout is how long the sender of operations waits for their outcome.
const OperationTimeout = 2 * time.Second

// Execute passes operations to the store, and returns for each why it was refused.
func (rp *Reporter) Execute(ctx context.Context, ops []placement.Operation) ([]string, error) {
	refusals := make([]string, len(ops))
	err := rp.OnLoop(ctx, len(ops), func(s *store.Store, i int) {
		var err error
		switch o := ops[i]; {
		case o.Kind == placement.Move && o.Priority <= ranges.Repair:
			err = s.Move(o.Range, o.Generation, o.From, o.To, o.Priority, o.Leader)
		case o.Kind == placement.TransferLeader && o.Priority == ranges.Repair:
			err = s.EvictLeader(o.Range, o.To)
		case o.Kind == placement.TransferLeader:
			err = s.TransferLeader(o.Range, o.To)
		case o.Kind == placement.Merge:
			err = rp.mergeLeft(s, o.Range)
		case o.Kind == placement.Cancel:
			err = cancelMove(s, o)
		default:
			err = errors.New("this version does not know such an operation")
		}
		if err != nil {
			refusals[i] = err.Error()
		}
	})
	if err != nil {
		return nil, err
	}
	return refusals, nil
}

// cancelMove refuses an operation that was meant for an earlier move. One from an operator's node of 0.4.0 has no generation.
func cancelMove(s *store.Store, o placement.Operation) error {
	if own, here := s.Status(o.Range); here && o.Generation != 0 && o.Generation != own.Desc.Generation {
		return fmt.Errorf("%v is at generation %d, not %d", o.Range, own.Desc.Generation, o.Generation)
	}
	return s.CancelMove(o.Range)
}

func (rp *Reporter) mergeLeft(s *store.Store, id ranges.RangeID) error {
	if own, here := s.Status(id); here {
		if left, known := rp.RangeMap.Before(own.Desc.Span.Start); known {
			return store.MergeLeft(s, id, left.Desc.Span.Start)
		}
	}
	return errors.New("this node does not know the range's neighbour")
}
