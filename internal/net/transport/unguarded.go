package transport

import (
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// This file serves nodes from before version.Guards. They do not know wire.Raw, and the scans of 0.5.0 show pages to anyone.

func (c *Conn) sendUnguarded(kind itemKind, req wire.Request, claim admission.Claim, w Waiter) error {
	if req.Op == wire.Scan && !req.Options.Has(wire.Raw) && c.runs >= version.V0_5 {
		w = &screen{w, wire.Request{Op: req.Op, Options: req.Options}}
	}
	req.Options.Flags &^= wire.Raw
	return c.send(kind, req.Append, claim, w)
}

// A screen waits for the answer to a scan.
type screen struct {
	Waiter
	scan wire.Request
}

func (s *screen) Answered(resp wire.Response) {
	s.scan.Screen(&resp, false)
	s.Waiter.Answered(resp)
}
