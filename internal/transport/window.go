package transport

// All times here are in ticks of a connection's watch.
const (
	// A queue is overload, rather than a hiccup, once reads or writes have usually
	// waited overloadTicks for spellTicks on end, and it has grown meanwhile. Answers
	// come in bunches, so a lull of up to lullTicks does not end the spell.
	overloadTicks = 6
	spellTicks    = 20
	lullTicks     = 5

	// targetTicks is the usual wait that a window then steers to. A shorter queue
	// would run dry whenever either end lost its core for a moment.
	targetTicks = 3

	// minWindow is so little that whatever delay is left is not this client's doing.
	minWindow = 32

	maxMarks = 64
)

// marks are the last ID sent before each recent tick, oldest first. IDs rise, so
// they tell how long a request has waited without a clock being read for it.
type marks []uint64

func (m marks) age(id uint64) (ticks int) {
	for ticks < len(m) && m[len(m)-1-ticks] >= id {
		ticks++
	}
	return ticks
}

// A gauge measures the waits of one kind of request.
type gauge struct {
	served, newest, sum uint64 // Since the last tick: how many, their highest ID, and all their IDs.

	sampled  bool
	shortest int // The least wait ever: the way there and back, with no queue.
}

// take returns how long this tick's answers usually spent in queues, and the ID of
// one that did. The least wait would not do: a node has many queues side by side,
// and one of them is always short.
func (g *gauge) take(m marks) (queued int, id uint64) {
	least, id := m.age(g.newest), g.sum/g.served
	if !g.sampled || least < g.shortest {
		g.sampled, g.shortest = true, least
	}
	g.served, g.newest, g.sum = 0, 0, 0
	return m.age(id) - g.shortest, id
}

// A window limits what one connection has outstanding, but only under overload. The
// client's end is where a refusal costs least, and the only place that sees every
// queue on the way: its own, the sockets', the node's, and those between nodes.
//
// A delay alone is not overload. After a hiccup it is long but the backlog shrinks.
// On a slow link, or for a caller who waits for answers before asking more, it is
// long but the backlog stays as it is. None of those is refused anything.
//
// Reads and writes share the limit, and whichever waits longer sets it. With one
// each, reads took the CPU that writes gave up, until hardly any writes were left.
type window struct {
	limit   int  // Zero for none.
	pressed bool // Something was turned away since the last decision.

	reads, writes gauge
	marks         marks
	rate          float64 // Served in a tick, of late.

	ticks  int    // Without a limit, of long waits in a row; with one, since it last bit.
	lull   int    // Ticks since the last long wait.
	lowest int    // The least that was open during those long waits.
	since  uint64 // Only IDs above this have felt the present limit.
}

// served must not be told of refusals, which are quick however long the queue.
func (w *window) served(id uint64, write bool) {
	g := &w.reads
	if write {
		g = &w.writes
	}
	g.served, g.newest, g.sum = g.served+1, max(g.newest, id), g.sum+id
}

// tick is told whether anything was turned away since the last one.
func (w *window) tick(lastID uint64, open int, pressed bool) {
	w.pressed = w.pressed || pressed
	w.rate += (float64(w.reads.served+w.writes.served) - w.rate) / 8
	worst, oldest, heard := 0, lastID, false
	for _, g := range [...]*gauge{&w.reads, &w.writes} {
		if g.served > 0 {
			queued, id := g.take(w.marks)
			worst, oldest, heard = max(worst, queued), min(oldest, id), true
		}
	}
	if len(w.marks) == maxMarks {
		w.marks = append(w.marks[:0], w.marks[1:]...)
	}
	w.marks = append(w.marks, lastID)

	switch {
	case !heard:
	case w.limit == 0:
		w.watch(worst, lastID, open)
	default:
		if w.ticks++; oldest > w.since {
			w.steer(worst, lastID)
		}
	}
}

// watch sets a limit once the queue is overload. A backlog that is held down by
// some fixed bound, here or in the node, counts as growing.
func (w *window) watch(queued int, lastID uint64, open int) {
	growing := w.pressed || open > w.lowest+w.lowest/4+minWindow
	if w.lull++; queued >= overloadTicks {
		w.lull = 0
	}
	switch {
	case w.lull > lullTicks || (w.lull > 0 && w.ticks == 0):
		w.ticks = 0
	case w.ticks >= spellTicks && w.lull == 0 && growing:
		w.limit = max(2*minWindow, int(w.rate*float64(max(w.reads.shortest, w.writes.shortest)+targetTicks)))
		w.ticks, w.since = 0, lastID
	case w.ticks < spellTicks/2:
		// What was held up in a hiccup is still arriving, which is not growth.
		w.ticks, w.lowest = w.ticks+1, open
	default:
		w.ticks, w.lowest = w.ticks+1, min(w.lowest, open)
	}
	w.pressed = false
}

// steer adjusts the limit once for each round trip, and lifts it when it is idle or useless.
func (w *window) steer(queued int, lastID uint64) {
	if w.pressed {
		w.ticks = 0
	}
	switch {
	case queued >= 2*targetTicks:
		w.limit /= 2
	case queued >= targetTicks:
		w.limit -= w.limit / 8
	case w.pressed:
		w.limit += w.limit/16 + minWindow/4 // The constant part evens out competing clients.
	}
	w.pressed, w.since = false, lastID
	if w.limit < minWindow || w.ticks >= spellTicks {
		w.limit, w.ticks = 0, 0
	}
}

// rest is for when ticks stop, because nothing is owed or nothing is heard.
func (w *window) rest() { w.limit, w.ticks, w.pressed, w.marks = 0, 0, false, w.marks[:0] }
