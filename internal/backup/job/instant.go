package job

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/instant"
)

// maxStarts is how often a backup begins, if nodes keep taking their shares with them.
const maxStarts = 3

// errShareLost says that a node cannot write its share of the instant.
var errShareLost = errors.New("a node has lost its share of the backup")

// writeInstant is writeParts for all keys as of one instant.
func (j *job) writeInstant(ctx context.Context, m *archive.Manifest) error {
	for starts := 1; ; starts++ {
		m.Index, m.Counts = archive.Index{}, archive.Counts{}
		id, pieces, err := j.takeInstant(ctx)
		if err != nil {
			return err
		}
		m.Instant = id.at
		if err = j.writePieces(ctx, m, id.InstantID, pieces); !errors.Is(err, errShareLost) {
			return err
		} else if starts == maxStarts {
			return fmt.Errorf("gave up after starting %d times: %w; run this again when no node restarts", starts, err)
		}
		j.update(func(p *Progress) { *p = Progress{Stage: Restarting, Trouble: err} })
	}
}

// A moment is an instant that has been taken.
type moment struct {
	worker.InstantID
	at time.Time
}

// takeInstant tries until every range has a piece. The nodes of the pieces then have their shares.
func (j *job) takeInstant(ctx context.Context) (moment, []instant.Piece, error) {
	limit := worker.MaxHold / 8
	for tries, began := 1, time.Now(); ; tries++ {
		nodes := j.answering(ctx)
		taken, reports := j.holdAll(ctx, nodes, limit)
		pieces, err := instant.Choose(reports)
		needed := map[ranges.NodeID]bool{}
		for _, p := range pieces {
			needed[p.Node] = true
		}
		onEach(nodes, func(node rpc.Peer) {
			if !needed[node.Node] {
				j.dropShare(ctx, node, taken.InstantID)
			}
		})
		if err == nil {
			return taken, pieces, nil
		}
		if len(reports) < len(nodes) {
			err = fmt.Errorf("%w among the %d of %d nodes that answered within %v", err, len(reports), len(nodes), limit/2)
			limit = min(2*limit, worker.MaxHold)
		}
		if time.Since(began) > giveUpTime {
			return taken, nil, gaveUp(err)
		} else if tries >= giveUpFailures {
			j.update(func(p *Progress) { p.Trouble = err })
		}
		if !clock.Sleep(ctx, min(time.Duration(tries)*retryGap, statusGap)) {
			return taken, nil, context.Cause(ctx)
		}
	}
}

// onEach calls f for all nodes at once, and waits.
func onEach(nodes []rpc.Peer, f func(rpc.Peer)) {
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() { f(node) })
	}
	calls.Wait()
}

// answering returns the nodes that answer promptly, and leaves a connection open to each. So writes wait for no dial, and for no dead node.
func (j *job) answering(ctx context.Context) (nodes []rpc.Peer) {
	var all []rpc.Peer
	for id, addr := range *j.nodes.Load() {
		all = append(all, rpc.Peer{Node: id, Addr: addr})
	}
	var mu sync.Mutex
	onEach(all, func(node rpc.Peer) {
		if _, err := rpc.Call(ctx, j.rpc, node, worker.Ping, rpc.None{}, 2*worker.MaxHold); err == nil {
			mu.Lock()
			defer mu.Unlock()
			nodes = append(nodes, node)
		}
	})
	return nodes
}

// holdAll holds and releases nodes, and returns the reports of those that count.
func (j *job) holdAll(ctx context.Context, nodes []rpc.Peer, limit time.Duration) (taken moment, reports []instant.Report) {
	taken.InstantID = worker.InstantID(rand.Uint64())
	roll := instant.NewRoll(len(nodes))
	patience := time.AfterFunc(limit/2, roll.Close)
	defer patience.Stop()
	var mu sync.Mutex
	onEach(nodes, func(node rpc.Peer) {
		_, err := rpc.Call(ctx, j.rpc, node, worker.Hold, worker.HoldRequest{Instant: taken.InstantID, Limit: limit}, worker.MaxHold)
		counts := roll.Answer() && err == nil
		<-roll.Closed()
		at := time.Now().UTC()
		report, err := rpc.Call(context.WithoutCancel(ctx), j.rpc, node, worker.EndHold, taken.InstantID, pingTimeout)
		if counts && err == nil {
			mu.Lock()
			defer mu.Unlock()
			taken.at, reports = at, append(reports, report)
		}
	})
	return taken, reports
}

// dropShare spares a node the wait until it drops its share by itself.
func (j *job) dropShare(ctx context.Context, node rpc.Peer, id worker.InstantID) {
	_, _ = rpc.Call(context.WithoutCancel(ctx), j.rpc, node, worker.DropShare, id, pingGap)
}

// A holder is a node that has pieces to write.
type holder struct {
	committed [][]byte
	left      atomic.Int64 // Pieces that are not in parts yet.
}

// writePieces has each node write its pieces. It fails with errShareLost if one that has some left cannot.
func (j *job) writePieces(ctx context.Context, m *archive.Manifest, id worker.InstantID, pieces []instant.Piece) error {
	holders, byEnd := map[ranges.NodeID]*holder{}, map[api.Key]ranges.RangeID{}
	var tasks []task[archive.Span]
	for _, p := range pieces {
		if holders[p.Node] == nil {
			holders[p.Node] = new(holder)
		}
		h, span := holders[p.Node], archive.Span{Start: api.Key(p.Desc.Span.Start), End: api.Key(p.Desc.Span.End)}
		h.left.Add(1)
		for _, ticket := range p.Committed {
			h.committed = append(h.committed, []byte(ticket))
		}
		byEnd[span.End], tasks = p.Desc.ID, append(tasks, task[archive.Span]{item: span, node: p.Node, pinned: true, bytes: p.Bytes})
	}

	var keepers sync.WaitGroup
	defer keepers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for node := range holders {
		keepers.Go(func() {
			if err := j.keepShare(ctx, rpc.Peer{Node: node, Addr: (*j.nodes.Load())[node]}, id, holders[node]); err != nil {
				cancel(fmt.Errorf("%w: %v", errShareLost, err))
			}
		})
	}
	return j.writeParts(ctx, m, tasks, clock.Now(), func(ctx context.Context, node rpc.Peer, req worker.WriteRequest) (worker.Written, error) {
		h := holders[node.Node]
		req.At = &worker.AtInstant{ID: id, Committed: h.committed}
		for _, span := range req.Spans {
			req.At.Ranges = append(req.At.Ranges, byEnd[span.End])
		}
		written, err := rpc.Call(ctx, j.rpc, node, worker.WriteFromShare, req, callTimeout)
		if api.CodeOf(err) == api.NotFound {
			return written, api.Errorf(api.Unavailable, "%v", err) // If it is the share that is missing, keepShare finds out.
		} else if err == nil {
			h.left.Add(int64(len(written.Rest) - len(req.Spans)))
		}
		return written, err
	})
}

// keepShare has a node keep its share while that is needed. It fails if the node has lost it, or stays silent for so long that starting again is quicker.
func (j *job) keepShare(ctx context.Context, node rpc.Peer, id worker.InstantID, h *holder) error {
	defer j.dropShare(ctx, node, id)
	for heard := time.Now(); clock.Sleep(ctx, pingGap) && h.left.Load() > 0; {
		_, err := rpc.Call(ctx, j.rpc, node, worker.KeepShare, id, pingTimeout)
		if _, listed := (*j.nodes.Load())[node.Node]; !listed {
			err = fmt.Errorf("%v has left the cluster", node.Node)
		}
		if err == nil {
			heard = time.Now()
		} else if h.left.Load() > 0 && (api.CodeOf(err) == api.NotFound || time.Since(heard) > 2*pingTimeout) {
			return err
		}
	}
	return nil
}
