package sim

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// submitPut gives n1 a put that no client retries or gives up, and returns where its answers collect.
// The history lacks it, so the script cannot settle afterwards.
func (s *script) submitPut() *[]wire.Code {
	p, got := s.node(1).process, new([]wire.Code)
	put := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("b"), ID: wire.WriteID{Session: 1, Seq: 1}, Deadline: clock.Never}
	p.post(0, func() { p.store.Submit(&put, func(resp wire.Response) { *got = append(*got, resp.Code) }) })
	return got
}

// The leader can commit nothing, and holds its writes for a receipt. At each review it tries
// again to drop a commit record, and that call goes to the head of its queue.
func TestAWriteThatIsOvertakenIsStillRefusedInTime(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.run("split m\nput k v ttl=5m\ncommit a:>1 n:>1\nwait 20ms\nstall n2\nkill n3\nwait 1s\nfreeze n1\nwait 700ms\nresume n1\nwait 2300ms")
	got := s.submitPut()
	s.run("wait 400ms")
	if len(*got) != 0 {
		t.Fatalf("the write was not held, but has %v", *got)
	}
	s.run("wait 200ms")
	if !slices.Equal(*got, []wire.Code{wire.Unavailable}) {
		t.Errorf("after 600 ms, the write has %v", *got)
	}
}

// A voter has restarted, and may have missed a freeze, so the leader commits an entry for receipts before the next write.
func TestAWriteOutwaitsASlowReceipt(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.run("put k v ttl=5m\nwait 1s\nkill n3\nstart n3\nwait 2s\nlag type=AppResp by=600ms")
	got := s.submitPut()
	s.run("wait 2s")
	if !slices.Equal(*got, []wire.Code{wire.OK}) {
		t.Errorf("the write has %v", *got)
	}
}
