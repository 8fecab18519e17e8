package sim

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// The leader can commit nothing, and holds its writes for a receipt. At each review it tries
// again to drop a commit record, and that call goes to the head of its queue.
func TestAWriteThatIsOvertakenIsStillRefusedInTime(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.run("split m\nput k v ttl=5m\ncommit a:>1 n:>1\nwait 20ms\ndrop type=App range=r2\nkill n3\nwait 1700ms")
	p, got := s.node(1).process, []wire.Code{}
	put := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("b"), ID: wire.WriteID{Session: 1, Seq: 1}, Deadline: clock.Never}
	p.post(0, func() { p.store.Submit(&put, func(resp wire.Response) { got = append(got, resp.Code) }) })
	s.run("wait 400ms")
	if len(got) != 0 {
		t.Fatalf("the write was not held, but has %v", got)
	}
	s.run("wait 200ms")
	if len(got) != 1 || got[0] != wire.Unavailable {
		t.Errorf("after 600 ms, the write has %v", got)
	}
	s.run("settle")
}
