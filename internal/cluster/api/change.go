package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A request to change a grant, a setting, a drain or the pause of moves can lie in a paused node for any time, long after its
// sender has given up. So it says how many such changes its sender knew of, and is Overtaken if there has been another.

// Announced is the outcome of a change that every node is told of.
type Announced struct {
	Unheard []ranges.NodeID `json:"unheard,omitempty"` // These did not answer, and get it when they are back.
}

type afterKey struct{}

// WithAfter returns a context for a change that may apply only while Status.Changes is this.
func WithAfter(ctx context.Context, changes uint64) context.Context {
	return context.WithValue(ctx, afterKey{}, changes)
}

// After returns what WithAfter has noted, if anything.
func After(ctx context.Context) (changes uint64, noted bool) {
	changes, noted = ctx.Value(afterKey{}).(uint64)
	return changes, noted
}

// change posts a request that Status.Changes counts. It sends an overtaken one again, since its caller evidently still wants it.
func (c *Client) change(ctx context.Context, path string, in, out any) error {
	for pause := time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := c.call(ctx, http.MethodPost, path+"?after="+number(c.changes.Load()), in, out)
		if CodeOf(err) != Overtaken || !clock.Sleep(ctx, rand.N(pause)) {
			return err
		}
		if _, err := c.Status(ctx); err != nil {
			return err
		}
	}
}
