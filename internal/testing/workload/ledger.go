package workload

import "sync"

// A version numbers the writes to one key in the order issued. The preload is 0.
type version uint32

// A window is a set of recent versions: bit i stands for the one i before some other.
type window uint32

const windowSize = 32

func (w window) has(latest, v version) bool { return latest-v < windowSize && w>>(latest-v)&1 != 0 }

// A ledger is what is known of the writes to one key. It has a fixed size and no
// pointers, so that millions of them cost the garbage collector nothing.
//
// Writes that overlap may apply in either order. So once the newest acknowledged
// write is in, an older one may still be read only if it was open when that one
// was issued. Every other older one has been overwritten for good.
type ledger struct {
	issued  version
	open    window // Before issued: not yet ended.
	void    window // Before issued: known not to have applied.
	distant uint32 // How many open writes have left the window.

	acked  version
	rivals window // Before acked: open when it was issued. Bit 0 stands for all distant ones.
}

// begin issues a version. The caller passes rivals back to acknowledge.
func (l *ledger) begin() (v version, rivals window) {
	l.distant += uint32(l.open >> (windowSize - 1))
	l.issued, l.open, l.void = l.issued+1, l.open<<1|1, l.void<<1
	if l.distant > 0 {
		return l.issued, l.open
	}
	return l.issued, l.open &^ 1
}

// end notes that v is no longer awaited, whatever became of it.
func (l *ledger) end(v version) {
	if l.issued-v < windowSize {
		l.open &^= 1 << (l.issued - v)
	} else {
		l.distant--
	}
}

func (l *ledger) acknowledge(v version, rivals window) {
	if v > l.acked {
		l.acked, l.rivals = v, rivals
	}
}

func (l *ledger) annul(v version) { l.void |= 1 << (l.issued - v) }

// overwritten reports whether v, unless its outcome is unknown, is gone for good.
func (l ledger) overwritten(v version) bool {
	if v >= l.acked {
		return false
	}
	if l.acked-v >= windowSize {
		return l.rivals&1 == 0
	}
	return !l.rivals.has(l.acked, v)
}

// ended reports whether v is certain to have been issued and to have ended.
func (l ledger) ended(v version) bool {
	return v <= l.issued && !l.open.has(l.issued, v) && (l.issued-v < windowSize || l.distant == 0)
}

// certain reports whether the key holds acked, unless some outcome is unknown.
func (l ledger) certain() bool { return l.open == 0 && l.distant == 0 && l.rivals == 0 }

// A counter is what is known of a key that only ever goes up by one.
type counter struct {
	most  uint32 // Increments issued, less those refused.
	acked uint32
	seen  uint32 // The highest that any answer showed.
}

func (c counter) least() uint32 { return max(c.acked, c.seen) }

// A depot is what is known of one depot's keys.
type depot struct {
	mu        sync.Mutex
	events    ledger // Of the queue as a whole: see insertOf and deleteOf.
	shipments [shipments]ledger
	counters  [counters]counter
}

// The writes to a queue take turns: insert the next event, delete the oldest.
func insertOf(seq uint32) version { return version(2*seq + 1) }
func deleteOf(seq uint32) version { return version(2*(seq+liveEvents) + 2) }

// eventOf returns the event that write v of a queue inserts or deletes.
func eventOf(v version) (seq uint32, inserts bool) {
	if v%2 == 1 {
		return uint32(v / 2), true
	}
	return uint32(v/2) - 1 - liveEvents, false
}

// span returns the events that are live after all issued writes: tail up to head.
func (l ledger) span() (tail, head uint32) {
	return uint32(l.issued/2) - liveEvents, uint32(l.issued+1) / 2
}

// undecidedWrites holds writes that may apply at any time, and events whose insert and
// delete may have applied in any order or not at all. It grows only with faults.
type undecidedWrites struct {
	mu sync.Mutex
	of map[item]map[version]bool
}

func (d *undecidedWrites) add(it item, v version) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.of[it] == nil {
		d.of[it] = map[version]bool{}
	}
	d.of[it][v] = true
}

func (d *undecidedWrites) has(it item, v version) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.of[it][v]
}

func (d *undecidedWrites) any(it item) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.of[it]) > 0
}
