package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// The stalled nodes answer heartbeats, so the third keeps hoping for an election.
func TestAWriteToAStalledMajorityIsRefusedBeforeItsDeadline(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.expectOutput("put k one", "put k: ok\n")
	last := s.operations[len(s.operations)-1].req
	s.run("stall n1\nstall n2\nput k two &\nwait 8s")
	for left := 100 * ms; left <= 2*time.Second; left += 100 * ms {
		p, req, got := s.node(3).process, last, wire.Unknown
		req.ID.Session++
		req.Since, req.Deadline = p.Now(), p.Now().Add(left)
		p.post(0, func() { p.store.Submit(&req, func(resp wire.Response) { got = resp.Code }) })
		s.runFor(left * 2 / 3)
		if got != wire.Unavailable {
			t.Errorf("with a third of its %v left, a write has %v", left, got)
		}
	}
	s.run("settle")
}
