package reporter

import (
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/kv/store"
)

// OrderTimeout is how long the sender of orders waits for their outcome.
const OrderTimeout = 2 * time.Second

// Obey passes orders to the store, and returns for each why it was refused.
func (rp *Reporter) Obey(ctx context.Context, orders []placement.Order) ([]string, error) {
	refusals := make([]string, len(orders))
	err := rp.OnLoop(ctx, len(orders), func(s *store.Store, i int) {
		var err error
		switch o := orders[i]; {
		case o.Kind == placement.Move && o.Priority <= ranges.Repair:
			err = s.Move(o.Range, o.Generation, o.From, o.To, o.Priority, o.Leader)
		case o.Kind == placement.TransferLeader:
			err = s.TransferLeader(o.Range, o.To)
		case o.Kind == placement.Cancel:
			err = s.CancelMove(o.Range)
		default:
			err = errors.New("this version does not know such an order")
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
