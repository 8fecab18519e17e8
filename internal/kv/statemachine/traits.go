package statemachine

import (
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// Traits are what a leader must know of a request before it logs that. Finding them decodes a transaction.
type Traits uint8

const (
	Known            Traits = 1 << iota // Always set, so that the zero Traits are those not yet found.
	OnlyReads                           // It reads keys through the log, and changes none.
	CommitsElsewhere                    // It is a Decide that commits writes to other ranges.
	HasDate                             // Some wire.Options.Date is set.
)

// TraitsOf returns those of req.
func TraitsOf(req *wire.Request) Traits {
	t, steps := Known|OnlyReads, []wire.Step(nil)
	switch {
	case req.Op == wire.Decide:
		d, _ := intent.DecodeDecide(req.Value)
		steps = d.Part.Steps
		if len(d.Holds) > 0 {
			t = Known | CommitsElsewhere
		}
	case req.Op == wire.Prepare:
		steps = intent.PartOf(req.Op, req.Value).Part.Steps
	case req.Options.Date != 0:
		return Known | HasDate
	case req.Op != wire.OrderedGet:
		return Known
	}
	for i := range steps {
		if steps[i].Op != wire.Get {
			t &^= OnlyReads
		}
		if steps[i].Options.Date != 0 {
			t |= HasDate
		}
	}
	return t
}

// WithOptions returns a copy of a write, a Prepare or a Decide, in which change has replaced the options of each step.
func WithOptions(req *wire.Request, change func(wire.Options) wire.Options) *wire.Request {
	next := *req
	inSteps := func(steps []wire.Step) {
		for i := range steps {
			steps[i].Options = change(steps[i].Options)
		}
	}
	switch req.Op {
	case wire.Decide:
		d, _ := intent.DecodeDecide(req.Value)
		inSteps(d.Part.Steps)
		next.Value = d.Encode()
	case wire.Prepare:
		p, _ := intent.DecodePrepare(req.Value)
		inSteps(p.Part.Steps)
		next.Value = p.Encode()
	default:
		next.Options = change(req.Options)
	}
	return &next
}
