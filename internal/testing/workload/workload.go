package workload

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A Part is one load machine's share of the keys: every Of-th depot and hot key,
// from Index on. So each machine uses all of the key space, and none shares a key.
type Part struct {
	Index int `json:"index"`
	Of    int `json:"of"`
}

// Whole is the only part of a load that comes from one machine.
var Whole = Part{Of: 1}

func (p Part) count(n int) int { return (n - p.Index + p.Of - 1) / p.Of }
func (p Part) nth(i int) int   { return i*p.Of + p.Index }

// A Workload is one part of the data, and what is known of it. It is safe for
// concurrent use.
type Workload struct {
	layout    Layout
	part      Part
	depots    []depot
	hot       []hotKey
	shared    sharedKeys
	undecided undecidedWrites

	mu         sync.Mutex
	violations Violations
}

type hotKey struct {
	mu sync.Mutex
	ledger
}

// Violations counts answers that no correct store could have given.
type Violations struct {
	Count    int
	Examples []string // The first few.
}

// New returns the workload for data that has just been preloaded.
func New(layout Layout, part Part) (*Workload, error) {
	if part.Index < 0 || part.Index >= part.Of || part.Of > min(layout.Depots, hotKeys) {
		return nil, fmt.Errorf("there is no part %d of %d", part.Index, part.Of)
	}
	w := &Workload{
		layout: layout, part: part,
		depots:    make([]depot, part.count(layout.Depots+layout.Ballast)),
		hot:       make([]hotKey, part.count(hotKeys)),
		undecided: undecidedWrites{of: map[item]map[version]bool{}},
	}
	w.shared.keys = min(sharedKeyCount, part.count(layout.Depots))
	for i := range w.depots {
		// Half the queues start with a delete, so live bytes are level from the start.
		w.depots[i].events.issued = version(2*liveEvents + i%2)
	}
	return w, nil
}

// Layout returns what the data is.
func (w *Workload) Layout() Layout { return w.layout }

// Violations returns those found so far.
func (w *Workload) Violations() Violations {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Violations{w.violations.Count, slices.Clone(w.violations.Examples)}
}

func (w *Workload) violation(op *Op, format string, args ...any) {
	const examples = 20
	w.mu.Lock()
	defer w.mu.Unlock()
	w.violations.Count++
	if len(w.violations.Examples) < examples {
		where := fmt.Sprintf("op %d on %s, due at %v: ", op.Request.Op, op.Request.Key, op.Due)
		w.violations.Examples = append(w.violations.Examples, where+fmt.Sprintf(format, args...))
	}
}

// A Class says which histogram an operation belongs in.
type Class uint8

const (
	Read Class = iota
	Write
	HotWrite
)

// An Op is one operation. The driver sends Request, and then calls Finish once.
type Op struct {
	Request wire.Request
	Class   Class
	Range   int // In the layout; the store may have split it since.
	Due     time.Duration

	check  func(*Workload, *Op, *wire.Response)
	depot  int  // Into Workload.depots.
	item   item // For a counter or a shared key, only slot is set.
	before ledger
	scan   scanView

	version, expected version
	rivals            window
	least             uint32 // Of a counter, before.
	shared            sharedOp

	room opRoom
}

// Finish checks the answer to op. The response sums up all attempts, and all
// pages of a scan: a refusal promises that nothing applied, and wire.Unknown
// stands for any other failure. The time is on the clock that Due was on, and
// must be read after the answer came.
func (w *Workload) Finish(op *Op, resp *wire.Response, at time.Duration) {
	op.shared.returned = at
	if resp.Code.Rejected() {
		w.violation(op, "a valid request was rejected: %s", resp.Detail)
	}
	op.check(w, op, resp)
}

func answered(resp *wire.Response) bool { return resp.Code <= wire.NotInteger }

// depotOp returns an operation that has yet to be given its key.
func (w *Workload) depotOp(depot int, kind wire.Op, check func(*Workload, *Op, *wire.Response)) *Op {
	op := newOp()
	op.Request.Op, op.Range, op.depot, op.check = kind, w.layout.rangeOf(w.part.nth(depot)), depot, check
	if kind.Writes() {
		op.Class = Write
	}
	return op
}

// on gives op its item, and that item's key.
func (op *Op) on(it item) *Op {
	op.item, op.Request.Key = it, it.appendKey(op.room.key[:0])
	return op
}

// lock locks the ledger of op's shipment or hot key.
func (w *Workload) lock(op *Op) (*ledger, *sync.Mutex) {
	if op.item.depot == hotDepot {
		h := &w.hot[int(op.item.slot)/w.part.Of]
		h.mu.Lock()
		return &h.ledger, &h.mu
	}
	d := &w.depots[op.depot]
	d.mu.Lock()
	return &d.shipments[op.item.slot], &d.mu
}
