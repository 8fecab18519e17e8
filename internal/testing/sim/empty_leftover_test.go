package sim

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// n2 misses a split, and so keeps a leftover, from before any key of the right part was written.
func TestRecoverTakesALeftoverWithoutTheKeysForNoCopy(t *testing.T) {
	s := newScript(t, plainProfile(5))
	s.startControlPlane(time.Hour, true)
	s.run(`put a old
		wait 2s
		crash n2
		split m
		wait 2s
		move r2 from=n2 to=n4
		wait 5s
		put x new
		wait 2s`)
	report := s.recoverWithout(func() { s.run("start n2\nlearn r2 n2\nwait 2s") }, 1, 3)
	if spans := report.Spans; len(spans) != 2 || spans[1].Remedy != api.Emptied || !spans[1].EmptyLeftover || report.Emptied != 1 || report.Rebuilt != 1 {
		t.Errorf("%d spans were rebuilt and %d emptied: %+v", report.Rebuilt, report.Emptied, spans)
	}
}
