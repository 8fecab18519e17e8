package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const directInterval = 50 * time.Millisecond

// readDirectly keeps asking one node for keys, whoever leads them. A real client
// soon learns to avoid a deposed leader or a removed replica, and so would
// rarely catch one answering.
func (l *load) readDirectly(ctx context.Context, at slot) {
	for clock.Sleep(ctx, directInterval) {
		conn, err := transport.Dial(ctx, l.world.nodes[at].Listen, nil, transport.Identity{})
		if err != nil {
			continue
		}
		for err == nil && clock.Sleep(ctx, directInterval) {
			err = l.readSome(conn)
		}
		conn.Close()
	}
}

func (l *load) readSome(conn *transport.Conn) error {
	all := l.world.trace.latest()
	for range 8 {
		key := []byte(register(rand.IntN(registers)))
		for _, d := range all {
			if d.ID == ranges.SystemRange || !d.Span.Contains(key) {
				continue
			}
			req := &wire.Request{Op: wire.Get, Range: d.ID, Key: key}
			read := &directRead{load: l, node: conn.Remote().Node, id: d.ID, op: lincheck.Begin(maxPerKey, req, l.world.now())}
			if err := conn.Send(req, clock.Now().Add(requestTimeout), read); err != nil {
				return err
			}
		}
	}
	return nil
}

// A refusal of a direct read says who the replica thinks is its range's leader.
type refusal struct {
	node, leader ranges.NodeID
	id           ranges.RangeID
	call, end    time.Duration
}

type directRead struct {
	load *load
	node ranges.NodeID
	id   ranges.RangeID
	op   lincheck.Op
}

func (d *directRead) Unanswered() {}

func (d *directRead) Answered(resp wire.Response) {
	d.op.Finish(&resp, d.load.world.now())
	if resp.Route != nil && (resp.Code == wire.NotLeader || resp.Code == wire.Unavailable) {
		d.load.mu.Lock()
		defer d.load.mu.Unlock()
		d.load.refusals = append(d.load.refusals, refusal{d.node, resp.Route.Leader, d.id, d.op.Call, d.op.Return})
		return
	}
	if d.op.Outcome != lincheck.Answered {
		return
	}
	d.op.Got = shorten(d.op.Got)
	d.load.record.Add(d.op)
	d.load.mu.Lock()
	defer d.load.mu.Unlock()
	d.load.served = append(d.load.served, served{d.node, d.id, d.op.Call, d.op.Return})
}
