package node

import (
	"context"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/store"
)

const lullsNotSaved = "cannot save how long ranges have been quiet, so after a restart their keys may expire late"

// loadLulls returns what keepLulls last saved. Without that, keys only expire later.
func (h *storeHost) loadLulls() []byte {
	lulls, err := h.dir.LoadLulls()
	if err != nil {
		h.cfg.Log.Warn("cannot read how long ranges had been quiet, so their keys may expire late", "reason", err)
	}
	return lulls
}

// keepLulls saves how long the ranges with expiring keys have been quiet. A save that fails does not stop the node.
func (h *storeHost) keepLulls(ctx context.Context) {
	answer := make(chan []byte, 1)
	for failing := false; clock.Sleep(ctx, clock.Aligned(store.LullPeriod)); {
		h.Do(func(s *store.Store) { answer <- s.Lulls() })
		select {
		case <-ctx.Done():
			return
		case lulls := <-answer:
			if lulls == nil {
				continue
			}
			err := h.dir.SaveLulls(lulls)
			if err != nil && !failing {
				h.cfg.Log.Warn(lullsNotSaved, "reason", err)
			}
			failing = err != nil
		}
	}
}

// saveLastLulls follows a clean stop of the store. An entry that carries no time, such as a new leader's first, may
// have been applied since the last save. The stop flushes it, and the lull from before it would then be of no use.
func (h *storeHost) saveLastLulls() {
	if h.failed.Err() != nil {
		return
	}
	if lulls := h.store.Lulls(); lulls != nil {
		if err := h.dir.SaveLulls(lulls); err != nil {
			h.cfg.Log.Warn(lullsNotSaved, "reason", err)
		}
	}
}
