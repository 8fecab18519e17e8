package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A write with that stamp could be refused as forgotten by the next leader, and end as unknown.
func TestALeaderThatWakesFromAFreezeDoesNotTellAnOldClock(t *testing.T) {
	s := newStampedScript(t)
	s.run("put x 1\nwait 3s\nfreeze n1\nisolate n1\nput x 2\nwait 10s\nresume n1")
	got := wire.Response{}
	s.newClient().askClock(ranges.FirstRange, []byte("x"), s.node(1), false, func(resp wire.Response) { got = resp })
	s.runFor(2 * time.Second)
	if got.Code.Final() {
		t.Errorf("got %+v", got)
	}
}
