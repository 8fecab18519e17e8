package coordinator

import (
	"context"
	"encoding/json"
	"maps"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// A ledger counts the cluster's moves. Nodes report running totals, and the
// ledger keeps the last that it counted from each. So a new planner that starts
// from an older copy catches up, and counts no move twice.
type ledger struct {
	Total   report.Tally
	Counted map[ranges.NodeID]counted

	saved report.Tally
}

type counted struct {
	Run report.Run
	report.Tally
}

// enter counts the moves that a node has ended since its last report.
func (l *ledger) enter(node ranges.NodeID, run report.Run, t report.Tally) {
	last := l.Counted[node]
	if last.Run != run {
		last = counted{}
	}
	if t.Done+t.Abandoned <= last.Done+last.Abandoned {
		return
	}
	l.Total.Done += t.Done - last.Done
	l.Total.Abandoned += t.Abandoned - last.Abandoned
	if l.Counted == nil {
		l.Counted = map[ranges.NodeID]counted{}
	}
	l.Counted[node] = counted{run, t}
}

// saveLedger writes the ledger if it has changed. After a failure, the next
// call does.
func (c *Coordinator) saveLedger(ctx context.Context) {
	c.mu.Lock()
	total := c.ledger.Total
	var value []byte
	if total != c.ledger.saved {
		maps.DeleteFunc(c.ledger.Counted, func(id ranges.NodeID, _ counted) bool { return c.nodes[id] == nil })
		value, _ = json.Marshal(c.ledger) // Numbers always encode.
	}
	c.mu.Unlock()
	if value == nil {
		return
	}
	if _, err := c.system.do(ctx, wire.Request{Op: wire.Put, Key: []byte(ledgerKey), Value: value}); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.ledger.saved = total
	}
}
