package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
)

func TestACallIsLateSoonerWhenAllPeersAreNear(t *testing.T) {
	m, distance := newMeter(prometheus.NewRegistry()), time.Millisecond
	totals := m.servedTotals(func() time.Duration { return distance })
	want := func(writes admission.Cost, why string) {
		t.Helper()
		if _, late := totals(); late != writes*admission.WriteCost {
			t.Errorf("%s, the late calls cost %d", why, late)
		}
	}
	m.served(wire.Put, wire.OK, 150*time.Millisecond)
	want(1, "after one slow write")
	distance = 120 * time.Millisecond
	want(1, "when a far peer has appeared")
	m.served(wire.Put, wire.OK, 150*time.Millisecond)
	want(1, "after a write that was only far away")
	m.served(wire.Put, wire.OK, 300*time.Millisecond)
	want(2, "after one that was late even so")
}

func TestCallsThatTheLoopLeavesWaitingCountAsLate(t *testing.T) {
	in := &inbox{limit: 1 << 20}
	served := in.countingOverdue(func() (all, late admission.Cost) { return 5, 1 })
	for _, step := range []struct {
		waited    time.Duration
		all, late admission.Cost
	}{{-time.Hour, 5, 1}, {2 * admission.Late, 5 + admission.WriteCost, 1 + admission.WriteCost}} {
		in.admit([]submission{{call: new(transport.Call), arrived: sinceStart() - step.waited}})
		served()
		in.take(true)
		if all, late := served(); all != step.all || late != step.late {
			t.Errorf("after a wait of %v, %d of %d is late", step.waited, late, all)
		}
	}
}
