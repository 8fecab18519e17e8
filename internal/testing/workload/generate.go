package workload

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// Rates are operations a second.
type Rates struct {
	Writes float64 `json:"writes"` // Hot ones included.
	Hot    float64 `json:"hot"`
	Reads  float64 `json:"reads"`
}

// Total returns all operations a second.
func (r Rates) Total() float64 { return r.Writes + r.Reads }

// Times returns r scaled by f.
func (r Rates) Times(f float64) Rates { return Rates{r.Writes * f, r.Hot * f, r.Reads * f} }

// Validate checks that the rates can be offered.
func (r Rates) Validate() error {
	if r.Hot < 0 || r.Reads < 0 || r.Hot > r.Writes || r.Total() <= 0 {
		return errors.New("rates must be positive, and the hot writes are some of the writes")
	}
	return nil
}

// Where the traffic outside the hot range goes. What is left goes anywhere.
const (
	busyShare = 0.02 // To a few single keys.
	busyKeys  = 32

	spotShare = 0.30 // To stretches of neighbouring depots, which move.
	spots     = 16
	spotWidth = 0.0005 // The standard deviation, as a share of all depots.
	spotStay  = time.Minute

	smallShare = 0.9 // To the depots of small records, in place of all the above, if there are any.

	// All writers turn to the same shared key for about this many operations, so
	// that they overlap. Spread evenly they would almost never meet.
	sharedBurst = 8
)

// A Generator is one writer's stream of operations. Which keys it uses, and how,
// follows from the seed alone. It is not safe for concurrent use.
type Generator struct {
	w      *Workload
	writer int
	rng    *rand.Rand
	mix    []choice
	burst  time.Duration
}

// A choice is a kind of operation, and its share of them all.
type choice struct {
	share float64
	class Class
	begin func(*Generator, time.Duration) *Op
}

// Generator returns a stream with the mix of rates, which are those of all the
// part's writers together.
func (w *Workload) Generator(writer int, rates Rates) *Generator {
	// The hot writes are overwrites, so they come out of the overwrites' 80%.
	cold := rates.Writes - rates.Hot
	shared := min(max(rates.Writes/100, 100), cold/10)
	sharedReads := min(shared, rates.Reads/10)
	others := min(rates.Writes/5, cold-shared)
	reads := rates.Reads - sharedReads
	g := &Generator{
		w: w, writer: writer,
		rng:   rand.New(rand.NewPCG(w.layout.Seed, uint64(w.part.Index)<<32|uint64(writer))),
		burst: time.Duration(sharedBurst * float64(time.Second) / max(1, shared+sharedReads)),
		mix: []choice{
			{reads * 0.98, Read, (*Generator).get},
			{rates.Hot, HotWrite, (*Generator).hotWrite},
			{cold - shared - others, Write, (*Generator).overwrite},
			{others / 2, Write, (*Generator).conditional},
			{others / 2, Write, (*Generator).insertOrDelete},
			{reads * 0.02, Read, (*Generator).scan},
			{shared, Write, (*Generator).sharedWrite},
			{sharedReads, Read, (*Generator).sharedGet},
		},
	}
	for i := range g.mix {
		g.mix[i].share /= rates.Total()
	}
	return g
}

// Next begins an operation. It must not be sent before it is due.
func (g *Generator) Next(due time.Duration) *Op {
	op := g.choose().begin(g, due)
	op.Due = due
	return op
}

// Skip is Next for an operation that will never be sent. It begins nothing.
func (g *Generator) Skip() Class { return g.choose().class }

func (g *Generator) choose() choice {
	for {
		u := g.rng.Float64()
		for _, c := range g.mix {
			u -= c.share
			if u < 0 {
				return c
			}
		}
	}
}

// place picks a depot and one of its shipments.
func (g *Generator) place(due time.Duration) (depot, shipment int) {
	depots, seed := g.w.part.count(g.w.layout.Depots), g.w.layout.Seed
	small := g.w.part.count(g.w.layout.Small)
	switch u := g.rng.Float64(); {
	case small > 0 && u < smallShare:
		return g.rng.IntN(small), g.rng.IntN(shipments)
	case small > 0:
		return small + g.rng.IntN(depots-small), g.rng.IntN(shipments)
	case u < busyShare:
		n := noiseOf(seed, 1<<63, g.rng.Uint64N(busyKeys))
		return int(n.fraction()*float64(depots)) % depots, int(n.next() % shipments)
	case u < busyShare+spotShare:
		spot := g.rng.IntN(spots)
		stay := (due + spotStay*time.Duration(spot)/spots) / spotStay
		n := noiseOf(seed, 1<<62|uint64(spot), uint64(stay))
		at := 1 + n.fraction() + g.rng.NormFloat64()*spotWidth
		return int(at*float64(depots)) % depots, g.rng.IntN(shipments)
	}
	return g.rng.IntN(depots), g.rng.IntN(shipments)
}

func (g *Generator) get(due time.Duration) *Op {
	depot, n := g.place(due)
	switch g.rng.IntN(10) {
	case 0:
		return g.w.useCounter(depot, n%counters, wire.Get)
	case 1:
		return g.w.getEvent(depot, g.rng.Uint32N(liveEvents+3))
	}
	return g.w.getRecord(g.w.shipmentOp(depot, n, wire.Get))
}

func (g *Generator) scan(due time.Duration) *Op {
	depot, n := g.place(due)
	if g.rng.IntN(2) == 0 {
		return g.w.scanEvents(depot)
	}
	return g.w.scanShipments(depot, n)
}

func (g *Generator) hotWrite(time.Duration) *Op {
	return g.w.putRecord(g.w.hotOp(g.rng.IntN(len(g.w.hot)), wire.Put), false)
}

func (g *Generator) overwrite(due time.Duration) *Op {
	depot, n := g.place(due)
	return g.w.putRecord(g.w.shipmentOp(depot, n, wire.Put), false)
}

func (g *Generator) conditional(due time.Duration) *Op {
	depot, n := g.place(due)
	switch u := g.rng.IntN(20); {
	case u < 10:
		return g.w.useCounter(depot, n%counters, wire.Increment)
	case u == 10:
		return g.w.putRecord(g.w.shipmentOp(depot, n, wire.PutIfAbsent), false)
	case u == 11:
		return g.w.putRecord(g.w.shipmentOp(depot, n, wire.PutIfPresent), false)
	default:
		return g.w.putRecord(g.w.shipmentOp(depot, n, wire.CompareAndSet), u == 12)
	}
}

func (g *Generator) insertOrDelete(due time.Duration) *Op {
	depot, _ := g.place(due)
	return g.w.turnQueue(depot)
}

var sharedWrites = []wire.Op{
	wire.Put, wire.Put, wire.Put, wire.CompareAndSet, wire.CompareAndSet, wire.Increment, wire.Increment,
	wire.PutIfAbsent, wire.PutIfPresent, wire.Delete, wire.DeleteIfPresent,
}

func (g *Generator) sharedWrite(due time.Duration) *Op {
	return g.w.UseShared(g.sharedKey(due), g.writer, sharedWrites[g.rng.IntN(len(sharedWrites))], due)
}

func (g *Generator) sharedGet(due time.Duration) *Op {
	return g.w.UseShared(g.sharedKey(due), g.writer, wire.Get, due)
}

// sharedKey visits every key in turn, in long strides.
func (g *Generator) sharedKey(due time.Duration) int {
	const stride = 7919 // A prime above sharedKeyCount.
	return int(due/g.burst) * stride % g.w.shared.keys
}
