package sim

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/store"
)

// loops are a process's, if it has several. Their turns then take time, and overlap: between two steps
// of one come those of others, messages, syncs, pauses and crashes.
type loops struct {
	idleLoops []*store.Loop
	turnOwed  bool // One fell due while none was idle.
}

func (p *process) openLoops() {
	n := p.c.profile.loops
	if p.c.sideBySide {
		n = 4
	}
	for i := range n {
		p.idleLoops = append(p.idleLoops, p.store.NewLoop(i, n))
	}
}

func (p *process) turn() {
	p.turnAt = forever
	switch {
	case p.c.sideBySide:
		p.turnEnded(p.turnSideBySide())
	case p.c.profile.loops == 0:
		p.turnEnded(p.store.Turn())
	case len(p.idleLoops) == 0:
		p.turnOwed = true
	default:
		l := p.idleLoops[0]
		p.idleLoops, p.turnOwed = p.idleLoops[1:], false
		l.Begin()
		p.step(l)
	}
}

func (p *process) step(l *store.Loop) {
	c := p.c
	if !l.Step() {
		p.idleLoops = append(p.idleLoops, l)
		p.turnEnded(l.End())
		if p.turnOwed {
			p.turnIn(0)
		}
		return
	}
	if len(p.idleLoops) < c.profile.loops-1 {
		c.count("loops-overlap")
	}
	took := p.lag()
	if c.noisy && c.chance(0.01) {
		took = c.between(ms, 30*ms) // Its thread loses its core.
	}
	p.when(took, func() { p.step(l) })
	p.inspect()
}

func (p *process) turnEnded(next clock.Time) {
	wait := min(next.Sub(p.Now()), time.Minute)
	p.turnAt = forever
	p.turnIn(max(wait*1000/time.Duration(1000+p.gainPPM/1000+1), 0) + 5*us)
	p.inspect()
}

// turnSideBySide gives each loop a goroutine for its steps.
func (p *process) turnSideBySide() (next clock.Time) {
	var running sync.WaitGroup
	var panicked atomic.Pointer[any]
	for _, l := range p.idleLoops {
		l.Begin()
	}
	for _, l := range p.idleLoops {
		running.Go(func() {
			defer func() {
				if r := recover(); r != nil {
					panicked.Store(&r)
				}
			}()
			for l.Step() {
			}
		})
	}
	running.Wait()
	if r := panicked.Load(); r != nil {
		panic(*r)
	}
	for _, l := range p.idleLoops {
		next = l.End()
	}
	return next
}

// Read implements store.Env.
func (p *process) Read(work func() error, done func()) {
	p.c.inShards.Lock()
	defer p.c.inShards.Unlock()
	p.Run(store.Read, work, done)
}

// later has f run once the store has returned.
func (p *process) later(f func()) {
	p.c.inShards.Lock()
	defer p.c.inShards.Unlock()
	p.afterTurn = append(p.afterTurn, f)
}
