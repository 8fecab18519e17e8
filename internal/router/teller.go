package router

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// refusalsPerAnswer lets all of the excess be refused at once, up to three
	// times the load that is served.
	refusalsPerAnswer = 2

	// Without any answers, so many refusals are still free: at first, and each tick.
	freeRefusals = 1 << 14
	freePerTick  = 100
	tellerTick   = 10 * time.Millisecond

	// maxWithheld bounds the memory of refusals that wait, at some 100 bytes each.
	maxWithheld = 1 << 21
)

// A teller tells callers that overload has ended their calls. Many will try again, and
// if that were free the retries would take all the process's time. Its answers would
// then lie unread, which looks like more overload, and it would never recover.
//
// So answers pay for refusals. One that finds no credit is withheld until there is
// some, or for half of the call's patience. The call is over either way, and was not
// applied; its caller just spends time, and no CPU, in finding that out.
//
// Invariant: while any is withheld, or credit is short, run is running or about to.
type teller struct {
	credit  atomic.Int64
	running atomic.Bool

	mu       sync.Mutex
	withheld withheld
}

// A notice is a refusal that its caller has yet to hear of.
type notice struct {
	done   func(wire.Response, error)
	err    error
	latest clock.Time
	told   atomic.Bool
}

func (n *notice) tell() {
	if !n.told.Swap(true) {
		n.done(wire.Response{}, n.err)
	}
}

// earn is for each answer. Unless there have been refusals, it writes nothing.
func (t *teller) earn(credit int64) {
	if t.credit.Load() < freeRefusals {
		t.credit.Add(credit)
	}
}

// spend reports whether a refusal may be told now.
func (t *teller) spend() bool {
	if t.credit.Load() <= 0 {
		return false
	}
	t.credit.Add(-1) // A race overdraws it a little, which is made up later.
	return true
}

// withhold keeps n for a later tick, unless there is no room.
func (t *teller) withhold(n *notice) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.withheld) >= maxWithheld {
		return false
	}
	heap.Push(&t.withheld, n)
	return true
}

// tick tells what is paid for or has waited its longest.
func (t *teller) tick(now clock.Time) {
	t.earn(freePerTick)
	for n := t.next(now); n != nil; n = t.next(now) {
		n.tell()
	}
}

func (t *teller) next(now clock.Time) *notice {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.withheld) == 0 {
		t.withheld = nil
		return nil
	}
	if t.withheld[0].latest > now && !t.spend() {
		return nil
	}
	return heap.Pop(&t.withheld).(*notice)
}

func (t *teller) idle() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.withheld) == 0 && t.credit.Load() >= freeRefusals
}

// start must follow spend and withhold. Once closed is, nothing is kept waiting.
func (t *teller) start(closed <-chan struct{}) {
	if !t.running.Load() && !t.running.Swap(true) {
		go t.run(closed)
	}
}

func (t *teller) run(closed <-chan struct{}) {
	for !t.idle() {
		select {
		case <-time.After(tellerTick):
			t.tick(clock.Now())
		case <-closed:
			t.credit.Store(freeRefusals)
			t.tick(clock.Never)
		}
	}
	if t.running.Store(false); !t.idle() {
		t.start(closed)
	}
}

// withheld is a heap, with the notice that can wait least on top.
type withheld []*notice

func (w withheld) Len() int           { return len(w) }
func (w withheld) Less(i, j int) bool { return w[i].latest < w[j].latest }
func (w withheld) Swap(i, j int)      { w[i], w[j] = w[j], w[i] }
func (w *withheld) Push(n any)        { *w = append(*w, n.(*notice)) }

func (w *withheld) Pop() any {
	last := len(*w) - 1
	n := (*w)[last]
	(*w)[last], *w = nil, (*w)[:last]
	return n
}
