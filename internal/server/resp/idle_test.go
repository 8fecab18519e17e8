package resp

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// Nothing counts that against the node's memory, and a pool has many idle connections.
func TestAnIdleConnectionDoesNotKeepItsLastCommand(t *testing.T) {
	sent := make(chan weak.Pointer[byte], 1)
	c := open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			sent <- weak.Make(&req.Value[0])
			return router.ErrNotApplied
		}
	}).dial()
	c.sendRaw(encode("SET", "a", strings.Repeat("v", wire.MaxValueBytes)))
	c.expect("-TRYAGAIN")
	for value, giveUp := <-sent, time.Now().Add(20*time.Second); value.Value() != nil; runtime.GC() {
		if time.Now().After(giveUp) {
			t.Fatal("the value is still in memory")
		}
	}
}
