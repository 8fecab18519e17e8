package control

import (
	"context"
	"log/slog"
	"testing"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/control/rpc"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
)

// A leader that is deposed with a split in its log cannot say whether it happened.
func TestASplitThatWasNotAcknowledgedIsCounted(t *testing.T) {
	c := New(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	if err := c.Assume(Identity{Cluster: 1, Node: 1, Token: 1}); err != nil {
		t.Fatal(err)
	}
	close(c.running)
	c.link.lost.Store(1) // There is no planner to wait for.
	whole := ranges.Founding(ranges.FirstRange, 1)
	c.atlas.Merge(ranges.Route{Desc: whole, Leader: 1, Term: 1})
	rpc.Handle(c.rpc, callCut, func(context.Context, []cut) (cutResult, error) {
		parts, err := whole.Split([]string{"m", "t"}, whole.ID+1)
		for _, part := range parts {
			c.atlas.Merge(ranges.Route{Desc: part})
		}
		return cutResult{obstacle: replica.ErrNotLeader.Error()}, err
	})
	if result, err := c.Split(t.Context(), []api.Key{"m", "t"}); err != nil || result.Created != 2 {
		t.Errorf("created %d: %v", result.Created, err)
	}
}
