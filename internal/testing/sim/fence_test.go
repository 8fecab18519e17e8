package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// Random disasters seldom or never reach the states in this file.

func TestAProbeWaitsForAMajority(t *testing.T) {
	s := newScript(t, plainProfile(3))
	leader := s.node(1).process
	s.run("hold from=n1 range=r2")
	probe, err := leader.store.StartProbe(ranges.FirstRange)
	must(err)
	s.run("wait 500ms")
	if _, err := leader.store.Probed(ranges.FirstRange, probe); !errors.Is(err, replica.ErrBusy) {
		t.Errorf("a probe that no follower has seen ends with %v", err)
	}
	s.run("pass\nrelease\nwait 500ms")
	if _, err := leader.store.Probed(ranges.FirstRange, probe); err != nil {
		t.Errorf("a probe that has committed ends with %v", err)
	}
}

func TestAPartThatIsBornAmongFencedKeysNeverRuns(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.run("hold to=n3\nsplit m\nwait 2s")
	lagging := s.node(3).process.store
	lagging.Fence(ranges.Fence{Recovery: 1, Spans: ranges.Spans{{Start: "m"}}})
	s.run("pass\nrelease\nwait 2s")
	whole, _ := lagging.Status(ranges.FirstRange)
	if stats := lagging.Stats(); whole.Desc.Span.End != "m" || stats.Replicas != 2 || stats.Aside != 1 {
		t.Errorf("n3 has %v, and %+v", whole.Desc, stats)
	}
}

// A drain goes by these counts, and the replica may be the last copy if the rebuilt range is lost.
func TestAReplicaThatIsSetAsideIsReported(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.startControlPlane(time.Hour, true)
	s.run("wait 2s\nhold to=n3\nsplit m\nwait 2s")
	p := s.node(3).process
	p.store.Fence(ranges.Fence{Recovery: 1, Spans: ranges.Spans{{Start: "m"}}})
	s.run("pass\nrelease\nwait 3s")
	if counts := p.control.Draft(0).Counts; counts.Replicas != 2 || counts.Garbage != 1 {
		t.Errorf("n3 has %+v, and reports %+v", p.store.Stats(), counts)
	}
}
