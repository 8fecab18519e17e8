package sim

import (
	"iter"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/confirm"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// An asker is a client that confirms the answer to a read itself. It is as lucky as can be, which is the worst for safety:
// it hears every node both when it sends the read and when that is answered, whatever has become of them and of the network.
type asker struct {
	whenSent standing
	words    map[ranges.NodeID]wire.Supports
	clocks   map[ranges.NodeID]clock.Time // When it sent the read.
}

func (c *cluster) newAsker(req *wire.Request) *asker {
	a := &asker{whenSent: c.standingFor(req), words: map[ranges.NodeID]wire.Supports{}, clocks: map[ranges.NodeID]clock.Time{}}
	for _, n := range c.nodes {
		a.words[n.id], a.clocks[n.id] = *c.supportsOf(n.id), n.Now()
	}
	return a
}

// supportsOf returns what a node would answer now, if it were asked whom it supports.
func (c *cluster) supportsOf(id ranges.NodeID) *wire.Supports {
	if p := c.node(id).process; p != nil {
		return p.store.Confirmer().Given()
	}
	return new(wire.Supports)
}

// serve does what a node does with a client's request. by is nil unless its client confirms the answer.
func (p *process) serve(req *wire.Request, by *asker, readTime time.Duration, reply func(wire.Response)) {
	judge := p.c.expectAnswer(p, req, by)
	p.charge(readWork)
	r := &servedRead{process: p, req: req, by: by, lasting: readTime, answer: func(resp wire.Response) {
		judge(&resp)
		reply(resp)
	}}
	if req.Op.Writes() {
		r.submit()
	} else {
		req.Arrival = wire.Arrival{At: p.Now(), Mark: p.store.Confirmer().Mark()}
		r.peek()
	}
}

// A servedRead takes the ways of package node's readPath.
type servedRead struct {
	*process
	req     *wire.Request
	by      *asker
	named   wire.Basis
	horizon liveness.Judged // Of its latest answer.
	heard   bool            // Its followers had spoken before that was made.
	lasting time.Duration   // See aside.
	answer  func(wire.Response)
}

func (r *servedRead) takesBasis(b *confirm.Basis) bool {
	return r.by != nil && b.Name(&r.named, r.horizon)
}

func (r *servedRead) withinHorizon() bool {
	return r.heard || r.store.Confirmer().Within(r.horizon, r.Now())
}

// answerTentatively also does the asker's part.
func (r *servedRead) answerTentatively(resp wire.Response) {
	confirms := func(f wire.Support) bool {
		return (r.by.words[f.Node].Confirm(r.id, f.Epoch) || r.c.supportsOf(f.Node).Confirm(r.id, f.Epoch)) && r.named.InTime(f.Node, r.by.clocks[f.Node])
	}
	if r.named.Met(confirms) {
		r.c.count("asker-confirms")
		r.answer(resp)
	} else {
		r.c.count("asker-rejects")
		r.answer(wire.Response{Code: wire.Locked})
	}
}

func (r *servedRead) submit() {
	r.charge(proposalWork - readWork)
	r.store.Submit(r.req, func(resp wire.Response) { r.later(func() { r.answer(resp) }) })
}

func (r *servedRead) peek() {
	var (
		resp   wire.Response
		basis  *confirm.Basis
		lookup replica.Lookup
	)
	r.horizon = r.store.Confirmer().Horizon(r.req.Arrival.At)
	r.aside(func() { resp, basis, lookup = r.store.Peek(r.req, make([]byte, 0, 1024), r.req.Arrival.At) }, func(overtaken bool) {
		switch {
		case lookup == replica.Declined || !basis.Current():
			r.decline(overtaken)
		case r.takesBasis(basis) && lookup == replica.Answered:
			r.answerTentatively(resp)
		case r.takesBasis(basis):
			r.fetch()
		case lookup == replica.Uncached:
			r.hold(basis, r.fetch)
		default:
			r.hold(basis, func() {
				if r.store.Confirmer().Within(r.horizon, r.Now()) {
					r.answer(resp)
				} else {
					r.fetch()
				}
			})
		}
	})
}

func (r *servedRead) fetch() {
	var (
		resp   wire.Response
		basis  *confirm.Basis
		lookup replica.Lookup
		err    error
	)
	r.horizon = r.store.Confirmer().Horizon(r.Now())
	r.aside(func() { resp, basis, lookup, err = r.store.Fetch(r.req, nil) }, func(overtaken bool) {
		switch {
		case r.failed(err):
		case lookup == replica.Declined || !basis.Current():
			r.decline(overtaken)
		case basis.Confirmed(r.req.Arrival.Mark) && r.withinHorizon():
			r.answer(resp)
		case r.takesBasis(basis):
			r.answerTentatively(resp)
		default:
			r.hold(basis, r.fetch)
		}
	})
}

func (r *servedRead) decline(overtaken bool) {
	if overtaken {
		r.c.count("read-overtaken")
	}
	r.submit()
}

// hold calls then once basis has been confirmed.
func (r *servedRead) hold(basis *confirm.Basis, then func()) {
	r.store.Confirmer().Hold(holder(func(confirmed bool) {
		r.later(func() {
			if confirmed {
				r.c.count("held-read")
				r.heard = true
				then()
			} else {
				r.c.count("held-read-given-up")
				r.submit()
				r.turnIn(r.lag())
			}
		})
	}), confirm.Claim{Basis: basis, Mark: r.req.Arrival.Mark})
	r.turnIn(r.lag())
}

type holder func(confirmed bool)

func (h holder) Release(_ int, confirmed bool) { h(confirmed) }

// aside calls read as another goroutine would. If the read is lasting, the loop runs for that long between the
// store's first look and the engine's first read. A coroutine does that without giving up determinism.
func (r *servedRead) aside(read func(), then func(overtaken bool)) {
	if r.lasting == 0 {
		read()
		then(false)
		return
	}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		r.engine.suspend = func() { yield(struct{}{}) }
		read()
	})
	r.c.coroutines = append(r.c.coroutines, stop)
	_, suspended := resume()
	r.engine.suspend = nil
	if !suspended {
		then(false)
		return
	}
	lasting := r.lasting
	r.lasting = 0
	r.post(lasting, func() {
		resume()
		then(true)
	})
}
