package transfer

import (
	"cmp"
	"context"
	"time"

	"github.com/drover-kv/drover/internal/wire"
)

const watchPeriod = 500 * time.Millisecond

// watch closes l if it is silent while the node at its other end is lost or comes
// back anew. A machine that loses power or its network closes no connection, and
// patience is too long for a range to wait whose majority needs the receiver.
func (t *Transfers) watch(l *link, o wire.Offer) (stop func()) {
	ctx, stop := context.WithCancel(t.ctx)
	t.running.Go(func() {
		ticker := time.NewTicker(watchPeriod)
		defer ticker.Stop()
		// proven is the epoch from before the last frame: the node was there after it.
		var proven, last wire.Epoch
		for heard := true; ; heard = l.heard.Swap(false) {
			var now wire.Epoch
			var there bool
			if t.onLoop(func(s Store) { now, there = s.Contact(o) }) != nil || ctx.Err() != nil {
				return
			}
			if !heard && (!there || (proven != 0 && now != proven)) {
				l.conn.Close()
				return
			}
			if heard || proven == 0 {
				proven = cmp.Or(last, now)
			}
			last = now
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return
			}
		}
	})
	return stop
}
