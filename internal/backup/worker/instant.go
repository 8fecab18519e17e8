package worker

import (
	"context"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/instant"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

const (
	// MaxHold is the longest that a node holds its writes for one instant, also if the command dies.
	MaxHold = time.Second

	// shareTime is how long a node keeps its share of an instant after the last call that named it.
	shareTime = 30 * time.Second

	maxShares = 16
)

// An InstantID names one try at taking an instant. The command draws it.
type InstantID uint64

// A HoldRequest asks a node to hold: see package instant.
type HoldRequest struct {
	Instant InstantID
	Limit   time.Duration
}

// AtInstant is what a WriteRequest needs to be served from an instant.
type AtInstant struct {
	ID        InstantID
	Ranges    []ranges.RangeID // One for each span.
	Committed [][]byte         // Tickets. See instant.Piece.
}

// A Release ends a hold, and returns the node's report. It fails if the hold has not lasted.
type Release func(context.Context) (instant.Report, error)

// A share is a node's part of an instant, while calls may name it.
type share struct {
	*instant.Share
	release Release
	expiry  *time.Timer
	users   sync.WaitGroup
}

// shares are all that a Worker remembers between calls.
type shares struct {
	mu   sync.Mutex
	byID map[InstantID]*share
}

// errLost says that the backup must begin again.
var errLost = api.Errorf(api.NotFound, "it has restarted, or has not heard from the command for %v", shareTime)

func (s *shares) add(id InstantID, sh *share) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID[id] != nil || len(s.byID) == maxShares {
		return false
	}
	sh.expiry = time.AfterFunc(shareTime, func() { s.drop(id) })
	s.byID[id] = sh
	return true
}

// use calls f with a share, which stays open meanwhile.
func (s *shares) use(id InstantID, f func(*share) error) error {
	s.mu.Lock()
	sh := s.byID[id]
	if sh == nil {
		s.mu.Unlock()
		return errLost
	}
	sh.expiry.Reset(shareTime)
	sh.users.Add(1)
	s.mu.Unlock()
	defer sh.users.Done()
	return f(sh)
}

func (s *shares) drop(id InstantID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sh := s.byID[id]; sh != nil {
		delete(s.byID, id)
		sh.expiry.Stop()
		go func() {
			sh.users.Wait()
			sh.Close()
		}()
	}
}

// hold returns once the node holds.
func (w *Worker) hold(ctx context.Context, req HoldRequest) (none rpc.None, err error) {
	if req.Limit <= 0 || req.Limit > MaxHold {
		return none, api.Errorf(api.Invalid, "a hold lasts for at most %v", MaxHold)
	}
	sh := new(share)
	sh.Share, sh.release, err = w.cfg.Node.Hold(ctx, req.Limit)
	if err != nil {
		return none, err
	}
	if !w.shares.add(req.Instant, sh) {
		_, _ = sh.release(ctx) // Otherwise it ends by itself.
		sh.Close()
		return none, api.Errorf(api.Unavailable, "%d backups are being taken already", maxShares)
	}
	return none, nil
}

// endHold releases the node.
func (w *Worker) endHold(ctx context.Context, id InstantID) (report instant.Report, err error) {
	err = w.shares.use(id, func(sh *share) (err error) {
		report, err = sh.release(ctx)
		return err
	})
	return report, err
}

// keepShare keeps a share for another shareTime.
func (w *Worker) keepShare(_ context.Context, id InstantID) (rpc.None, error) {
	return rpc.None{}, w.shares.use(id, func(*share) error { return nil })
}

// dropShare closes a share, if the node has it.
func (w *Worker) dropShare(_ context.Context, id InstantID) (rpc.None, error) {
	w.shares.drop(id)
	return rpc.None{}, nil
}

// writeFromShare is writePart for a request that names an instant.
func (w *Worker) writeFromShare(ctx context.Context, req WriteRequest) (written Written, err error) {
	if req.At == nil || len(req.At.Ranges) != len(req.Spans) {
		return written, api.Errorf(api.Invalid, "each span needs its range")
	}
	committed := map[intent.Ticket]bool{}
	for _, ticket := range req.At.Committed {
		committed[intent.Ticket(ticket)] = true
	}
	err = w.shares.use(req.At.ID, func(sh *share) (err error) {
		written, err = w.fillPart(ctx, req, sh.At, func(e *exporter, i int) (*Rest, error) {
			return e.exportShare(sh.Share, req.At.Ranges[i], req.Spans[i], committed)
		})
		return err
	})
	return written, err
}

// exportShare is export from a share.
func (e *exporter) exportShare(sh *instant.Share, id ranges.RangeID, span archive.Span, committed map[intent.Ticket]bool) (rest *Rest, _ error) {
	if e.done() {
		return &Rest{Start: span.Start, Leader: e.Self}, nil
	}
	paid, first := e.pacer.pay(flow.ChunkBytes), true
	isCommitted := func(t intent.Ticket) bool { return committed[t] }
	err := sh.Scan(id, ranges.Span{Start: string(span.Start), End: string(span.End)}, isCommitted, func(key, value []byte, ttl time.Duration) bool {
		if !first && e.done() {
			rest, span.End = &Rest{Start: api.Key(key), Leader: e.Self}, api.Key(key)
		} else if paid == nil {
			e.out.Add(archive.Record{Key: key, Value: value, TTL: ttl})
			paid, first = e.pacer.pay(len(key)+len(value)+pairCost), false
		}
		return rest == nil && paid == nil
	})
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "this node cannot read its data: %v", err)
	}
	e.out.Cover(span)
	return rest, paid
}
