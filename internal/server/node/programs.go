package node

import (
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/server/program"
	"github.com/drover-kv/drover/internal/server/resp"
)

// programNode implements program.Node.
type programNode struct{ *storeHost }

func (h *storeHost) newRunner() *program.Runner {
	return program.NewRunner(programNode{h}, resp.Interpret, h.budget.total/16)
}

func (n programNode) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	n.betweenRanges.Start(req, timeout, done)
}

func (n programNode) Submit(req *wire.Request, done func(wire.Response)) {
	n.store.Submit(req, done)
	n.loop.wake()
}

func (n programNode) SpanOf(key []byte) ranges.Span {
	if route, known := n.control.RouteOf(key); known {
		return route.Desc.Span
	}
	return ranges.Span{}
}

func (f *nativeFrontend) evaluate(s submission) {
	f.loop.open.Add(1) // A node that stops waits for those.
	f.programs.Run(&s.call.Request, func(resp wire.Response) {
		f.finish(s, resp, (*transport.Call).Reply)
		f.loop.open.Add(-1)
	})
}
