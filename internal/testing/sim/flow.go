package sim

import (
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

// bytesPerChunk is how much simulated data pays for one chunk. Simulated ranges are
// tiny, and at their true size no pace would ever hold one up.
const bytesPerChunk = 256

// pacing drives the shipped flow control of one process, as package snapshot does.
type pacing struct {
	flow   *flow.Control
	meter  pace.Meter
	served time.Duration // How long clients' requests have spent in the process.
}

// wallClock is the time that the pace goes by.
func (c *cluster) wallClock() time.Time { return time.Unix(0, int64(c.now)) }

func (p *process) startPacing() {
	p.flow = flow.New(p.c.wallClock())
	p.flow.SetRate(p.moveRate)
	p.keepPace()
}

func (p *process) keepPace() {
	p.when(pace.Period, func() {
		p.regulate(func() {
			w := pace.Window{Delays: p.meter.Take(), Health: engine.Health{Stalled: p.clogged}}
			if voters := p.flow.Voters(); len(voters) > 0 {
				w.Lateness = p.store.Lateness(voters)
			}
			p.flow.EndWindow(p.c.wallClock(), w, p.served)
		})
		p.keepPace()
	})
}

// regulate runs f, which may use the flow control, and gives that the time.
func (p *process) regulate(f func()) {
	p.flow.Advance(p.c.wallClock())
	f()
	p.meetClaims()
}

func (p *process) meetClaims() {
	if wait := p.flow.Advance(p.c.wallClock()); wait > 0 {
		p.when(wait, p.meetClaims)
	}
}

// spend runs then once b grants a unit.
func (p *process) spend(b *flow.Budget, o wire.Offer, then func()) {
	p.regulate(func() { b.Claim(o.Priority, p.flow.Patience(o), func() { p.when(0, then) }) })
}

// room returns the state of the node's disk. Simulated data is too small to change it.
func (n *node) room() ranges.Room {
	room := ranges.Room{Free: 8 << 30, Margin: 1 << 30, Reserve: 256 << 20}
	switch {
	case n.full && n.lowReserve && n.deep:
		room.Free = 90 << 20
	case n.full && n.lowReserve:
		room.Free = 100 << 20
	case n.full:
		room.Free = 200 << 20
	case n.nearlyFull && n.spareBytes != 0:
		room.Free = room.Reserve + n.spareBytes
	case n.nearlyFull:
		room.Free = 900 << 20
	}
	return room
}

// nearlyFill leaves a disk with room for writes and repairs, but not for balancing.
func nearlyFill(n *node) func() {
	n.nearlyFull = true
	return func() { n.nearlyFull = false }
}

// slowMoves has a node's snapshots take seconds.
func slowMoves(n *node) func() {
	return n.limitMoves(oneOf[int64](n.c.dice, 1, 4, 16) * flow.ChunkBytes)
}

// crawlingMoves has a node's paced snapshots outlast the other faults, as those of real ranges do.
func crawlingMoves(n *node) func() { return n.limitMoves(flow.ChunkBytes / 8) }

func (n *node) limitMoves(bytesPerS int64) (lift func()) {
	set := func(rate int64) {
		n.moveRate = rate
		if p := n.process; p != nil {
			p.when(0, func() { p.regulate(func() { p.flow.SetRate(n.moveRate) }) })
		}
	}
	set(bytesPerS)
	return func() { set(0) }
}
