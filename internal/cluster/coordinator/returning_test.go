package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestTheClusterIsNotEvenWhileADeadNodeIsAboutToReturn(t *testing.T) {
	r := newRig(t)
	r.must(r.Set(t.Context(), "dead-after", "5s"))
	r.join(4, "addr4")
	r.pass(10 * time.Second)
	if s := r.status(); !s.Even {
		t.Fatalf("with n4 dead and silent: %s", s.Uneven)
	}
	r.reports[4] = &report.Report{Node: 4, Run: 1}
	r.pass(time.Second)
	if s := r.status(); s.Even || !strings.Contains(s.Uneven, "n4") {
		t.Errorf("n4 reports again, and the cluster is called even (%v): %s", s.Even, s.Uneven)
	}
	r.pass(10 * time.Second)
	if s := r.status(); !s.Even {
		t.Errorf("n4 has not come back after all, and the cluster stays uneven: %s", s.Uneven)
	}
}
