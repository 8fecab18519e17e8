package node

import (
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/health"
	"github.com/drover-kv/drover/internal/liveness"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/store"
)

// The reasons why a running node cannot serve. It then fails /readyz, and refuses Redis
// commands at once, so that clients turn to another node.
var (
	errDiskStalled = errors.New("this node cannot serve: its disk has stalled")
	errLoopStuck   = errors.New("this node cannot serve: its event loop does not answer")
	errCutOff      = errors.New("this node cannot serve: it is cut off from all other nodes")
)

// watchReadiness keeps life.unfit up to date until ctx ends.
func (w *worker) watchReadiness(ctx context.Context) {
	connected := time.Now()
	every(ctx, liveness.Interval, func() {
		err := w.checkReadiness(ctx)
		if !errors.Is(err, errCutOff) {
			connected = time.Now()
		} else if time.Since(connected) < health.Probation {
			err = nil // Its peers may only be starting.
		}
		if before := w.cannotServe(); errors.Is(err, before) || ctx.Err() != nil {
			return
		}
		w.unfit.Store(&err)
		if err != nil {
			w.cfg.Log.Error("failing /readyz", "reason", err)
		} else {
			w.cfg.Log.Info("this node can serve again")
		}
	})
}

func (w *worker) checkReadiness(ctx context.Context) error {
	type state struct {
		ranges.PeerView
		leaders int
	}
	s, answered := ask(w, health.Limit, func(s *store.Store) state { return state{s.Peers(), s.Stats().Leaders} })
	switch {
	case !answered:
		return errLoopStuck
	case s.Verdicts.On(w.id.Node) == health.DiskStalled:
		return errDiskStalled
	case s.Live > 0 || s.leaders > 0:
		return nil
	case w.control.Isolated(ctx):
		// Otherwise it serves nothing itself, but can still route commands to others.
		return errCutOff
	}
	return nil
}

// cannotServe returns why a node that is running cannot serve, or nil.
func (l *life) cannotServe() error {
	if err := l.unfit.Load(); err != nil {
		return *err
	}
	return nil
}
