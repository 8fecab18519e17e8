package node

import (
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/server/collection/garbage"
	"github.com/drover-kv/drover/internal/server/program"
)

const (
	// pagesKey is in the system range once any node has seen a page of a collection. Until then no node looks for garbage.
	pagesKey = "pages"

	// A node that has seen no page asks for that key only so often.
	pagesKeyGap = 15 * time.Second

	// The rest between two rounds is at least garbageGap, and garbageRests times as long as the last one took.
	garbageGap, garbageRests = 5 * time.Second, 3

	// Within a round, each scan is followed by this much rest, and more for each key that it has left.
	restPerScan, restPerKey = 2 * time.Millisecond, 10 * time.Microsecond

	garbageTimeout = 5 * time.Second
)

// collectGarbage deletes the dead pages of collections in the ranges that this node leads.
func (h *storeHost) collectGarbage(ctx context.Context, programs *program.Runner) {
	do := func(req wire.Request) (wire.Response, error) {
		ctx, cancel := context.WithTimeout(ctx, garbageTimeout)
		defer cancel()
		req.Options.Flags |= wire.Raw
		resp, err := h.betweenRanges.Do(ctx, req)
		if err == nil && resp.Code != wire.OK && resp.Code != wire.No {
			err = errors.New(resp.Detail)
		}
		return resp, err
	}
	asked, marked := clock.Now(), false
	for rest := garbageGap; clock.Sleep(ctx, rest); {
		if h.control.ClusterVersion() < version.Collections {
			continue
		}
		began, saw := clock.Now(), h.store.SawPage() || programs.SawPage()
		if !marked && (saw || began.Sub(asked) >= pagesKeyGap) {
			mark := wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte(pagesKey)}
			if saw {
				mark.Op = wire.Put
			}
			resp, err := do(mark)
			asked, marked = began, err == nil && resp.Code == wire.OK
		}
		if marked || saw { // A full disk may refuse the mark.
			h.collectOnce(ctx, do)
			rest = max(garbageGap, garbageRests*clock.Now().Sub(began))
		}
	}
}

func (h *storeHost) collectOnce(ctx context.Context, do func(wire.Request) (wire.Response, error)) {
	collector := garbage.Collector{
		Do: do,
		Restoring: func() (bool, error) {
			for _, key := range []string{api.RestoreKey, api.PrefixRestoreKey} {
				resp, err := do(wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte(key)})
				if err != nil || api.DecodeRestore(resp.Value).Backup != "" {
					return true, err
				}
			}
			return false, nil
		},
		Pace: func(keys int) error {
			clock.Sleep(ctx, restPerScan+time.Duration(keys)*restPerKey)
			return ctx.Err()
		},
	}
	for route, known := h.control.RouteOf(nil); known && ctx.Err() == nil; route, known = h.control.RouteOf([]byte(route.Desc.Span.End)) {
		span := route.Desc.Span
		if h.store.Serves(route.Desc.ID, clock.Now()) {
			if _, err := collector.Walk([]byte(span.Start), []byte(span.End)); err != nil { // The next round tries again.
				h.cfg.Log.Debug("the garbage of collections stays for now", "range", route.Desc.ID, "reason", err)
			}
		}
		if span.End == "" {
			return
		}
	}
}
