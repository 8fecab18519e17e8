package router

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

// An attempt that is in flight at the deadline turns a refusal into "unknown".
func TestRefusedWriteIsNotResentAtTheLastMoment(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3)
	mustDo(t, r, increment("a"))
	c.Seen()
	c.Intercept(refuseAll(wire.Overloaded))
	_, done := begin(r, increment("a"), maxBackoff)
	<-done
	if attempts, _ := c.Seen(); len(attempts) > 1 {
		t.Fatalf("%d attempts", len(attempts))
	}
}
