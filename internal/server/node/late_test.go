package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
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
