package node

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
)

// refusalShownFor is how long the status goes on naming the reason for a refusal.
const refusalShownFor = 5 * time.Second

// An overload tells operators what the node's ledger does.
type overload struct {
	refused *prometheus.CounterVec
	latest  atomic.Pointer[refusal]
}

type refusal struct {
	why wire.Shortage
	at  time.Duration // See sinceStart.
}

func newOverload(registry prometheus.Registerer) *overload {
	o := &overload{refused: promauto.With(registry).NewCounterVec(
		prometheus.CounterOpts{Name: "drover_overloaded_total", Help: "Attempts that were refused as overload, by what was short."}, []string{"reason"})}
	for _, label := range wire.ShortageLabels {
		o.refused.WithLabelValues(label)
	}
	return o
}

func (o *overload) note(why wire.Shortage, now time.Duration) {
	o.refused.WithLabelValues(cmp.Or(wire.ShortageLabels[why], "other")).Inc()
	if why != "" {
		o.latest.Store(&refusal{why, now})
	}
}

// warning returns what the status says of an overload, if there is one. credit is transport.Server.Credit.
func (o *overload) warning(credit [admission.Kinds]float64, now time.Duration) string {
	if r := o.latest.Load(); r != nil && now-r.at < refusalShownFor {
		return fmt.Sprintf("it is overloaded, and refuses requests because %s", r.why)
	}
	for kind, share := range credit {
		if share < 0.5 {
			return fmt.Sprintf("it is overloaded, and slows its clients because most %v are late", admission.Kind(kind))
		}
	}
	return ""
}

// room connects the node's ledger to the store, the loops and the meters.
func (h *storeHost) room() transport.Room {
	return transport.Room{
		LargeBytes: h.budget.largeCalls(), Sessions: h.store.SessionGap,
		Load: func() admission.Load {
			strain := h.loop.Strain()
			return admission.Load{Distance: h.store.Distance(), Lag: strain.Lag, BusyLoops: strain.Busy * float64(len(h.loop.turns)), Cores: cores.Usable()}
		},
		Refused: func(why wire.Shortage) {
			h.meter.countUnserved(wire.Overloaded)
			h.meter.overload.note(why, sinceStart())
		},
	}
}
