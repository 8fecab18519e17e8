package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

func TestARebuiltRangeTakesThePlaceOfAllThatItReplaces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var splits []string
		for i := range 3 * maxLeafEntries {
			splits = append(splits, fmt.Sprintf("k%04d", i))
		}
		c, r := start(t, 3, splits...)
		c.Rebuild(3)
		for _, key := range []string{splits[200], "a", splits[0], "z"} {
			mustDo(t, r, increment(key))
		}
	})
}

// rebuildAfterFirstWrite lets the first range apply a write, loses its answer, and replaces the range.
func rebuildAfterFirstWrite(c *routertest.Cluster) {
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		c.Intercept(nil)
		serve()
		c.Rebuild(3)
		call.Answer(wire.Response{Code: wire.Unknown})
		return true
	})
}

func TestAnUndecidedWriteIsNotSentToTheRangeThatReplacesItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		rebuildAfterFirstWrite(c)
		_, err := r.Do(t.Context(), increment("k"))
		wantOutcome(t, err, ErrUnknown)
		if got := mustDo(t, r, get("k")); string(got.Value) != "1" {
			t.Fatalf("one increment gave %q", got.Value)
		}
	})
}

func TestCommandsBehindAnUndecidedOneGoOnAtTheRebuiltRange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		rebuildAfterFirstWrite(c)
		for _, want := range []string{"unknown", "2"} {
			_, wait := pushIncrement(r, time.Minute)
			wantEnd(t, wait, want)
		}
	})
}
