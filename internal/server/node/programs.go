package node

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/server/messages"
	"github.com/drover-kv/drover/internal/server/program"
)

// programNode implements program.Node.
type programNode struct{ *storeHost }

func (h *storeHost) newRunner() *program.Runner {
	r := program.NewRunner(programNode{h}, messages.WithRelays(h.audience.Interpret), h.budget.total/16)
	r.DateError = h.dateError
	return r
}

func (n programNode) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	req.Options.Flags |= wire.Raw
	n.routerFor(req.Op).Start(req, timeout, done)
}

func (n programNode) Guess(key []byte, fromDisk bool) (value []byte, found, known bool) {
	route, routed := n.control.RouteOf(key)
	if !routed {
		return nil, false, false
	}
	req := &wire.Request{Op: wire.Get, Range: route.Desc.ID, Key: key}
	resp, _, lookup := n.store.Peek(req, nil, clock.Now())
	known = lookup == replica.Answered
	if lookup == replica.Uncached && fromDisk {
		resp, known = n.fetchSoon(req)
	}
	return resp.Value, resp.Code == wire.OK, known
}

// A guess waits so long for the disk at most, and so many may wait for it at once. Beyond that a program makes an ordinary read, which can set it aside.
const maxGuessWait, maxDiskGuesses = 10 * time.Millisecond, 8

func (n programNode) fetchSoon(req *wire.Request) (_ wire.Response, known bool) {
	if n.diskGuesses.Add(1) > maxDiskGuesses {
		n.diskGuesses.Add(-1)
		return wire.Response{}, false
	}
	answer := make(chan wire.Response, 1)
	go func() {
		defer close(answer)
		defer n.diskGuesses.Add(-1)
		if resp, _, lookup, err := n.store.Fetch(req, nil); err == nil && lookup == replica.Answered { // The read will meet any error again.
			answer <- resp
		}
	}()
	select {
	case resp, known := <-answer:
		return resp, known
	case <-time.After(maxGuessWait):
		return wire.Response{}, false
	}
}

func (n programNode) Submit(req *wire.Request, done func(wire.Response)) {
	n.store.Submit(req, done)
	n.loop.wake()
}

func (n programNode) Agreed(own clock.Time) clock.Time { return n.anyLoop.Agreed(own) }

func (n programNode) ClusterVersion() version.Version { return n.control.ClusterVersion() }

func (n programNode) Margin(now clock.Time) time.Duration { return n.anyLoop.Margin(now) }

func (n programNode) SpanOf(key []byte) ranges.Span {
	if route, known := n.control.RouteOf(key); known {
		return route.Desc.Span
	}
	return ranges.Span{}
}

// evaluate runs a program, unless the store turns it away as it would any write. A run that fails
// says nothing of who leads, so its client would otherwise come back to a leader that has been deposed.
func (f *nativeFrontend) evaluate(s submission) {
	f.loop.open.Add(1) // A node that stops waits for those.
	req, reply := &s.call.Request, func(resp wire.Response) {
		f.loop.finish(s, resp, (*transport.Call).Reply)
		f.loop.open.Add(-1)
	}
	if req.Forward || f.serves(req.Range, clock.Now()) {
		f.programs.Run(req, reply)
		return
	}
	probe := wire.AskClock(req.Range, req.Key)
	probe.Since, probe.Deadline = req.Since, req.Deadline
	f.loop.store.Submit(&probe, func(resp wire.Response) {
		switch resp.Code {
		case wire.NotLeader, wire.Unavailable: // Any other refusal of a write bears on its earlier attempts, which only its Commit can tell.
			go reply(resp)
		default:
			go f.programs.Run(req, reply)
		}
	})
	f.loop.wake()
}
