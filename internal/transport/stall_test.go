package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/wire"
)

func TestStalledAndIdleClientsAreDropped(t *testing.T) {
	for sent, limit := range map[string]time.Duration{
		"":                     idleTicks * stallTick,
		"\x00\x01\x00\x000000": 2 * stallTick, // A header, and no body.
	} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go serveClient(t.Context(), ours, echo)
			began := time.Now()
			io.WriteString(theirs, sent)
			io.Copy(io.Discard, theirs)
			if held := time.Since(began); held != limit {
				t.Errorf("after %q, the connection was kept for %v, not %v", sent, held, limit)
			}
		})
	}
}

func TestOnlyNodesExceedALanesLimit(t *testing.T) {
	s, _ := listen(t, nil)
	for role, admitted := range map[string]bool{"": false, "admin": false, roleNode: true} {
		if err := s.admit(wire.Hello{Lane: wire.LaneControl}, maxConnsPerLane+1, Principal{Role: role}, nil); (err == nil) != admitted {
			t.Errorf("%q: %v", role, err)
		}
	}
}
